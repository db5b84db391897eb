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

func (srv *Server) getHistoryID(version uint64) loghistory.ID {
	return srv.config.GetHistory().GetID(version)
}

// recordVersionReport keeps the receipt in probe while the controller lags. Only a cluster without a leader needs it.
func (srv *Server) recordVersionReport(hypervisor string, probe *protocol.Probe) {
	if len(probe.Receipt) == 0 || !srv.isLagging() {
		return
	}
	version, isValid := srv.config.GetHistory().VerifyReceipt(srv.config.GetClusterID(), probe.Receipt)
	if !isValid {
		return
	}
	srv.versionReports.mutex.Lock()
	defer srv.versionReports.mutex.Unlock()
	srv.versionReports.byHypervisor[hypervisor] = AgentVersionReport{version, probe.SwitchVersion, time.Now()}
}

// ListAgentVersionReports returns the receipts that agents have recently presented here, by hypervisor.
func (srv *Server) ListAgentVersionReports() map[string]AgentVersionReport {
	srv.versionReports.mutex.Lock()
	defer srv.versionReports.mutex.Unlock()
	maps.DeleteFunc(srv.versionReports.byHypervisor, func(_ string, report AgentVersionReport) bool {
		return time.Since(report.presentedAt) > versionReportLifetime
	})
	return maps.Clone(srv.versionReports.byHypervisor)
}

// fillReceipt adds the receipt for the views' version, unless c has it already. The caller holds Server.mutex.
func (c *connection) fillReceipt(status *protocol.Status) {
	srv := c.server
	if c.receiptVersion == srv.store.GetVersion() {
		return
	}
	c.receiptVersion = srv.store.GetVersion()
	if loghistory.GetReceiptVersion(srv.receipt) != c.receiptVersion {
		srv.receipt = srv.config.GetHistory().IssueReceipt(srv.clusterID, c.receiptVersion)
	}
	status.Receipt, status.SessionCount = srv.receipt, uint32(len(srv.sessions))
}
