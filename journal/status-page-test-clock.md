# A test of the status page depended on the browser's start

**Found** by a model that looped the tests while it stopped their processes for 300 ms every second or two.

**Symptom.** `TestUpdatesKeepWhatTheUserHasDone` failed in 6 of 12 such runs: the page said "no earlier or later record".

**Cause.** The test's history ends when the test starts, and each document had the current time. If Chromium took over 2 s to start, the page rightly reported a gap.

**Fix.** The test serves a document that it has recorded before it starts the browser. The page renders each answer anew, and the assertions are the same. It passes with a browser that starts 8 s late.
