package statemachine

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestStalePlanIsAppliedOnlyIfNoLaterEntryDependsOnIt(t *testing.T) {
	putPort := func(id, mac, ip string) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.Port{Id: id, Network: "web", Mac: mac, Ips: []string{ip}, Hypervisor: "hv-0"})
	}
	state, renumbering := intent.NewStateAt(intent.FeatureVersion5), intenttest.NewRequest()
	setup := append(intenttest.PutHypervisors(2),
		intenttest.Put(&holdfastv1.Network{Id: "web", Tenant: "acme", Cidrs: []string{"10.0.0.0/16"}}),
		intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "provider", Cidrs: []string{"198.18.0.0/16"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "public"}}),
		intenttest.Put(&holdfastv1.Port{Id: "peer", Network: "web", Mac: "02:00:00:00:00:09", Hypervisor: "hv-1"}))
	for index := range 40 {
		id, mac := fmt.Sprint("vm-", index), fmt.Sprintf("02:00:00:00:01:%02x", index)
		setup = append(setup, putPort(id, mac, fmt.Sprintf("10.0.%d.1", index)),
			intenttest.Put(&holdfastv1.FloatingIP{Id: id, Network: "public", Ip: fmt.Sprintf("198.18.%d.1", index), Port: id}))
		renumbering.Operations = append(renumbering.Operations, putPort(id, mac, fmt.Sprintf("10.0.%d.2", index)))
	}
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(setup...)).Result.Error)
	encoded := encodeCommand(t, intent.NewTransactionCommand(renumbering))
	setLimit := func(limit uint64) *intent.Command {
		return intent.NewSettingsCommand(&intent.SettingsChange{Quota: &intent.QuotaSetting{Name: intent.BudgetViewChanges, Limit: &limit}})
	}
	// The balancer takes the renumbering above the least limit that admits it.
	balancer := intenttest.NewRequest(intenttest.Put(&holdfastv1.Port{
		Id: "balancer", Network: "public", Mac: "02:00:00:00:00:02", Hypervisor: "hv-1", AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "198.18.0.3/32"}},
	}))
	for limit, isAdmitted := uint64(1), false; !isAdmitted; limit++ {
		require.Nil(t, state.Apply(state.GetVersion()+1, time.Now(), setLimit(limit)).Result.GetError())
		_, err := state.Snapshot().DryRun(renumbering)
		isAdmitted = err == nil
	}

	// replay returns the IP of vm-0 after a log that ends with the creation of a port with laterIP.
	replay := func(laterIP string, decision intent.Decision) string {
		var entries []consensus.Entry
		for _, command := range []*intent.Command{
			intent.NewUploadSliceCommand(intent.SplitUpload(encoded)[0]), intent.NewTransactionCommand(balancer),
			intent.NewCommitUploadCommand(state.GetVersion()+1, nil), setLimit(1000),
			intent.NewTransactionCommand(intenttest.NewRequest(putPort("later", "02:00:00:00:00:03", laterIP))),
		} {
			entries = append(entries, consensus.Entry{Index: state.GetVersion() + 1 + uint64(len(entries)), Time: time.Now(), Nonce: 1, Command: encodeCommand(t, command)})
		}
		machine := newIncrementFixture(t, state).machine
		scanEntries := func(firstIndex uint64) iter.Seq[consensus.Entry] {
			return slices.Values(entries[firstIndex-entries[0].Index:])
		}
		machine.SetUpgrade(Upgrade{consensus.Provenance{PreviousRelease: intent.Release5, ScanEntries: scanEntries}, map[uint64]intent.Decision{entries[2].Index: decision}})
		machine.Apply(entries)
		var ip string
		machine.Inspect(func(snapshot *intent.Snapshot) {
			_, hasLater := snapshot.Get(intent.KindPort, "later")
			require.True(t, hasLater)
			vm, _ := snapshot.Get(intent.KindPort, "vm-0")
			ip = vm.GetPort().Ips[0]
		})
		return ip
	}
	require.Equal(t, "10.0.0.2", replay("10.0.0.3", ""))
	require.Equal(t, "10.0.0.1", replay("10.0.0.2", intent.DecisionRejected))
	defer func() {
		stop, _ := recover().(consensus.ApplyError)
		require.ErrorIs(t, stop.Cause, intent.ErrDisputed)
	}()
	replay("10.0.0.2", "")
}
