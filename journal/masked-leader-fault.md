# A slow leader stayed beside a cut link

**Found by** an independent tester, a model.

**Symptom.** Of three voters, the leader had syncs of 0.5 s, and its link to one follower was cut. The two followers were healthy and reached each other. The leader kept leading, and writes took 1.3 s instead of 6 ms for as long as both faults lasted.

## Cause

Only a verdict made a slow leader transfer its leadership. The follower behind the cut link got no entries, so it had the only slot for a suspect. With two faulty voters, none is suspected for being slow anyway.

## Fix

A leader compares its own delays with its peers', as it already did for theirs. If one has been an outlier for 2 s, its load does not explain that, and other voters' faults fill the slots, it transfers to a voter in which it observes no fault. That covers every cause of slowness, and crashed voters as well as cut links.

I first meant to give the slot to the leader. By reading, that fails: the vote of the follower behind the cut link never reaches the leader, so the leader sees no verdict, and the followers leave a `slow_disk` to its transfer.

**Cost.** If the other voters are down and not merely cut off, the transfer gains nothing. It happens once, because the successor is no outlier.

**Test.** `TestSlowLeaderIsReplacedAlthoughCutLinksRuleOutAVerdict` in `internal/consensus/replica`.
