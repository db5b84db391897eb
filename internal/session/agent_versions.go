package session

import (
	"maps"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// versionReportLifetime exceeds the time between two probes of an agent that has no current master.
const versionReportLifetime = 2 * time.Second

// AgentVersionReport is what one agent knows about the end of the log.
type AgentVersionReport struct {
	// ReceiptVersion is authenticated. SwitchVersion is the agent's own statement, and may be later.
	ReceiptVersion, SwitchVersion uint64
	presentedAt                   time.Time
}

// versionReportTable outlives connections, because a searching agent closes them after one answer.
type versionReportTable struct {
	mutex        sync.Mutex
	byHypervisor map[string]AgentVersionReport
}

func (h *Hub) getHistoryID(version uint64) loghistory.ID { return h.config.GetHistory().GetID(version) }

// recordVersionReport keeps the receipt in probe while the controller lags. Only a cluster without a leader needs it.
func (h *Hub) recordVersionReport(hypervisor string, probe *protocol.Probe) {
	if len(probe.Receipt) == 0 || !h.isLagging() {
		return
	}
	version, isValid := h.config.GetHistory().VerifyReceipt(h.config.GetClusterID(), probe.Receipt)
	if !isValid {
		return
	}
	h.versionReports.mutex.Lock()
	defer h.versionReports.mutex.Unlock()
	h.versionReports.byHypervisor[hypervisor] = AgentVersionReport{version, probe.SwitchVersion, time.Now()}
}

// ListAgentVersionReports returns the receipts that agents have recently presented here, by hypervisor.
func (h *Hub) ListAgentVersionReports() map[string]AgentVersionReport {
	h.versionReports.mutex.Lock()
	defer h.versionReports.mutex.Unlock()
	maps.DeleteFunc(h.versionReports.byHypervisor, func(_ string, report AgentVersionReport) bool {
		return time.Since(report.presentedAt) > versionReportLifetime
	})
	return maps.Clone(h.versionReports.byHypervisor)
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
