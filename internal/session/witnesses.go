package session

import (
	"maps"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// witnessLifetime exceeds the time between two probes of an agent that has no current master.
const witnessLifetime = 2 * time.Second

// Witness is what one agent knows about the end of the log.
type Witness struct {
	// ReceiptVersion is authenticated. SwitchVersion is the agent's own statement, and may be later.
	ReceiptVersion, SwitchVersion uint64
	presentedAt                   time.Time
}

// witnessTable outlives connections, because a searching agent closes them after one answer.
type witnessTable struct {
	mutex        sync.Mutex
	byHypervisor map[string]Witness
}

func (h *Hub) getHistoryID(version uint64) loghistory.ID { return h.config.GetHistory().GetID(version) }

// recordWitness keeps the receipt in probe while the controller lags. Only a cluster without a leader needs it.
func (h *Hub) recordWitness(hypervisor string, probe *protocol.Probe) {
	if len(probe.Receipt) == 0 || !h.isLagging() {
		return
	}
	version, isValid := h.config.GetHistory().VerifyReceipt(h.config.GetClusterID(), probe.Receipt)
	if !isValid {
		return
	}
	h.witnesses.mutex.Lock()
	defer h.witnesses.mutex.Unlock()
	h.witnesses.byHypervisor[hypervisor] = Witness{version, probe.SwitchVersion, time.Now()}
}

// ListWitnesses returns the receipts that agents have recently presented here, by hypervisor.
func (h *Hub) ListWitnesses() map[string]Witness {
	h.witnesses.mutex.Lock()
	defer h.witnesses.mutex.Unlock()
	maps.DeleteFunc(h.witnesses.byHypervisor, func(_ string, witness Witness) bool { return time.Since(witness.presentedAt) > witnessLifetime })
	return maps.Clone(h.witnesses.byHypervisor)
}

// fillReceipt adds the receipt for the views' version, unless c has it already. The caller holds Hub.mutex.
func (c *connection) fillReceipt(status *protocol.Status) {
	h := c.hub
	if c.receiptVersion == h.store.GetVersion() {
		return
	}
	c.receiptVersion = h.store.GetVersion()
	if loghistory.GetReceiptVersion(h.receipt) != c.receiptVersion {
		h.receipt = h.config.GetHistory().IssueReceipt(h.clusterID, c.receiptVersion)
	}
	status.Receipt, status.SessionCount = h.receipt, uint32(len(h.sessions))
}
