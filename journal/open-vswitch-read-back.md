# Reading an Open vSwitch table back without rewriting it

**Problem.** A restarted agent must find the difference between 30,000 installed flows and the desired ones. Open vSwitch does not return what it was sent: it reorders match fields, drops empty instructions and chooses its own field codes. Any false difference is a rewrite.

| Option | Result |
|---|---|
| Compare a content hash kept in the cookie | Not built. A foreign MODIFY keeps the cookie, so the instructions must be compared anyway. |
| Run `ovs-ofctl` and compare text | Not built. It costs a process per write and cannot hold a role. |
| Encode as Open vSwitch does, and hash the match fields independently of order | Chosen. Every flow shape reads back equal, and a restart at 30,000 flows causes no monitor event. |

If another release encodes a field differently, the flow is rewritten inside one bundle: redundant, but correct. The conformance suite would show it.

I first planned to sort the fields of a dumped match. That can break the deletion of a foreign flow, whose prerequisites must stay in order. The dumped bytes now go back unchanged, and only the hash ignores order.

## The dump stalls packets

The userspace datapath forwards on the thread that answers a dump. The cookie therefore carries a shard number, and a dump is 16 requests with a cookie mask. Longest gap in a 1 ms stream across an agent restart, three runs each on a loaded machine:

| Requests | Gap (ms) | Lost |
|---|---|---|
| 1 | 64, 53, 65 | 0 |
| 16 | 19, 17, 14 | 0 |

Neither lost a packet; the shorter stall is slack for larger tables and faster streams. A sharded dump is not atomic against a foreign writer, but the flow monitor reports that writer and the agent reads again. Foreign flows that share one cookie still come in one request.

## Bundles

Open vSwitch commits the valid remainder of a bundle that had an invalid flow, so a write is two round trips: stage with a barrier, then commit. One flow takes 0.28 ms. A lone flow-mod would need only one round trip, but would save at most half of that, out of a 5 ms change latency; not built.

A failure at commit (a full table) comes as two errors, and the useful one has the transaction ID of a staged message. The first version dropped it and reported only `OFPBFC_MSG_FAILED`.

## Test traps

- With `--enable-dummy=override`, a Geneve port is a plain dummy port and `ofproto/trace` shows no tunnel header. The fixture uses `--enable-dummy=system`.
- `ofproto/trace` has no connection table, so the comparison passes the original tuple in, with state `est`. Real packets cover `new` and the commit.
- Changing a bridge's `protocols` keeps its flows but closes its management connections.
