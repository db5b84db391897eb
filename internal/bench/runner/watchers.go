package runner

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// startWatchers starts r.WatcherCount watchers of all changes. The first is a Go client, whose transactions
// are evidence. The others do not decode, so that they load the controllers and not the driver.
// stop waits until the first has every acknowledged call, or for convergenceTimeout. It may be called again.
func (r *run) startWatchers(ctx context.Context) (stop func(), err error) {
	if r.WatcherCount == 0 {
		return func() {}, nil
	}
	page, err := r.api.Intent().List(ctx, connect.NewRequest(&holdfastv1.ListRequest{PageSize: 1}))
	if err != nil {
		return nil, err
	}
	apiClient, err := r.newClient(false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	var lastVersion, byteCount atomic.Uint64
	watchers.Go(func() { r.evidence.Watches = recordWatches(ctx, apiClient, page.Msg.Version, &lastVersion) })
	for index := 1; index < r.WatcherCount; index++ {
		watchers.Go(func() { byteCount.Add(r.discardWatches(ctx, index)) })
	}
	return sync.OnceFunc(func() {
		var acknowledgedVersion uint64
		for _, call := range r.evidence.Calls {
			acknowledgedVersion = max(acknowledgedVersion, call.Version)
		}
		for deadline := time.Now().Add(convergenceTimeout); lastVersion.Load() < acknowledgedVersion && time.Now().Before(deadline) && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
		watchers.Wait()
		apiClient.Close()
		r.Logger.Info("watchers ended", "bytes_without_the_first", byteCount.Load())
		if len(r.evidence.Watches) > 1 {
			r.addWarning("the watcher's version was compacted, so it has skipped transactions")
		}
	}), nil
}

// recordWatches starts another Watch at the current version after each compaction.
func recordWatches(ctx context.Context, apiClient *client.Client, fromVersion uint64, lastVersion *atomic.Uint64) []history.Watch {
	watches := []history.Watch{{FromVersion: fromVersion, LastVersion: fromVersion}}
	request := &holdfastv1.WatchRequest{FromVersion: &fromVersion}
	for {
		err := apiClient.Watch(ctx, request, func(response *holdfastv1.WatchResponse) error {
			if request.FromVersion == nil {
				watches = append(watches, history.Watch{FromVersion: response.Version})
			}
			watches[len(watches)-1].Record(response)
			request.FromVersion, request.HistoryId = &response.Version, response.HistoryId
			lastVersion.Store(response.Version)
			return nil
		})
		if errors.Is(err, client.ErrCompacted) {
			request = new(holdfastv1.WatchRequest)
		}
		if wait.Sleep(ctx, 100*time.Millisecond) != nil {
			return watches
		}
	}
}

// discardWatches reads one controller after another, from firstIndex on, until ctx ends.
func (r *run) discardWatches(ctx context.Context, firstIndex int) (byteCount uint64) {
	emptyEnvelope, addresses := make([]byte, 5), r.topology.GetAPIAddresses()
	for index := firstIndex; ctx.Err() == nil; index++ {
		url := "https://" + addresses[index%len(addresses)] + api.IntentServiceWatchProcedure
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(emptyEnvelope)) // The topology's addresses are valid.
		request.Header.Set("Content-Type", "application/connect+proto")
		if response, err := r.httpClient.Do(request); err == nil {
			count, _ := io.Copy(io.Discard, response.Body)
			byteCount += uint64(count)
			response.Body.Close()
		}
		_ = wait.Sleep(ctx, 100*time.Millisecond) // The loop checks ctx.
	}
	return byteCount
}
