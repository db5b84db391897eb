# Plugging an interface delayed other changes

**Found by** an independent tester, a model.

**Symptom.** At 560,223 flows, a change of another tenant took up to 8.5 s while two interfaces were plugged.

**Cause.** Each change of the bindings compiled the whole table and read it back. Other changes waited for that pass, and often for a second one.

**Fix.** The agent compiles each entry with the old and the new bindings, and writes the difference as an ordinary batch. It assumes nothing about
which kinds of entry depend on them. The same six changes then took under 0.1 s each.

**Test.** `TestPluggedInterfaceCostsNoReadBack`.

**Cost.** None was measured. A plugged interface no longer logs `synchronized the table`.
