package sustained

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/load"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var (
	profileName     = flag.String("profile", "small", "the profile of the intent")
	changeRate      = flag.Int("rate", 200, "the changes per second")
	duration        = flag.Duration("duration", time.Second, "the length of the load, or of each watch after it has caught up")
	controllerCount = flag.Int("controllers", 3, "the number of voters")
)

const (
	agentCount, clientCount = 8, 4
	// maxOutstandingCount bounds the memory of an overloaded run, whose changes are still timed from their scheduled time.
	maxOutstandingCount = 50_000
	// One in repeatInterval requests is sent again, repeatDelay later or at the end of the load.
	repeatInterval = 100
	repeatDelay    = intent.RequestRetention - 15*time.Second
	retryInterval  = 100 * time.Millisecond
	reportInterval = 30 * time.Second
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// isFullSize reports whether the flags ask for a measurement.
func isFullSize() bool { return *profileName != "small" }

// loadedCluster is a cluster with the intent of a profile, and an open loop of its changes.
type loadedCluster struct {
	*cluster.Cluster
	fleet          *cluster.Fleet
	clients        []*client.Client
	generateChange func() (operation *holdfastv1.Operation, orderingKey string)
	latestVersion  atomic.Uint64

	mutex sync.Mutex
	// pending maps an ordering key to a channel that is closed when its latest change returns.
	pending   map[string]chan struct{}
	latencies []time.Duration
	repeats   []acknowledgedRequest
}

type acknowledgedRequest struct {
	request *holdfastv1.ApplyRequest
	version uint64
	sentAt  time.Time
}

func startCluster(t *testing.T) *loadedCluster {
	profile, err := workload.ParseProfile(*profileName)
	require.NoError(t, err)
	c := &loadedCluster{Cluster: clustertest.Start(t, cluster.Options{VoterCount: *controllerCount}), pending: map[string]chan struct{}{}}
	for range clientCount {
		c.clients = append(c.clients, c.newClient(t))
	}
	var initial []*holdfastv1.Operation
	initial, c.generateChange = workload.NewEndlessLoad(profile, 1)
	_, err = load.NewGenerator(c.clients[0]).Import(t.Context(), initial)
	require.NoError(t, err)
	c.fleet, err = c.StartFleet(t.Context(), agentCount)
	require.NoError(t, err)
	return c
}

func (c *loadedCluster) newClient(t *testing.T) *client.Client {
	files := c.Topology.GetAdminFiles()
	tlsConfig, err := client.LoadTLSConfig(files.CAFile, files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	created, err := client.New(client.Config{Endpoints: c.Topology.GetAPIAddresses(), TLS: tlsConfig})
	require.NoError(t, err)
	t.Cleanup(func() { created.Close() })
	return created
}

// applyRequest repeats request until its outcome is definite. A controller refuses the calls beyond its limit, as after a stall.
func applyRequest(t *testing.T, api *client.Client, request *holdfastv1.ApplyRequest) (version uint64) {
	for ; !t.Failed(); time.Sleep(retryInterval + rand.N(retryInterval)) {
		version, err := api.Apply(t.Context(), request)
		if isIndefinite := errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown); !isIndefinite || time.Since(request.IssuedAt.AsTime()) > intent.RequestRetention {
			assert.NoError(t, err)
			return version
		}
	}
	return 0
}

// runLoad sends changes until ctx ends, and returns their number once all are acknowledged.
func (c *loadedCluster) runLoad(ctx context.Context, t *testing.T) (changeCount int) {
	var senders sync.WaitGroup
	defer senders.Wait()
	slots := make(chan struct{}, maxOutstandingCount)
	for start := time.Now(); ctx.Err() == nil && !t.Failed(); changeCount++ {
		number, scheduled, done := changeCount, start.Add(time.Duration(changeCount)*time.Second/time.Duration(*changeRate)), make(chan struct{})
		operation, orderingKey := c.generateChange()
		time.Sleep(time.Until(scheduled))
		slots <- struct{}{}
		c.mutex.Lock()
		predecessor := c.pending[orderingKey]
		c.pending[orderingKey] = done
		c.mutex.Unlock()
		senders.Go(func() {
			if predecessor != nil {
				<-predecessor
			}
			sent := acknowledgedRequest{request: client.NewApplyRequest(operation), sentAt: time.Now()}
			sent.version = applyRequest(t, c.clients[number%clientCount], sent.request)
			close(done)
			<-slots
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.latestVersion.Store(max(c.latestVersion.Load(), sent.version))
			c.latencies = append(c.latencies, time.Since(scheduled))
			if c.pending[orderingKey] == done {
				delete(c.pending, orderingKey)
			}
			if number%repeatInterval == 0 {
				c.repeats = append(c.repeats, sent)
			}
		})
	}
	return changeCount
}

// repeatRequests sends the sampled requests of at least minAge again, and expects their first outcome.
func (c *loadedCluster) repeatRequests(t *testing.T, minAge time.Duration) (repeatedCount int) {
	c.mutex.Lock()
	for repeatedCount < len(c.repeats) && time.Since(c.repeats[repeatedCount].sentAt) >= minAge {
		repeatedCount++
	}
	due := c.repeats[:repeatedCount]
	c.repeats = c.repeats[repeatedCount:]
	c.mutex.Unlock()
	for batch := range slices.Chunk(due, 256) {
		var senders sync.WaitGroup
		for _, first := range batch {
			senders.Go(func() {
				assert.Equal(t, first.version, applyRequest(t, c.clients[0], first.request), "version of a request that is repeated after %v", time.Since(first.sentAt))
			})
		}
		senders.Wait()
	}
	return repeatedCount
}

// interval describes the changes that were acknowledged between two calls of finishInterval.
type interval struct {
	changesPerSecond float64
	p50, p99, max    time.Duration
	// peakBytes is the highest resident memory of a controller since its start.
	peakBytes uint64
}

func (i interval) String() string {
	return fmt.Sprintf("%.0f changes/s, p50/p99/max %d/%d/%d ms, controller peak %d MiB",
		i.changesPerSecond, i.p50.Milliseconds(), i.p99.Milliseconds(), i.max.Milliseconds(), i.peakBytes>>20)
}

func (c *loadedCluster) finishInterval(t *testing.T, elapsed time.Duration) (finished interval) {
	c.mutex.Lock()
	latencies := c.latencies
	c.latencies = nil
	c.mutex.Unlock()
	if count := len(latencies); count > 0 {
		slices.Sort(latencies)
		finished = interval{changesPerSecond: float64(count) / elapsed.Seconds(), p50: latencies[count/2], p99: latencies[count*99/100], max: latencies[count-1]}
	}
	for _, controller := range c.Controllers {
		finished.peakBytes = max(finished.peakBytes, getPeakBytes(t, controller.GetPID()))
	}
	return finished
}

func getPeakBytes(t *testing.T, pid int) uint64 {
	process, err := procfs.NewProc(pid)
	assert.NoError(t, err)
	status, err := process.NewStatus()
	assert.NoError(t, err)
	return status.VmHWM
}

func TestRateIsSustainedAndRetriesApplyOnce(t *testing.T) {
	clustertest.RunInParallel(t)
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), *duration)
	defer cancel()
	var intervals []interval
	var tasks sync.WaitGroup
	repeatedCount := 0
	tasks.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			repeatedCount += c.repeatRequests(t, repeatDelay)
		}
	})
	tasks.Go(func() {
		ticks := time.Tick(reportInterval)
		for number := range int(*duration / reportInterval) {
			<-ticks
			intervals = append(intervals, c.finishInterval(t, reportInterval))
			t.Logf("%v: %v", time.Duration(number+1)*reportInterval, intervals[number])
		}
	})
	changeCount := c.runLoad(ctx, t)
	tasks.Wait()
	t.Logf("%d changes; %d repeated after %v, and %d at the end", changeCount, repeatedCount, repeatDelay, c.repeatRequests(t, 0))
	require.NoError(t, c.fleet.WaitForVersion(t.Context(), c.latestVersion.Load()))
	for number, measured := range intervals {
		assert.Greater(t, measured.changesPerSecond, 0.98*float64(*changeRate), "interval %d", number+1)
	}
	// The outcomes stop growing after their retention, and the heap's headroom a little later.
	if settledCount := int((intent.RequestRetention + 2*time.Minute) / reportInterval); len(intervals) > settledCount {
		assert.Less(t, intervals[len(intervals)-1].peakBytes, intervals[settledCount-1].peakBytes*5/4)
	}
}
