# Outcomes and cost of Apply

## When a refusal is allowed

`Refused` promises that the attempt never takes effect. The controller proposes again by itself when the leader is lost, so one API attempt can be several proposals, and the first may still commit after the second is refused. Only the refusal of the *first* proposal is therefore reported as `Refused`; a later one is plain `unavailable`. The repeated proposal is safe because the controller fills in a missing `request_id`.

An `issued_at` that is too old is `out_of_range`, not `failed_precondition`: the record that would say whether an earlier attempt was applied is gone, so it must not look like a definite failure.

A restarted controller refuses everything but status calls until it has been current once. Otherwise it would admit a revoked certificate while it replays the log up to the revocation.

## Overload

Admission happens before the body is read, and never waits: a queue would turn overload into timeouts, whose outcome is unknown, and those cause retries. The limit of 8,192 calls is what arrives during a 400 ms election at 20,000 calls/s. A second limit on bytes bounds memory. Compression is off so that it cannot evade that limit. Status and maintenance calls bypass both, because an operator needs them most during overload.

## Unknown fields

Connect's JSON codec discards unknown fields, so `"cidr"` for `"cidrs"` would be ignored silently; the controller has its own codec. In binary requests an unknown field is worse: it would be copied into the log, where a later release would obey it and an earlier one would not. Apply rejects it.

## Where the CPU goes

One profile of the leader at 4,000 calls/s (three controllers, three agents, `small` intent, a machine with a load average of 100), per call:

| Part | µs |
|---|---|
| HTTP/2 connection goroutines (read, serve, write) | 76 |
| Handler goroutine: Connect, `net/http` and stack growth | 65 |
| Handler goroutine: `Apply` itself | 30 |
| of which the audit record | 8 |
| of which the check for unknown fields, by reflection | 7 |
| State machine and views | 47 |
| Whole process | 369 |

The transport costs five times as much as the handler. That led to [ApplyStream](api-batching.md).

## Logging that cannot block

A write to a full pipe blocks, and the Raft loop logs too. Both logs go through `logbuffer.Writer`, which drops and counts lines above 8 MiB. The alternative, refusing writes when the audit sink is slow, would let a log collector stop the control plane.
