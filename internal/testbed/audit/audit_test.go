package audit

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

var (
	runsAll         = flag.Bool("all", false, "run every schedule, not only the short one")
	firstSeed       = flag.Uint64("seed", 1, "first seed of the order, targets and lengths of the faults")
	seedCount       = flag.Uint64("seeds", 1, "number of seeds for each schedule")
	leastDuration   = flag.Duration("duration", 0, "repeat each schedule's faults for this long")
	writeRate       = flag.Int("rate", 200, "writes per second through the Go client")
	outputDirectory = flag.String("output-directory", "", "absolute path at which the clusters' data and logs are kept")
	isolates        = flag.Bool("isolate", false, "enter a private network namespace; set for the child process of a schedule with an underlay")
)

func TestMain(m *testing.M) {
	flag.IntVar(&networks[bulkNetwork].portCount, "bulk-ports", networks[bulkNetwork].portCount, "number of ports in each large transaction")
	flag.Parse()
	if *isolates && !underlay.IsIsolated() {
		fmt.Fprintln(os.Stderr, underlay.Isolate())
		os.Exit(1)
	}
	clustertest.Main(m)
}

type faultStep struct {
	name   string
	inject func(*run)
}

type schedule struct {
	name    string
	options cluster.Options
	// underlay, if set, gives each controller a network namespace.
	underlay *underlay.Conditions
	// bulkPortCount, unless 0, replaces -bulk-ports for a schedule with an underlay.
	bulkPortCount int
	// startsReleased starts every process on the previous release.
	startsReleased bool
	// savesAgentState lets the fleets keep their receipts across a reboot.
	savesAgentState bool
	faults          []faultStep
}

