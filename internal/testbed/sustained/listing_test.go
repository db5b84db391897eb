package sustained

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

const (
	pageSize = 10_000
	// catchUpTimeout bounds a listing together with the backlog of its watch.
	catchUpTimeout = 5 * time.Minute
)

// mirror maps the hash of each resource's name to that of its content. It has no pointers, whose collection would delay the load.
type mirror map[uint64]uint64

var mirrorSeed = maphash.MakeSeed()

// putResource deletes name if resource is nil.
func (m mirror) putResource(t *testing.T, name intentfile.Name, resource *holdfastv1.Resource) {
	if resource == nil {
		delete(m, maphash.Comparable(mirrorSeed, name))
		return
	}
	encoded, err := resource.MarshalVT()
	assert.NoError(t, err)
	m[maphash.Comparable(mirrorSeed, name)] = maphash.Bytes(mirrorSeed, encoded)
}

// listMirror returns the last page too.
func listMirror(t *testing.T, listPage func(*holdfastv1.ListRequest) (*holdfastv1.ListResponse, error)) (mirror, *holdfastv1.ListResponse) {
	for listed, request := (mirror{}), (&holdfastv1.ListRequest{PageSize: pageSize}); ; {
		page, err := listPage(request)
		require.NoError(t, err)
		for _, resource := range page.Resources {
			listed.putResource(t, intentfile.GetResourceName(resource), resource)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return listed, page
		}
	}
}

// listFromFollower uses a generated stub.
func (c *loadedCluster) listFromFollower(t *testing.T) mirror {
	leader, err := c.WaitForLeader(t.Context())
	require.NoError(t, err)
	stub := holdfastv1connect.NewIntentServiceClient(c.HTTPClient, c.Controllers[(leader.Index+1)%len(c.Controllers)].GetAPIURL())
	listed, _ := listMirror(t, func(request *holdfastv1.ListRequest) (*holdfastv1.ListResponse, error) {
		page, err := stub.List(t.Context(), connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return page.Msg, nil
	})
	return listed
}

// checkWatchStaysCurrent waits until watchedVersion is within a second of the load, and follows it for the flag duration.
func (c *loadedCluster) checkWatchStaysCurrent(t *testing.T, start time.Time, watchedVersion *atomic.Uint64) {
	getLag := func() time.Duration {
		return time.Duration(int64(c.latestVersion.Load()-watchedVersion.Load())) * time.Second / time.Duration(*changeRate)
	}
	isCurrent := func() bool { return watchedVersion.Load() > 0 && getLag() < time.Second }
	require.Eventually(t, func() bool { return isCurrent() || t.Failed() }, catchUpTimeout, 10*time.Millisecond)
	caughtUpAt, maxLag := time.Now(), time.Duration(0)
	for ; time.Since(caughtUpAt) < *duration; time.Sleep(10 * time.Millisecond) {
		maxLag = max(maxLag, getLag())
	}
	t.Logf("the watch is current after %.1f s, and then lags by at most %d ms", caughtUpAt.Sub(start).Seconds(), maxLag.Milliseconds())
	if isFullSize() {
		assert.Less(t, maxLag, 5*time.Second)
	}
}

// runCommand runs `holdfast get all`. It passes the start of each line to readLine, and calls observe meanwhile.
func (c *loadedCluster) runCommand(t *testing.T, readLine func([]byte), observe func(stop func()), flags ...string) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	command := exec.CommandContext(ctx, c.Binary, append([]string{"get", "all", "--output=json", "--config", c.ClientConfigFile}, flags...)...)
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(os.Interrupt) }
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	byteCount, peakBytes, finished := 0, uint64(0), make(chan error, 1)
	go func() {
		var lineStart []byte
		for lines, sampledAt := bufio.NewReaderSize(pipe, 1<<20), (time.Time{}); ; {
			part, err := lines.ReadSlice('\n')
			byteCount, lineStart = byteCount+len(part), append(lineStart, part[:min(len(part), 64-len(lineStart))]...)
			if errors.Is(err, io.EOF) {
				break
			} else if err == nil {
				readLine(lineStart)
				lineStart = lineStart[:0]
			}
			// The child's resource usage would include the memory of this process.
			if time.Since(sampledAt) > 100*time.Millisecond {
				peakBytes, sampledAt = max(peakBytes, getPeakBytes(t, command.Process.Pid)), time.Now()
			}
		}
		finished <- command.Wait()
	}()
	observe(stop)
	if err := <-finished; !errors.Is(err, context.Canceled) {
		assert.NoError(t, err)
	}
	assert.Positive(t, byteCount)
	t.Logf("the command has printed %d MB, with a peak of %d MiB", byteCount/1e6, peakBytes>>20)
}

