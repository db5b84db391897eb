package consensus

import (
	"context"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

// queue passes work from the Raft loop, which must never block, to one worker.
// The replica bounds its length.
type queue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{nonEmpty: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	wait.Signal(q.nonEmpty)
}

// takeAll waits for at least one item. It returns nil once ctx is done.
func (q *queue[T]) takeAll(ctx context.Context) []T {
	for ctx.Err() == nil {
		q.mutex.Lock()
		items := q.items
		q.items = nil
		q.mutex.Unlock()
		if len(items) > 0 {
			return items
		}
		select {
		case <-ctx.Done():
		case <-q.nonEmpty:
		}
	}
	return nil
}
