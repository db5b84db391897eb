package load

import "sync"

// workerPool runs each task at once, on an idle goroutine if there is one. That
// saves growing a new goroutine's stack for every change.
type workerPool struct {
	tasks   chan func()
	workers sync.WaitGroup
}

func newWorkerPool() *workerPool { return &workerPool{tasks: make(chan func())} }

// startTask never waits for another task.
func (p *workerPool) startTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.workers.Go(func() {
			task()
			for next := range p.tasks {
				next()
			}
		})
	}
}

// close waits until every task has returned.
func (p *workerPool) close() {
	close(p.tasks)
	p.workers.Wait()
}
