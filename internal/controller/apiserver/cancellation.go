package apiserver

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// CheckCancellation returns an error if a cancellation of the call of ctx has reached this host. ctx.Err shows
// that only once the connection's goroutines have read it, and after a pause of the process a handler can run before them.
func CheckCancellation(ctx context.Context) error {
	c := getCall(ctx)
	info, err := tcpinfo.Get(lossrepair.Find(c.transport).GetSocket())
	if err != nil || info.State > unix.BPF_TCP_ESTABLISHED {
		return context.Canceled
	}
	// HTTP/1 cancels only by closing the connection. HTTP/2 resets the stream, behind any number of other frames.
	for c.isMultiplexed && c.transport.processedBytes.Load() < info.Bytes_received {
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return ctx.Err()
}
