// Package planted gives a run one known defect, to prove that the checker
// catches it. Each defect wraps the unmodified product from outside, at the
// switch, the API or the disk, and only tests link this package.
package planted

import (
	"time"

	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/baseline"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Defect names a planted defect. The empty Defect is none.
type Defect string

// The defects.
const (
	// Flush empties the table when the master is lost, and reinstalls it after
	// the next snapshot. It is the baseline that Holdfast replaces.
	Flush Defect = baseline.Flush
	// SweepOnTimer sweeps the marked flows if no snapshot follows within 500 ms.
	SweepOnTimer Defect = "sweep-on-timer"
	// ApplyBeforeEnd writes the entries of a snapshot before its end marker.
	ApplyBeforeEnd Defect = "apply-before-end"
	// LaggingReplica takes each new master's snapshot from a replica that lags by a second or more.
	LaggingReplica Defect = "lagging-replica"
	// NoFencing applies the old master's last delta again after the new master's snapshot.
	NoFencing Defect = "no-fencing"
	// SupersededBackup applies a backup's delta with a version of the next epoch.
	SupersededBackup Defect = "superseded-backup"
	// ForkedBackup applies a backup's delta from another history.
	ForkedBackup Defect = "forked-backup"
	// AcknowledgeBeforeCommit acknowledges a write that the cluster has not committed. See startAPIProxy.
	AcknowledgeBeforeCommit Defect = "acknowledge-before-commit"
)

const sweepDelay = 500 * time.Millisecond

// RegisterAgentDefects makes this process's fleet accept the defects of an agent.
func RegisterAgentDefects() {
	baseline.Register(string(SweepOnTimer), baseline.NewWipe(sweepDelay, flow.AppendStatic(nil)))
	baseline.Register(string(ApplyBeforeEnd), func(config *agent.Config, recorder *history.Recorder) {
		config.Switch = &eagerSwitch{recorder}
	})
	baseline.Register(string(LaggingReplica), func(config *agent.Config, recorder *history.Recorder) {
		config.Switch = &laggingSwitch{Recorder: recorder}
	})
	baseline.Register(string(NoFencing), func(config *agent.Config, recorder *history.Recorder) {
		config.Switch = &unfencedSwitch{Recorder: recorder}
	})
	baseline.Register(string(SupersededBackup), func(config *agent.Config, recorder *history.Recorder) {
		config.Switch = &supersededBackupSwitch{recorder}
	})
	baseline.Register(string(ForkedBackup), func(config *agent.Config, recorder *history.Recorder) {
		config.Switch = &forkedBackupSwitch{Recorder: recorder}
	})
}

// ConfigureRun returns options with defect. fleetBinary must accept holdfast's arguments, and call RegisterAgentDefects first.
func ConfigureRun(defect Defect, fleetBinary string, options runner.Options) runner.Options {
	if !defect.isInController() {
		options.Baseline = string(defect)
	}
	options.Hooks.OnClusterStarted = func(running *cluster.Cluster) {
		if options.Baseline != "" {
			running.Binary = fleetBinary // The controllers have their commands already.
		}
		configureRestarts(defect, running)
	}
	options.Hooks.WrapService = func(service holdfastv1connect.IntentServiceClient) holdfastv1connect.IntentServiceClient {
		return wrapService(defect, service)
	}
	if defect == AcknowledgeBeforeCommit {
		options.Hooks.StartLoadProxy = startAPIProxy
	}
	return options
}
