package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

func TestAcquiresDoNotWaitForTheCommitOfAnEarlierBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, batchSizes := newTestServer(), make(chan int, 3)
		server.config.ProposeAcquire = func(ctx context.Context, batch []Acquire) error {
			batchSizes <- len(batch)
			<-ctx.Done()
			return nil
		}
		go server.proposeAcquires(t.Context())
		for nonce := range uint64(3) {
			server.mutex.Lock()
			server.acquiring[nonce], server.acquireQueue = &connection{}, append(server.acquireQueue, Acquire{Nonce: nonce})
			server.mutex.Unlock()
			wait.Signal(server.acquireSignal)
			synctest.Wait()
		}
		time.Sleep(acquireBatchInterval)
		synctest.Wait()
		require.Len(t, batchSizes, 2)
		require.Equal(t, []int{1, 2}, []int{<-batchSizes, <-batchSizes})
	})
}
