# A downgraded agent rewrote the table from an input that it misread

**Found by** an independent tester, a model. It was a regression of the unreleased feature version 4.

**Symptom.** An agent of `7c16761` that started after the raise deleted or changed 121 of 269 flows, although it logged that it kept its table.

**Cause.** Feature version 4 adds bits to existing kinds of entries. The earlier release loaded the retained input without an error, decoded those entries wrongly, and repaired the switch to the result.

**Fix.** From feature version 4 the file starts with a frame that names that version. The earlier release rejects the frame and ignores the file, and this one ignores a file of a later version. A change of the host's entry rewrites the file, so the frame is there before the raise reaches the switch.

**Tests.** `TestUpgradeFromThePreviousRelease` now also downgrades an agent after the raise. `TestRetainedInputOfALaterFeatureVersionIsIgnored`.

**Cost.** A downgraded agent cannot restore the table after a restart of Open vSwitch.
