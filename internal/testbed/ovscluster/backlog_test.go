package ovscluster

import (
	"context"
	"flag"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var (
	floodDuration = flag.Duration("flood-duration", 0, "length of each flood of TestFloodOfOneTenant, which needs idle cores")
	floodBinary   = flag.String("flood-binary", "", "path of another holdfast binary for TestFloodOfOneTenant")
)

// flood alternates between two transactions, on callerCount callers.
type flood struct {
	name              string
	rate, callerCount int
	getTransactions   func(caller int) [2]*holdfastv1.Operation
}

func getLargeAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 1, byte(1 + index/250), byte(1 + index%250)})
}

// createLargeTenant puts 10,000 ports of the network large-3 and the group large-members on hv-1, and one port of large-1 on hv-0.
func (s *site) createLargeTenant(t *testing.T) {
	operations := append(newTenant("large"), intenttest.Put(&holdfastv1.Network{Id: "large-3", Tenant: "large", Cidrs: []string{"10.1.0.0/16"}}))
	operations = append(operations, newGroup("large", "large-members")...)
	operations = append(operations, intenttest.Put(newPort("large-1", netip.MustParseAddr("10.0.1.5"), "hv-0", "large-open")))
	for index := range 10_000 {
		operations = append(operations, intenttest.Put(newPort("large-3", getLargeAddress(index), "hv-1", "large-members")))
	}
	require.NoError(t, s.ApplyAndWait(s.ctx, operations...))
}

var floods = []flood{
	{"rule", 40, 1, func(int) [2]*holdfastv1.Operation {
		rule := &holdfastv1.SecurityRule{Id: "flood", SecurityGroup: "large-open", Direction: "ingress", RemoteGroup: "large-members"}
		return [2]*holdfastv1.Operation{intenttest.Put(rule), intenttest.Delete(intent.KindSecurityRule, rule.Id)}
	}},
	{"move", 40, 1, func(int) [2]*holdfastv1.Operation {
		return [2]*holdfastv1.Operation{
			intenttest.Put(newPort("large-3", getLargeAddress(0), "hv-0", "large-members")),
			intenttest.Put(newPort("large-3", getLargeAddress(0), "hv-1", "large-members")),
		}
	}},
	{"router", 40, 1, func(int) [2]*holdfastv1.Operation {
		interfaces := []*holdfastv1.RouterInterface{
			{Network: "large-1", Ip: "10.0.1.1", Mac: "02:00:0a:00:01:01"}, {Network: "large-3", Ip: "10.1.0.1", Mac: "02:00:0a:01:00:01"},
		}
		return [2]*holdfastv1.Operation{
			intenttest.Put(&holdfastv1.Router{Id: "large", Tenant: "large", Interfaces: interfaces}),
			intenttest.Put(&holdfastv1.Router{Id: "large", Tenant: "large", Interfaces: interfaces[:1]}),
		}
	}},
	{"local-ports", 1000, 16, func(caller int) [2]*holdfastv1.Operation {
		port := newPort("large-3", getLargeAddress(10_000+caller), "hv-0")
		return [2]*holdfastv1.Operation{intenttest.Put(port), intenttest.Delete(intent.KindPort, port.Id)}
	}},
}

// TestFloodOfOneTenant measures how long another tenant's changes take from their acknowledgement to the same switch.
func TestFloodOfOneTenant(t *testing.T) {
	if *floodDuration == 0 {
		t.Skip("needs -flood-duration")
	}
	for _, current := range floods {
		t.Run(current.name, func(t *testing.T) {
			s := newSiteWithOptions(t, cluster.Options{Binary: *floodBinary})
			_, err := s.AddAgent(s.hosts[0])
			require.NoError(t, err)
			s.createLargeTenant(t)
			if current.callerCount > 1 { // A resident port keeps the large network in the view.
				s.applyIntent(t, intenttest.Put(newPort("large-3", getLargeAddress(0), "hv-0")))
			}
			s.applyIntent(t, newTenant("other")...)
			ctx, cancel := context.WithTimeout(s.ctx, *floodDuration)
			defer cancel()
			var group sync.WaitGroup
			var commitCount atomic.Int64
			for caller := range current.callerCount {
				group.Go(func() {
					ticks := time.Tick(time.Duration(current.callerCount) * time.Second / time.Duration(current.rate))
					for index := 0; ctx.Err() == nil; index++ {
						if _, err := s.Commit(s.ctx, current.getTransactions(caller)[index%2]); err != nil {
							t.Error(err)
							return
						}
						commitCount.Add(1)
						<-ticks
					}
				})
			}
			worstDelay := s.measureWorstDelay(ctx, t)
			group.Wait()
			t.Logf("%.0f transactions/s; the other tenant's worst delay was %s", float64(commitCount.Load())/floodDuration.Seconds(), worstDelay.Round(time.Millisecond))
			require.Less(t, worstDelay, time.Second)
			require.Zero(t, s.getSwitch(t, 0).IdenticalWrites)
		})
	}
}

// measureWorstDelay moves a port of the tenant "other" to hv-0 and away, five times a second, until ctx ends.
func (s *site) measureWorstDelay(ctx context.Context, t *testing.T) (worstDelay time.Duration) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index := 0; wait.Sleep(ctx, 200*time.Millisecond) == nil; index++ {
		version, err := s.Commit(s.ctx, intenttest.Put(newPort("other-1", netip.MustParseAddr("10.0.1.9"), fmt.Sprint("hv-", index%2))))
		require.NoError(t, err)
		acknowledged := time.Now()
		group.Go(func() {
			if err := s.WaitForVersion(s.ctx, version); err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			worstDelay = max(worstDelay, time.Since(acknowledged))
		})
	}
	group.Wait()
	return worstDelay
}
