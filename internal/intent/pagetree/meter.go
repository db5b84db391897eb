package pagetree

import "errors"

// accessBytes is what a lookup, or a step of an iteration, counts for beside the bytes of its item.
const accessBytes = 128

// ErrReadLimit is the value with which a read panics once it exceeds Meter.Limit. The tree is unchanged.
var ErrReadLimit = errors.New("the reads exceed the limit of their meter")

// Meter counts the bytes that Get, Ascend and AscendPrefix return from any number of trees.
type Meter struct{ ByteCount, Limit int }

// SetMeter makes every later read of t count in meter, which may be nil. With one, neither t nor a copy may be read concurrently.
func (t *Tree) SetMeter(meter *Meter) { t.meter = meter }

// countItem does nothing if m is nil.
func (m *Meter) countItem(key, value []byte) {
	if m == nil {
		return
	}
	if m.ByteCount += accessBytes + len(key) + len(value); m.ByteCount > m.Limit {
		panic(ErrReadLimit)
	}
}
