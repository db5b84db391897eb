package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 1, "the number of consecutive seeds")
	stepCount = flag.Int("steps", 8, "the number of random transactions for each seed, at least 4; IPv6 has half as many, but also at least 4")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPacketsFollowTheIntent(t *testing.T) {
	t.Parallel()
	runSeeds(t, intent.SupportedFeatureVersion, false)
}

// An upgraded cluster stays at feature version 3 until it is raised.
func TestFeatureVersion3FollowsTheIntent(t *testing.T) {
	t.Parallel()
	runSeeds(t, intent.FeatureVersion3, false)
}

func runSeeds(t *testing.T, featureVersion uint32, isIPv6 bool) {
	require.GreaterOrEqual(t, *stepCount, 4, "-steps")
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			qemutest.RunOnBothDatapaths(t, func(t *testing.T) { runSeed(t, seed, featureVersion, isIPv6) }, clustertest.GetBinaryVariable(t))
		})
	}
}

// run is one seed on one datapath.
type run struct {
	*checker
	site      *site
	generator *generator
	traffic   *traffic
	changeLog []string
}

func runSeed(t *testing.T, seed uint64, featureVersion uint32, isIPv6 bool) {
	s, empty := newSite(t, featureVersion), world{hasVersion4Flows: featureVersion >= intent.FeatureVersion4, isIPv6: isIPv6}.clone()
	r := &run{
		checker: &checker{fabric: s.fabric, permitted: map[delivery]int{}, sent: map[uint16]sentProbe{},
			oracle: &oracle{worlds: []world{empty}, connections: map[connectionKey]connectionState{},
				announcements: map[delivery]bool{}, abandonedHandshakes: map[connectionKey]bool{}, translations: map[tuple]verdict{}, isUserspace: s.fabric.isUserspace()}},
		site:      s,
		generator: &generator{world: empty.clone(), random: rand.New(rand.NewPCG(seed, 1))},
		traffic:   &traffic{random: rand.New(rand.NewPCG(seed, 2)), isUserspace: s.fabric.isUserspace()},
	}
	defer func() {
		if t.Failed() {
			t.Logf("changes:\n%s", strings.Join(r.changeLog, "\n"))
		}
	}()
	if featureVersion >= intent.FeatureVersion5 {
		r.generator.settingsRandom = rand.New(rand.NewPCG(seed, 7))
	}
	random, withoutFault := r.generator.random, func(change func() error) error { return change() }

	// The backup has one tenant, so that the restored cluster allocates the numbers of the others again.
	r.generator.addTenant(tenants[0])
	backedUp, backupFile := r.generator.clone(), filepath.Join(t.TempDir(), "intent.backup")
	r.changeWorld("first tenant", backedUp, withoutFault)
	require.NoError(t, s.runCommand("backup", backupFile))
	for _, tenant := range tenants[1:] {
		r.generator.addTenant(tenant)
	}
	r.changeWorld("other tenants", r.generator.clone(), withoutFault)
	r.checkRound()

	eventCount := *stepCount
	if isIPv6 {
		eventCount = max(4, eventCount/2)
	}
	events := random.Perm(eventCount)
	for step, event := range events {
		hostIndex, fault := random.IntN(hostCount), withoutFault
		switch event {
		case 0:
			fault = func(change func() error) error { return s.killMaster(hostIndex, change) }
		case 1:
			fault = func(change func() error) error { return s.killAgent(hostIndex, change) }
		case 2:
			r.restoreAndAdopt(backupFile, backedUp, random.Perm(hostCount))
		}
		r.changeWorld(fmt.Sprint("step ", step), r.generator.changeWorld(), fault)
		r.checkRound()
	}
	// The random changes may have given no floating IP a router, an interface and a rule at once.
	for attempt := 0; attempt < 10 && !isIPv6 && r.inboundCount+r.outboundCount == 0; attempt++ {
		r.changeWorld("reachable floating IP", r.generator.admitFloatingTraffic(), withoutFault)
		r.checkRound()
	}
	if featureVersion >= intent.FeatureVersion5 {
		r.checkGateways()
		r.checkMTUs()
		r.checkProviderPorts()
		if !isIPv6 {
			r.checkVirtualIPs()
		}
	}

	t.Logf("%+v", r.statistics)
	require.Less(t, r.undeterminedCount, r.deliveredCount, "the oracle must decide most packets")
	for _, count := range []int{r.droppedCount, r.statefulCount, r.duringChangeCount} {
		require.Positive(t, count, "the run must cover every kind of outcome")
	}
	require.True(t, isIPv6 || r.inboundCount+r.outboundCount > 0, "the run must cover floating IPs")
}

