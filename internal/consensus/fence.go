package consensus

import (
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

// ErrStaleFence accompanies ErrRefused when the log may have changed after a proposal's Fence.
var ErrStaleFence = replica.ErrStaleFence

// Fence orders the proposals of one call among those of other calls. The leader refuses a fenced proposal if one
// that writes any of its keys, or an entry of an earlier leader, follows the index of its Fence. However long a
// proposal is delayed, it therefore takes effect neither twice nor after that of a later call on the same key.
// A nil *Fence orders nothing.
type Fence struct {
	index                 atomic.Uint64
	isAdvanced            atomic.Bool
	writtenKeys, readKeys []uint64
}

type fenceKey struct{}

// WithFence returns a context whose membership changes have a new Fence at the committed log index.
func WithFence(ctx context.Context, index uint64, writtenKeys, readKeys []string) (context.Context, *Fence) {
	fence := &Fence{writtenKeys: hashKeys(writtenKeys), readKeys: hashKeys(readKeys)}
	fence.index.Store(max(index, 1))
	return context.WithValue(ctx, fenceKey{}, fence), fence
}

func hashKeys(keys []string) []uint64 {
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = xxh3.HashString(key)
	}
	return hashes
}

// GetFence returns the Fence of ctx, or nil.
func GetFence(ctx context.Context) *Fence {
	fence, _ := ctx.Value(fenceKey{}).(*Fence)
	return fence
}

// IsAdvanced reports whether a proposal with f has been committed. f then has that proposal's index.
func (f *Fence) IsAdvanced() bool { return f.isAdvanced.Load() }

// attachTo follows the assignment of proposal.Finish.
func (f *Fence) attachTo(proposal *replica.Proposal) {
	if f == nil {
		return
	}
	finish := proposal.Finish
	proposal.Fence, proposal.WrittenKeys, proposal.ReadKeys = f.index.Load(), f.writtenKeys, f.readKeys
	proposal.Finish = func(data []byte, err error) {
		if err == nil {
			f.index.Store(proposal.Index)
			f.isAdvanced.Store(true)
		}
		finish(data, err)
	}
}
