# A resumed status watch reported new ports as removed

**Found** by an independent tester (a model).

**Symptom.** While ports were being created, the first batch of every resumed `WatchPortStatus` had some of them as `removed`.

**Cause.** The batch took the changed IDs up to the feed's latest version, and looked them up in the table of statuses, which is one round older. It reported each ID that it did not find as removed.

**Fix.** It takes the IDs only up to the table's version. The later changes follow as the table's events.

**Test.** `TestResumedWatcherReportsOnlyDeletedPortsAsRemoved`. There is no cost.
