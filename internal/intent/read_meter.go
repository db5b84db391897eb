package intent

import (
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// From FeatureVersion6, the work of a transaction is at least in proportion to what it reads. The tables
// count that themselves, so a scan that calls no chargeWork ends at the budget too. See journal/uncharged-scans.md.

// readBytesPerWork leaves the explicit charges of an ordinary transaction above those of its reads.
const readBytesPerWork = 512

// execute applies the parsed operations. After an error the tables are inconsistent until rollBack.
func (t *transaction) execute() (err *Error) {
	if t.GetFeatureVersion() < FeatureVersion6 {
		return t.runAllSteps()
	}
	t.readMeter = pagetree.Meter{Limit: t.workLimit * readBytesPerWork}
	t.setMeter(&t.readMeter)
	defer func() {
		t.setMeter(nil)
		t.work = max(t.work, (t.readMeter.ByteCount+readBytesPerWork-1)/readBytesPerWork)
		if cause := recover(); cause == pagetree.ErrReadLimit { //nolint:errorlint // A panic value is not wrapped.
			err = t.chargeWork(0)
		} else if cause != nil {
			panic(cause)
		}
	}()
	return t.runAllSteps()
}

// setMeter omits tableSlots, because a plan is installed whatever happens to the slots. slotBitmaps bounds its scans.
func (t *transaction) setMeter(meter *pagetree.Meter) {
	for table := range t.tables {
		if tableID(table) != tableSlots {
			t.tables[table].SetMeter(meter)
		}
	}
}

// isFarFromReadLimit reports whether t would pass the meter with any version and slots, which change the sizes of stored forms.
func (t *transaction) isFarFromReadLimit() bool { return t.readMeter.ByteCount <= t.readMeter.Limit/2 }
