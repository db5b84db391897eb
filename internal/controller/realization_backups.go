package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// stallCheckInterval is how often a wait in progress looks for stalled masters.
	stallCheckInterval = 10 * time.Millisecond
	// backupWaitTimeout bounds one call to the backups. A slower switch is asked for again.
	backupWaitTimeout = 50 * time.Millisecond
)

// waitThroughBackups asks the other controllers for those of listLagging whose master is stalled, until ctx ends.
// Only an agent knows its backups, so all are asked. The calls of record may overlap.
func (c *controller) waitThroughBackups(ctx context.Context, version uint64, listLagging func() []string, record func(*peerapi.WaitForSwitchesResponse)) {
	for c.config.Tuning.BackupPolicy.IsEnabled() && wait.Sleep(ctx, stallCheckInterval) == nil {
		stalled := c.sessionServer.ListStalledMasters()
		if len(stalled) == 0 {
			continue
		}
		snapshot := c.machine.GetHypervisorSnapshot()
		hypervisors := slices.DeleteFunc(listLagging(), func(name string) bool { return !slices.Contains(stalled, snapshot.GetMastership(name).Controller) })
		if len(hypervisors) == 0 {
			continue
		}
		members := slices.DeleteFunc(slices.Clone(c.node.GetStatus().Members), func(member consensus.Member) bool { return slices.Contains(stalled, member.Name) })
		peers.CallMembers(members, func(member consensus.Member) error {
			ctx, cancel := context.WithTimeout(ctx, backupWaitTimeout+peers.SuspectReportTimeout)
			defer cancel()
			response, err := c.peers.GetClient(member).WaitForSwitches(ctx, connect.NewRequest(&peerapi.WaitForSwitchesRequest{
				Version: version, Hypervisors: hypervisors, TimeoutMs: uint32(backupWaitTimeout.Milliseconds()), AsksBackups: true,
			}))
			if err == nil { // Otherwise the master answers later.
				record(response.Msg)
			}
			return err
		})
	}
}

// readThroughBackups records the reports of hypervisors at version while their master is stalled, until ctx ends. It calls finish once it has all.
func (c *controller) readThroughBackups(ctx context.Context, version uint64, hypervisors []string, finish func()) {
	var mutex sync.Mutex
	reached := map[string]bool{}
	c.waitThroughBackups(ctx, version, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.DeleteFunc(slices.Clone(hypervisors), func(hypervisor string) bool { return reached[hypervisor] })
	}, func(response *peerapi.WaitForSwitchesResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		healths := map[string]*protocol.Health{}
		for _, condition := range response.Conditions {
			healths[condition.Hypervisor] = condition.Health
		}
		for _, hypervisor := range response.Reached {
			c.machine.Switches.RecordBackupReport(time.Now(), hypervisor, version, healths[hypervisor])
			reached[hypervisor] = true
		}
		if len(reached) == len(hypervisors) {
			finish()
		}
	})
}
