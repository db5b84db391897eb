package switchstate

import "github.com/nalora-cloud/holdfast/internal/intent"

// Connections describes the sessions of some masters, without naming the hypervisors that are registered and have one.
type Connections struct {
	// Count is the number of hypervisors with a session.
	Count int
	// Epochs has the highest epoch of a hypervisor's sessions, or 0. It covers the hypervisors
	// that have either a session or a registration, and those that were named.
	Epochs map[string]uint64
}

// ListConnections counts only the sessions of the masters that isAnswering has, and compares them with the hypervisors of snapshot.
func (t *Table) ListConnections(snapshot *intent.Snapshot, isAnswering map[string]bool, named []string) Connections {
	t.lock()
	defer t.mutex.Unlock()
	t.followHypervisors(snapshot)
	connections := Connections{Count: t.connectedCount, Epochs: map[string]uint64{}}
	addRow := func(r *row) {
		if _, isAdded := connections.Epochs[r.hypervisor]; isAdded {
			return
		}
		var epoch uint64
		for _, s := range r.sessions {
			if isAnswering[s.master.name] {
				epoch = max(epoch, s.epoch)
			}
		}
		if connections.Epochs[r.hypervisor] = epoch; epoch == 0 && len(r.sessions) > 0 {
			connections.Count--
		}
	}
	for r := range t.unmatched {
		addRow(r)
	}
	for _, m := range t.masters {
		if !isAnswering[m.name] {
			for r := range m.rows {
				addRow(r)
			}
		}
	}
	for _, hypervisor := range named {
		if r := t.rows[hypervisor]; r != nil {
			addRow(r)
		}
	}
	return connections
}
