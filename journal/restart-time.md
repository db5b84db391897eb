# Restart time

## Problem

At ten times Nalora a restart took 20 s, with 730,000 changes to replay. The target is 5 s. **It is missed.**

## Roofline

| Phase | Work | Floor on 8 cores | Measured |
|---|---|---|---|
| Open the log, verify the checkpoint | 500 MiB, and up to two intervals of entries | about 0.5 s (estimate) | not measured by itself |
| Decode the checkpoint | 4.6 core-seconds | 0.6 s | 1.1 s |
| Derive the views | 3.5 core-seconds | 0.4 s | 0.6 to 1.1 s |
| Fill the view store | 3.9 s on one goroutine, and the shards | 0.7 s, if all of it were parallel | 3.2 to 4.2 s |
| Replay | 13 to 14 µs per change, on one goroutine | 9.5 s for 730,000 | 1.3 to 1.5 s per 100,000 |

The replay alone is twice the target. Even at the other phases' floors it would have to stay under 200,000 changes, which is a checkpoint of 550 MB every 10 s,
and checkpoints are what made replicas fall behind at this size ([scaling.md](scaling.md)). Under load, the log also grows by 20,000 changes for each
second of the restart, and the replica gains only about 55,000 a second. The target needs incremental checkpoints or parallel execution, not a faster restore.

## Changes

`GOMAXPROCS=8 go test ./internal/controller -run '^$' -bench 'Restart$' -benchtime 1x -profile nalora-10x`, two builds side by side at raised priority,
one run each, at a load average of 50 to 70:

| Change | Before | After |
|---|---|---|
| The tenants' usage is summed over ranges of each table, not one goroutine per kind | decode 1.69 s | 1.05 s |
| Views are derived from such ranges | derive 1.77 s | 0.63 s; 1.06 s in a second run |
| Both | restore 7.4 s | 5.8 s; 6.2 s in a second run |
| One update per bucket with all its dependencies, so that the store's shards add them | restore 6.2 s, 15 core-seconds | 6.4 s, 20 core-seconds. Not kept. |

The log's two verifying passes also run concurrently now; that gain was not measured. The WAL is still replayed twice.

In `holdfast bench --profile nalora-10x --agent-fraction 0.02 --controllers 3 --scenario crash-follower --duration 12s`, at 20,000 changes/s and a load average
of 120 to 320, a follower that had been down for 6 s was current 15.9 s after its start.
