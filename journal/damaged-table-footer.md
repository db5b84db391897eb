# A flipped bit in a table's footer caused a panic at every start

**Found by** an independent tester, a model.

**Symptom.** The controller ended with `slice bounds out of range` at each start, and never set its directory aside.

**Cause.** In this Pebble format the footer has no checksum. With another table format in it, Pebble parsed blocks with valid checksums as the wrong kind.

**Fix.** A panic in either pass over the log at a start counts as corruption. A later Pebble format has a checksum there, but raising the format would affect downgrades.

**Cost.** None. If such damage is first read at run time, the process can still panic once, and the next start sets the directory aside.

**Test.** `TestDamagedTableFormatIsCorruption`.
