package consensus

import (
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

// ErrStalePrecondition accompanies ErrRefused when the log may have changed after a proposal's Precondition.
var ErrStalePrecondition = replica.ErrStalePrecondition

// Precondition orders the proposals of one call among those of other calls. The leader refuses a conditional proposal if one
// that writes any of its keys, or an entry of an earlier leader, follows the index of its Precondition. However long a
// proposal is delayed, it therefore takes effect neither twice nor after that of a later call on the same key.
// A nil *Precondition orders nothing.
type Precondition struct {
	index                 atomic.Uint64
	isAdvanced            atomic.Bool
	writtenKeys, readKeys []uint64
}

type preconditionKey struct{}

// WithPrecondition returns a context whose membership changes have a new Precondition at the committed log index.
func WithPrecondition(ctx context.Context, index uint64, writtenKeys, readKeys []string) (context.Context, *Precondition) {
	precondition := &Precondition{writtenKeys: hashKeys(writtenKeys), readKeys: hashKeys(readKeys)}
	precondition.index.Store(max(index, 1))
	return context.WithValue(ctx, preconditionKey{}, precondition), precondition
}

func hashKeys(keys []string) []uint64 {
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = xxh3.HashString(key)
	}
	return hashes
}

// GetPrecondition returns the Precondition of ctx, or nil.
func GetPrecondition(ctx context.Context) *Precondition {
	precondition, _ := ctx.Value(preconditionKey{}).(*Precondition)
	return precondition
}

// IsAdvanced reports whether a proposal with p has been committed. p then has that proposal's index.
func (p *Precondition) IsAdvanced() bool { return p.isAdvanced.Load() }

// attachTo follows the assignment of proposal.Finish.
func (p *Precondition) attachTo(proposal *replica.Proposal) {
	if p == nil {
		return
	}
	finish := proposal.Finish
	proposal.Fence, proposal.WrittenKeys, proposal.ReadKeys = p.index.Load(), p.writtenKeys, p.readKeys
	proposal.Finish = func(data []byte, err error) {
		if err == nil {
			p.index.Store(proposal.Index)
			p.isAdvanced.Store(true)
		}
		finish(data, err)
	}
}