// followMirror lists, and then applies the changes to the mirror until ctx ends.
func followMirror(ctx context.Context, t *testing.T, api *client.Client, tasks *sync.WaitGroup, watchedVersion *atomic.Uint64) mirror {
	start := time.Now()
	watched, last := listMirror(t, func(request *holdfastv1.ListRequest) (*holdfastv1.ListResponse, error) {
		return api.ListPage(ctx, request, 0)
	})
	t.Logf("the client has listed %d resources in %.1f s", len(watched), time.Since(start).Seconds())
	tasks.Go(func() {
		request := &holdfastv1.WatchRequest{FromVersion: &last.Version, HistoryId: last.HistoryId, CoalesceBacklog: true}
		assert.ErrorIs(t, api.Watch(ctx, request, func(response *holdfastv1.WatchResponse) error {
			for _, transaction := range response.Transactions {
				for _, change := range transaction.Changes {
					watched.putResource(t, intentfile.Name{Kind: change.Kind, ID: change.Id}, change.Resource)
				}
			}
			watchedVersion.Store(response.Version)
			return nil
		}), context.Canceled)
	})
	return watched
}

func TestListingsAndTheirWatchesKeepUpWithTheLoad(t *testing.T) {
	clustertest.RunInParallel(t)
	c := startCluster(t)
	var senders, watchers sync.WaitGroup
	defer senders.Wait()
	defer watchers.Wait()
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	watchContext, stopWatch := context.WithCancel(t.Context())
	defer stopWatch()
	senders.Go(func() { c.runLoad(loadContext, t) })
	runStep := func(name string, step func(start time.Time)) {
		start := time.Now()
		step(start)
		t.Logf("%s: %.1f s; %v", name, time.Since(start).Seconds(), c.finishInterval(t, time.Since(start)))
	}
	runStep("the load alone", func(time.Time) { time.Sleep(*duration) })
	runStep("List of a stub", func(time.Time) { assert.NotEmpty(t, c.listFromFollower(t)) })
	runStep("get all", func(time.Time) { c.runCommand(t, func([]byte) {}, func(func()) {}) })
	runStep("get all --watch", func(start time.Time) {
		var printedVersion atomic.Uint64
		c.runCommand(t, func(lineStart []byte) {
			digits, _, _ := bytes.Cut(bytes.TrimPrefix(lineStart, []byte(`{"version":"`)), []byte(`"`))
			version, err := strconv.ParseUint(string(digits), 10, 64)
			assert.NoError(t, err)
			assert.Greater(t, version, printedVersion.Swap(version))
		}, func(stop func()) {
			defer stop()
			c.checkWatchStaysCurrent(t, start, &printedVersion)
		}, "--watch")
	})
	var watched mirror
	var watchedVersion atomic.Uint64
	runStep("the client's listing and watch", func(start time.Time) {
		watched = followMirror(watchContext, t, c.newClient(t), &watchers, &watchedVersion)
		c.checkWatchStaysCurrent(t, start, &watchedVersion)
	})
	stopLoad()
	senders.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), catchUpTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		if watchedVersion.Load() < c.latestVersion.Load() {
			return errors.New("the watch lacks the last change")
		}
		return nil
	}))
	stopWatch()
	watchers.Wait()
	assert.True(t, maps.Equal(c.listFromFollower(t), watched), "the mirror of the watch differs from a final listing")
}