var (
	twoOldDisks      = faultStep{"two old disks hide the intact copy", hideIntactCopy(2, true, false)}
	knownOldMajority = faultStep{"restore all but one without a reboot", restoreAllButOneWithoutReboot}

	shortSchedule = schedule{name: "short", faults: []faultStep{
		{"pause successive leaders", pauseSuccessiveLeaders}, {"kill a majority", killMajority}, {"restart agents", restartAgents}, twoOldDisks,
		{"change limits between attempts", changeLimitsBetweenAttempts},
	}}
	oldMajoritySchedule = schedule{name: "old-majority", options: cluster.Options{VoterCount: 3}, faults: []faultStep{knownOldMajority}}
	packetFaults        = []faultStep{
		{"delay packets", degrade(delayPackets)}, {"drop some packets", degrade(dropSomePackets)}, {"drop large packets", degrade(dropLargePackets)},
		{"drop all packets", degrade(dropAllPackets)}, {"drop half of the agents", degrade(dropHalfOfAgents)}, {"flap a link", flapLink},
		{"kill the leader", killLeader}, {"pause the leader", pauseLeader}, {"drop datagrams", dropDatagrams},
	}
	limitedLinks          = underlay.Conditions{LinkMbit: 40}
	frequentCheckpoints   = []string{"--checkpoint-log-bytes", "200000"}
	rareCheckpoints       = []string{"--checkpoint-log-bytes", "1000000000"}
	resumptionOnReceipts  = []string{"--resume-on-receipts"}
	unsyncedWritesAreLost = cluster.DiskOptions{LosesUnsyncedWrites: true}

	longSchedules = []schedule{
		{name: "processes", faults: []faultStep{
			{"kill the leader", killLeader}, {"pause the leader", pauseLeader}, {"kill a minority", killMinority}, {"pause a minority", pauseMinority},
			{"restart each", restartEach}, {"pause a majority", pauseMajority}, {"kill all", killAll},
			{"pause agents during a failover", pauseAgentsDuringFailover}, {"restart agents without controllers", restartAgentsWithoutControllers},
		}},
		{name: "partitions", options: cluster.Options{ProxyPeers: true}, faults: []faultStep{
			{"isolate the leader", isolateLeader}, {"block inbound", blockInbound}, {"block outbound", blockOutbound},
			{"partition the leader with one", partitionLeaderWithOne}, {"cut the leader from most", cutLeaderFromMost}, {"cut the leader from two", cutLeaderFromTwo},
			{"partition without a majority", partitionWithoutMajority}, {"kill the leader of a lagging follower", killLeaderOfLaggingFollower},
		}},
		{name: "disks", options: cluster.Options{Disk: unsyncedWritesAreLost, ControllerArguments: resumptionOnReceipts}, faults: []faultStep{
			{"wipe a disk", wipeDisk}, {"corrupt a disk", corruptDisk}, {"restore a minority", restoreMinority},
			{"cut the power", cutPower}, {"cut the power and lose one", cutPowerAndLoseOne}, {"restore all but one", restoreAllButOne},
			{"two old disks without a reboot", hideIntactCopy(2, false, false)}, {"an old disk with its runtime directory", hideIntactCopy(1, false, true)},
			{"resume after a reboot", resumeAfterReboot},
		}},
		{name: "default-recovery", options: cluster.Options{Disk: unsyncedWritesAreLost}, savesAgentState: true, faults: []faultStep{
			{"wipe a disk", wipeDisk}, {"corrupt a disk", corruptDisk}, {"restore a minority", restoreMinority},
			{"cut the power", cutPower}, {"cut the power, lose one and resume", cutPowerAndResume}, {"restore all but one", restoreAllButOne},
			{"two old disks without a reboot", hideIntactCopy(2, false, false)}, {"an old disk with its runtime directory", hideIntactCopy(1, false, true)},
			{"resume after a reboot", resumeAfterReboot}, {"cut the power beside two old disks", cutPowerWithOldDisks},
		}},
		{name: "three-voters", options: cluster.Options{VoterCount: 3, Disk: unsyncedWritesAreLost}, faults: []faultStep{
			{"kill the leader", killLeader}, {"pause a majority", pauseMajority}, {"wipe a disk", wipeDisk}, {"restore a minority", restoreMinority},
			{"cut the power", cutPower}, {"restore all but one", restoreAllButOne}, {"resume after a reboot", resumeAfterReboot},
			{"restore a former sole voter", restoreFormerSoleVoter},
		}},
		{name: "members", faults: []faultStep{
			{"restore a removed member", restoreRemovedMember}, {"restore a former sole voter", restoreFormerSoleVoter},
			{"force a quorum", forceQuorum}, knownOldMajority, {"kill the leader", killLeader},
		}},
		{name: "fork", faults: []faultStep{{"fork the history", forkHistory}, {"kill the leader", killLeader}}},
		{name: "overlap", options: cluster.Options{ProxyPeers: true, Disk: unsyncedWritesAreLost, ControllerArguments: frequentCheckpoints}, faults: []faultStep{
			{"overlap faults", overlapFaults}, {"fail during large transactions", failDuringLargeTransactions}, {"overlap faults", overlapFaults},
		}},
		{name: "non-voters", options: cluster.Options{VoterCount: 3, NonVoterCount: 9, ProxyPeers: true, ControllerArguments: frequentCheckpoints}, faults: []faultStep{
			{"kill the leader", killLeader}, {"fail non-voters", failNonVoters}, {"overlap faults", overlapFaults}, {"wipe a disk", wipeDisk},
			{"kill two of three voters", killTwoVoters}, {"isolate the leader", isolateLeader},
		}},
		// Two followers serve at most eight of the non-voters, so the others depend on a relay.
		{name: "relays", options: cluster.Options{VoterCount: 3, NonVoterCount: 14, ProxyPeers: true, ControllerArguments: frequentCheckpoints}, faults: []faultStep{
			{"fail relays", failRelays}, {"fail relays", failRelays}, {"cut links between non-voters", cutNonVoterLinks}, {"pause successive leaders", pauseSuccessiveLeaders},
		}},
		{name: "restarts", options: cluster.Options{Disk: unsyncedWritesAreLost, ControllerArguments: rareCheckpoints}, faults: []faultStep{
			{"cut the power during stops", cutPowerDuringStops}, {"silence agents", silenceAgents},
			{"restore a switch without controllers", restoreSwitchWithoutControllers}, {"restore a switch without controllers", restoreSwitchWithoutControllers},
		}},
		{name: "upgrade", startsReleased: true, faults: []faultStep{{"upgrade", upgradeWithFaults}}},
		{name: "degraded", options: cluster.Options{InterceptSyncs: true}, faults: []faultStep{
			{"slow disk", degrade(slowDisk)}, {"stalled disk", degrade(stallDisk)}, {"starve", degrade(starve)}, {"exceed the limits", exceedLimits},
		}},
		{name: "safe-stop", options: cluster.Options{VoterCount: 3}, underlay: &underlay.Conditions{}, faults: []faultStep{{"stop beside a black hole", stopBesideBlackHole}}},
		{name: "links", underlay: &underlay.Conditions{}, faults: packetFaults},
		{name: "packet-loss", underlay: &underlay.Conditions{LossPercent: 0.5}, faults: packetFaults},
		{name: "limited-links", options: cluster.Options{ControllerArguments: frequentCheckpoints}, underlay: &limitedLinks, faults: []faultStep{
			{"partition agents during a failover", partitionAgentsDuringFailover}, {"restart controllers behind a partition", restartControllersBehindPartition},
			{"interrupt transfers", interruptTransfers}, {"drop large packets between sites", dropLargePacketsBetweenSites}, {"wipe a disk", wipeDisk},
		}},
		// Only a snapshot of several frames can resume.
		{name: "resumed-snapshots", underlay: &limitedLinks, bulkPortCount: 6000, faults: []faultStep{{"interrupt transfers", interruptTransfers}}},
		{name: "mixed-releases", startsReleased: true, underlay: &limitedLinks, faults: []faultStep{
			{"partition agents during a failover", mixReleases(partitionAgentsDuringFailover)}, {"interrupt transfers", mixReleases(interruptTransfers)},
			{"pause successive leaders", mixReleases(pauseSuccessiveLeaders)}, {"wipe a disk", mixReleases(wipeDisk)},
		}},
		{name: "saved-receipts", options: cluster.Options{Disk: unsyncedWritesAreLost, ControllerArguments: resumptionOnReceipts}, savesAgentState: true, faults: []faultStep{
			{"cut the hypervisors' power too", cutPowerWithHypervisors}, {"cut the power beside two old disks", cutPowerWithOldDisks},
			{"cut the hypervisors' power too", cutPowerWithHypervisors}, {"change limits between attempts", changeLimitsDuringFailovers},
		}},
	}
)

