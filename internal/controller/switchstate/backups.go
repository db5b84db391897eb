package switchstate

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// backupReport is what an agent has told a backup while its master was stalled. It counts
// for ReportLifetime, within the epoch of the master's report, until that has its version.
type backupReport struct {
	fromBackup report
	backedUpAt time.Time
}

// RecordBackupReport takes the health of a switch that has reached version. It has no effect without a report of its master.
func (t *Table) RecordBackupReport(now time.Time, hypervisor string, version uint64, health *protocol.Health) {
	t.lock()
	defer t.mutex.Unlock()
	r := t.getRow(hypervisor)
	if version > r.getSwitch(now).Version {
		r.backupReport = backupReport{report{Switch{version, &peerapi.SwitchCondition{Health: health}}, r.getMasterReport(now).epoch}, now}
		t.backedUp[r] = true
		t.recordChange(r)
	}
}

// applyBackupReport returns the later of fromMaster and the backup's report. A backup does not learn of a hold, an error or a duplicate.
func (r *row) applyBackupReport(now time.Time, fromMaster report) Switch {
	condition := fromMaster.Condition
	isValid := condition != nil && !condition.IsDuplicate && condition.HoldReason == "" && condition.SwitchError == ""
	if isValid && r.fromBackup.epoch == fromMaster.epoch && r.fromBackup.Version > fromMaster.Version && now.Sub(r.backedUpAt) < ReportLifetime {
		return r.fromBackup.Switch
	}
	return fromMaster.Switch
}

func (t *Table) removeBackupReport(r *row) {
	if t.backedUp[r] {
		r.backupReport = backupReport{}
		delete(t.backedUp, r)
		t.recordChange(r)
	}
}

func (t *Table) expireBackupReports(now time.Time) {
	for r := range t.backedUp {
		if now.Sub(r.backedUpAt) >= ReportLifetime {
			t.removeBackupReport(r)
		}
	}
}
