# Request deduplication without a trusted clock

## Problem

Outcomes are kept for 3 minutes, and an attempt with an older `issued_at` is rejected. That is safe only while the leader's clock is right. The options below were rejected on counterexamples; only the last was built.

| Option | Counterexample |
|---|---|
| Evict and reject by the leader's stamp | The clock jumps forward a year, which evicts everything, and returns. A delayed duplicate is applied again. |
| Use the maximum stamp so far | After the same jump, every request is too old for a year. |
| Reject at or below the greatest evicted `issued_at` | Safe. But if the leader and one client run a year ahead for over 3 minutes, that bound rejects everyone for a year. |
| Reject within the *ranges* of evicted `issued_at` | Chosen. |

## Design

- **Safety needs no clock.** An executed request's record is evicted only together with adding its `issued_at` to at most 32 ranges. Steady traffic makes one range; a jump starts another; when there are too many, the closest two merge.
- **Age is elapsed log time**, the sum of forward steps with each limited to 5 s. A jump ages records by 5 s, so requests without `issued_at` survive it too.
- **A record stays until its `issued_at` is too old by the present clock.** Otherwise a client that runs 10 minutes ahead would create a range that other clients run into later.
- **Rejections by time are recorded**, so that a hedged copy cannot be applied after the client was told that it failed. Those for a time far ahead are dropped after 15 minutes without a range, which bounds their memory. This is the one case in which a rejected request can be applied later, once; it needs a client clock over 12 minutes ahead and a copy delayed for over 15.
- **A range is dropped 24 hours after its last eviction.** Otherwise a period in which all clocks ran a year ahead would reject writes a year later.

While only the leader's clock is wrong, requests with `issued_at` are rejected. Accepting them by a second, slewed clock was considered. After a real outage that clock would accept requests as old as the outage, so it was not built.

The payload hash covers the parsed values, not protobuf bytes, whose order can differ between releases of the generator.

## Storage

The records are one more `pagetree` table, so snapshots and checkpoints need no extra code. Its key is the elapsed log time at which a record should expire, plus a sequence number. Each log entry examines up to 16 records that are due, and evicts them or, if a clock has moved, adds them again with a later key. A hash index from 128 bits of the SHA-256 of `request_id` to the key is outside the snapshots, and is rebuilt after a restore or a fork. At 20,000 requests/s the table held 3,635,000 records, 1% above what 3 minutes require.

The first version was keyed by the hash and had no expiry order: each log entry moved a cursor past 8 live records. It held 3,836,000 records, and every request wrote to a random page ([log-execution.md](log-execution.md)).

## Evidence

`deduplication_test.go` runs 36 combinations of jump size, direction, duration and affected clock, each with a checkpoint round trip, and ten seeded histories of 15,000 requests with random jumps and random replays.
