package portstatus

import (
	"context"
	"maps"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxScopedTables is about the number whose rounds cost as much as those of the table of all ports.
const maxScopedTables = 64

// scope selects the ports of a table. The zero value selects all.
type scope struct{ id, hypervisor string }

// Tables gives a watcher of one port or one hypervisor a table of only those,
// because that of all ports takes a second to build at 220,000 of them.
type Tables struct {
	source Source

	mutex   sync.Mutex
	byScope map[scope]*table
}

// NewTables starts nothing.
func NewTables(source Source) *Tables { return &Tables{source: source, byScope: map[scope]*table{}} }

// NewWatcher waits for a round that starts after its call. Its first batch has every port that matches filter or,
// with fromVersion, those that are not active, migrate or have changed since. The error is that of ctx or of Source.ReserveMemory, or a *watch.CompactedError.
func (t *Tables) NewWatcher(ctx context.Context, filter intent.Filter, fromVersion *uint64) (*Watcher, error) {
	filter.Kind = intent.KindPort
	t.source.Switches.AwaitAllMasters()
	w := &Watcher{table: t.acquireTable(scope{filter.ID, filter.Hypervisor}), filter: filter.GetTerms()}
	if err := w.readFirstBatch(ctx, filter, fromVersion); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

func (t *Tables) acquireTable(selected scope) *table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byScope, func(_ scope, known *table) bool { return known.isStopped.Load() })
	if t.byScope[selected] == nil && (t.byScope[scope{}] != nil || len(t.byScope) >= maxScopedTables) {
		selected = scope{}
	}
	acquired := t.byScope[selected]
	if acquired == nil || !acquired.addWatcher() {
		acquired = &table{source: t.source, scope: intent.Filter{Kind: intent.KindPort, ID: selected.id, Hypervisor: selected.hypervisor}, watcherCount: 1, roundEnded: make(chan struct{})}
		t.byScope[selected] = acquired
		go acquired.run()
	}
	return acquired
}