func (r *run) checkRound() {
	for index, pass := range r.traffic.generateRound(r.worlds[0]) {
		if index == fragmentedReplyPass && len(pass) > 0 {
			// A cached flow would still pass them to the agent, which has resolved the next hop by now.
			require.NoError(r.t, r.site.fabric.waitForRevalidation())
		}
		r.checkProbes(pass)
	}
}

// changeWorld applies next under traffic. withFault must call its argument, which makes the change.
func (r *run) changeWorld(name string, next world, withFault func(change func() error) error) {
	previous := r.worlds[0]
	r.changeLog = append(r.changeLog, name+":"+next.describeChange(previous))
	r.phase = "during " + name
	r.beginChange(next)
	r.runUnderTraffic(func() error { return withFault(func() error { return r.site.applyWorld(previous, next) }) })
	r.endChange()
	r.phase = "after " + name
}

func (r *run) changeWorldWithoutFault(name string, next world) {
	r.changeWorld(name, next, func(change func() error) error { return change() })
}

// runUnderTraffic exchanges packets on the established connections, at least once, until action returns.
func (r *run) runUnderTraffic(action func() error) {
	var passes [2][]probe
	for _, connection := range r.traffic.connections {
		for index := range passes {
			for _, next := range listExchange(r.worlds[0], connection, index == 1) {
				// A disrupted packet leaves its connection's state unknown. Half of the
				// connections send none, so that the oracle can check what the change flushed.
				if connection.client.Port()%2 == 0 || !r.isDisrupted(next.packet, listPaths(r.worlds, next.vif, next.packet)) {
					passes[index] = append(passes[index], next)
				}
			}
		}
	}
	var err error
	r.site.renewContext()
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = action()
	}()
	defer func() { <-done }() // action must not outlive a failed test.
	for isDone := false; !isDone; {
		start := time.Now()
		r.checkProbes(passes[0])
		r.checkProbes(passes[1])
		select {
		case <-done:
			isDone = true
		case <-time.After(time.Since(start) + time.Millisecond): // The traffic leaves half of the CPU time to action.
		}
	}
	require.NoError(r.t, err, r.phase)
}

// restoreAndAdopt restores backupFile, which holds backedUp, applies the current intent again, and adopts the switches in hostOrder.
func (r *run) restoreAndAdopt(backupFile string, backedUp world, hostOrder []int) {
	r.changeLog = append(r.changeLog, fmt.Sprint("restore, and adoption in the order ", hostOrder))
	current := r.worlds[0]
	var transactions [][]*holdfastv1.Operation
	// The tenants return in the opposite order, and so would receive each other's numbers.
	for _, tenant := range slices.Backward(tenants[1:]) {
		for _, network := range listByID(current.networks) {
			if network.Tenant == tenant {
				transactions = append(transactions, []*holdfastv1.Operation{intenttest.Put(network)})
			}
		}
	}
	var version uint64
	r.phase = "during the restore"
	r.runUnderTraffic(func() error {
		err := r.site.restoreBackup(backupFile)
		for _, operations := range append(transactions, current.listOperations(backedUp)) {
			if err == nil {
				version, err = r.site.Commit(r.site.ctx, operations...)
			}
		}
		return err
	})
	for index, hostIndex := range hostOrder {
		r.site.renewContext()
		require.NoError(r.t, r.site.adoptSwitch(hostIndex, version))
		r.phase, r.heldHosts = fmt.Sprint("after the adoption of hv-", hostIndex), hostOrder[index+1:]
		r.permitStateLoss(hostIndex)
		r.checkRound()
	}
}
