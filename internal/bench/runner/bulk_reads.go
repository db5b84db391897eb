package runner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// bulkReaderCount is as many lists, or backups, as a controller runs at once.
const bulkReaderCount = 2

// runBulkReads repeats the read of r.BulkLoad, if it is one, until ctx ends.
func (r *run) runBulkReads(ctx context.Context) {
	read := map[workload.BulkLoad]func(context.Context, *client.Client) error{workload.BulkList: listResources, workload.BulkBackup: readBackup}[r.BulkLoad]
	if read == nil {
		return
	}
	var readers sync.WaitGroup
	var completedCount atomic.Int64
	for range bulkReaderCount {
		readers.Go(func() {
			for ctx.Err() == nil {
				if err := read(ctx, r.api); err == nil {
					completedCount.Add(1)
				} else if wait.Sleep(ctx, time.Second) == nil {
					r.Logger.Warn("a bulk read failed", "error", err)
				}
			}
		})
	}
	readers.Wait()
	r.Logger.Info("bulk reads ended", "completed", completedCount.Load())
}

func listResources(ctx context.Context, api *client.Client) error {
	for request := (&holdfastv1.ListRequest{PageSize: 10_000}); ; {
		page, err := api.Intent().List(ctx, connect.NewRequest(request))
		if err != nil || page.Msg.NextPageToken == "" {
			return err
		}
		request.PageToken = page.Msg.NextPageToken
	}
}

func readBackup(ctx context.Context, api *client.Client) error {
	chunks, err := api.Cluster().Backup(ctx, connect.NewRequest(&holdfastv1.BackupRequest{}))
	if err != nil {
		return err
	}
	defer chunks.Close()
	for chunks.Receive() {
	}
	return chunks.Err()
}
