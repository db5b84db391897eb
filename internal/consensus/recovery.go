package consensus

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const confirmationInterval = 50 * time.Millisecond

// AgentVersions summarizes the receipts that agents have presented to this controller.
type AgentVersions = recovery.AgentVersions

// ReportAgentVersions gives a recovery without a leader the agents' evidence. The
// counts expire after one second, so the caller repeats it while no leader is known.
func (n *Node) ReportAgentVersions(agentVersions AgentVersions) {
	n.submit(func() { n.replica.ReportAgentVersions(agentVersions) })
}

// Resume passes on an operator's assertion that no running member's disk was restored
// from a copy. It returns once this node is current with a majority, or ctx ends.
func (n *Node) Resume(ctx context.Context) error {
	// Only a round that began during this call shows that the majority still exists.
	for startedAt := time.Now(); n.GetReplicaLag().Staleness > time.Since(startedAt); {
		n.submit(n.replica.ConfirmDisks)
		if err := wait.Sleep(ctx, confirmationInterval); err != nil {
			return err
		}
	}
	return nil
}

// buildReport returns nil if the node has stopped.
func (n *Node) buildReport() *schema.Report {
	reports := make(chan *schema.Report, 1)
	n.submit(func() { n.replica.RunWhenMembershipIsDurable(func() { reports <- n.replica.BuildReport() }) })
	select {
	case report := <-reports:
		return report
	case <-n.ctx.Done():
		return nil
	}
}

// openRecord opens the runtime record. An offline command may have left one in the
// data directory instead; that moves to the runtime directory, so it is used only once.
func (n *Node) openRecord(directory *dataDirectory) (*logstore.RecordFile, *replica.Record, error) {
	recordFile, record, err := logstore.OpenRecordFile(n.config.RuntimeDirectory)
	if err != nil {
		return nil, nil, err
	}
	if recordFile.RejectionReason != "" {
		n.config.Logger.Warn("ignoring the runtime record", "directory", n.config.RuntimeDirectory, "reason", recordFile.RejectionReason)
	}
	offlinePath := filepath.Join(directory.path, logstore.RecordFileName)
	if _, err := os.Stat(offlinePath); errors.Is(err, fs.ErrNotExist) || filepath.Clean(directory.path) == filepath.Clean(n.config.RuntimeDirectory) {
		return recordFile, record, nil
	}
	offlineFile, offlineRecord, err := logstore.OpenRecordFile(directory.path)
	if err != nil {
		return nil, nil, errors.Join(err, recordFile.Close())
	}
	expected, _ := replica.NewRecord(directory.disk.State)
	hasRuntimeRecord := record != nil && record.ClusterHash == expected.ClusterHash
	if !hasRuntimeRecord && offlineRecord != nil && *offlineRecord == expected {
		record, err = offlineRecord, recordFile.Update(directory.disk.State)
	}
	if err := errors.Join(err, offlineFile.Close(), os.Remove(offlinePath)); err != nil {
		return nil, nil, errors.Join(err, recordFile.Close())
	}
	return recordFile, record, nil
}