func TestPromises(t *testing.T) {
	schedules := []schedule{shortSchedule, oldMajoritySchedule}
	if *runsAll {
		schedules = append(schedules, longSchedules...)
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, s := range schedules {
			t.Run(fmt.Sprintf("%s-%d", s.name, seed), func(t *testing.T) {
				clustertest.RunInParallel(t)
				if s.underlay != nil && !underlay.IsIsolated() {
					runInNamespace(t, seed, cmp.Or(s.bulkPortCount, networks[bulkNetwork].portCount))
					return
				}
				r, result := runSchedule(t, s, seed)
				for _, check := range slices.Sorted(maps.Keys(result.violations)) {
					messages := result.violations[check]
					t.Errorf("%s: %d violations, the first:\n%s", check, len(messages), strings.Join(messages[:min(3, len(messages))], "\n"))
				}
				assert.Positive(t, min(len(r.record.reads), len(r.record.tables), result.waitCount), "reads, tables and waits")
				assert.Positive(t, min(len(r.record.lists), result.watchedCount, result.activeCount, result.deletionCount), "lists, watched transactions, active statuses and deletions")
				if !t.Failed() && s.name == shortSchedule.name {
					checkThatEachCheckCanFail(t, &r.record)
				}
			})
		}
	}
}

func runSchedule(t *testing.T, s schedule, seed uint64) (*run, *verdict) {
	if s.startsReleased {
		s.options.Binary = release.GetBinary(t)
	}
	if s.underlay != nil {
		var err error
		s.options.Underlay, err = underlay.Build(5, *s.underlay)
		require.NoError(t, err)
		for _, host := range s.options.Underlay {
			require.NoError(t, host.LimitRates(*s.underlay))
		}
	}
	faults := slices.Clone(s.faults)
	rand.New(rand.NewPCG(seed, 1)).Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	r := startRun(t, s.options, seed)
	r.savesAgentState = s.savesAgentState
	r.hasWatches.Store(!s.startsReleased)
	r.recordFaults(faults, *leastDuration)
	result := checkRecord(&r.record)
	for _, failure := range r.failures {
		result.report("documented procedure works", "%s", failure)
	}
	length := r.getTime()
	t.Logf("RESULT %s: %d violated checks; %d writes, %d acknowledged, %d deletions, %d reads, %d tables, %d waits, %d new epochs, %d timed refusals; "+
		"%d lists, %d watches, %d compacted, %d watched transactions, %d active statuses; "+
		"slowest delivery %v, refusal %v, write beside over-limit requests %v; longest silence %v; stalled for %v of %v",
		t.Name(), len(result.violations), len(r.record.writes), result.acknowledgedCount, result.deletionCount, len(r.record.reads), len(r.record.tables), result.waitCount, result.epochCount, result.refusalCount,
		len(r.record.lists), len(r.record.watches), r.record.compactedCount, result.watchedCount, result.activeCount,
		roundDuration(result.slowestDelivery), roundDuration(result.slowestRefusal), roundDuration(result.slowestOverloaded), roundDuration(result.longestSilence),
		roundDuration(length-r.record.getRunTime(0, length)), roundDuration(length))
	return r, result
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }

// runInNamespace runs the calling subtest in a child process, because an underlay takes over the process's network.
func runInNamespace(t *testing.T, seed uint64, bulkPortCount int) {
	require.NoError(t, underlay.CheckAvailable())
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$", "-all", "-isolate",
		fmt.Sprint("-seed=", seed), fmt.Sprint("-bulk-ports=", bulkPortCount),
		fmt.Sprint("-duration=", *leastDuration), fmt.Sprint("-rate=", *writeRate), "-output-directory="+*outputDirectory)
	command.Env = append(os.Environ(), clustertest.GetBinaryVariable(t))
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}
