package switchstate

import "github.com/nalora-cloud/holdfast/internal/intent"

// This file has the versions that the switches have reached at some time, in any session. They never expire.

func (r *row) getConfirmedVersion() uint64 {
	version := r.confirmedVersion
	for _, s := range r.sessions {
		if s.followsFloor {
			version = max(version, s.master.floorVersion)
		}
	}
	return version
}

// ConfirmVersion records that the switches of hypervisors have reached version.
func (t *Table) ConfirmVersion(version uint64, hypervisors ...string) {
	t.lock()
	defer t.mutex.Unlock()
	for _, hypervisor := range hypervisors {
		r := t.getRow(hypervisor)
		r.confirmedVersion = max(r.confirmedVersion, version)
	}
}

// FindConfirmed returns those of hypervisors whose switches are known to have reached version.
func (t *Table) FindConfirmed(version uint64, hypervisors []string) (confirmed []string) {
	t.lock()
	defer t.mutex.Unlock()
	for _, hypervisor := range hypervisors {
		if r := t.rows[hypervisor]; r != nil && r.getConfirmedVersion() >= version {
			confirmed = append(confirmed, hypervisor)
		}
	}
	return confirmed
}

// ListUnconfirmed returns the confirmed version of each hypervisor of snapshot that is not known to have reached
// version. It reads only the switches that lag, unless version is more recent than the masters' floors.
func (t *Table) ListUnconfirmed(snapshot *intent.Snapshot, version uint64) map[string]uint64 {
	t.lock()
	defer t.mutex.Unlock()
	t.followHypervisors(snapshot)
	unconfirmed := map[string]uint64{}
	addRows := func(rows map[*row]bool) {
		for r := range rows {
			if confirmed := r.getConfirmedVersion(); r.isRegistered && confirmed < version {
				unconfirmed[r.hypervisor] = confirmed
			}
		}
	}
	addRows(t.detached)
	for _, m := range t.masters {
		if m.floorVersion < version {
			addRows(m.rows)
		}
	}
	return unconfirmed
}

// ExportConfirmed returns the confirmed versions, by hypervisor. With onlyDetached it omits those that a master will state again.
func (t *Table) ExportConfirmed(onlyDetached bool) map[string]uint64 {
	t.lock()
	defer t.mutex.Unlock()
	versions := map[string]uint64{}
	addRows := func(rows map[*row]bool) {
		for r := range rows {
			if version := r.getConfirmedVersion(); version > 0 {
				versions[r.hypervisor] = version
			}
		}
	}
	addRows(t.detached)
	for _, m := range t.masters {
		if !onlyDetached {
			addRows(m.rows)
		}
	}
	return versions
}

// ForgetConfirmed drops the versions of an earlier cluster incarnation. The floors are those of the present one.
func (t *Table) ForgetConfirmed() {
	t.lock()
	defer t.mutex.Unlock()
	for _, r := range t.rows {
		r.confirmedVersion = 0
	}
}
