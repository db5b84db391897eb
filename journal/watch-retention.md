# The history of a watch covered less than a minute

**Found** by an independent tester (a model), who once saw it cover 42 s at 2,000 changes/s.

**Cause.** The 64 MiB were sized for 200,000 small changes. An update keeps the old and the new form, and UUIDs and labels make both larger.

**Fix.** A controller keeps 96 MiB. `TestFeedRetainsAMinuteOfUpdatesAtThePeakRate` applies 120,000 updates of ports with UUIDs and two labels; it fails at 64 MiB.

**Cost.** Up to 32 MiB more live heap on each controller. The bound stays in bytes, so much larger resources still give a shorter history.
