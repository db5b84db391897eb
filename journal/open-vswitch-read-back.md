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

## A read-back between writes

With 300,000 flows, a change waited about 2 s behind the read-back after an agent's restart or a foreign flow. The writer held its lock for the encoding of the desired table and for all 16 dumps.

The comparison now runs in a goroutine, and takes the connection for one shard at a time. Each bundle records the flows that it has written since the start. Those are right whatever the dump shows, so the repair leaves them out.

A restarted agent has no digest of the table, and may have held deltas when it was killed. Three ways to write before the read-back:

| Option | Result |
|---|---|
| Apply new deltas to whatever is installed | The table would lack the held ones, and be exact at no version. |
| Read only the shards that a batch touches | A held batch touches all 16. |
| **Replay the retained input from the switch's version** | Chosen. The later frames are the first batch. |

That needs the table to be what the state file says. The file now has a hash of the bindings, and a flag that is set during a commit, which costs a second write of it for each bundle. The count of flows must also equal the compiled one. Any doubt, a missing flow, or a table below 10,000 entries leads to the blocking read-back. A foreign modification while the agent was down is repaired after the first changes, instead of before them.

Milliseconds from the process's start, one run each on a loaded machine:

| Step | First version | Now |
|---|---|---|
| Connections to both daemons | 24 | 19 |
| Counting the flows | 87 | 1 |
| Examining the host | 38 | 35 |
| Loading the input | 41 | 35 |
| Compiling it, and the first batch | 43 | 48 |
| Session, and saving the input again | 35 | 44 |
| All | 268 | 182 |

An aggregate request visits every flow, on the thread that forwards. The tables' statistics have the same count without that. The worst change during the read-back waited 95 ms, which is one shard. A listing still holds the connection throughout, because it must show one version.

## A faster start

That still left 175 to 221 ms on a quiet machine, against a target of 200. Timers in the agent gave these steps, in milliseconds, in single runs on three cores of a loaded machine:

| Step | Before | Change | After |
|---|---|---|---|
| Start of the process | 10 | | 10 |
| Connections to both daemons | 21 | The input loads meanwhile | 20 to 30 |
| Loading the input, after that | 58 to 65 | | 55 in a run that was slower throughout |
| Reading the local ports' owners | 14 to 15 | No map lookup for each neighbor | 7 |
| Compiling, and the first batch | 53 to 58 | | 50 to 73 |
| Session | 17 | | 15 |
| Saving the input again | 43 | The file is continued, and a snapshot that answers a sketch is appended as a patch | 0.1 |

The continued file alone took the whole from 220 to 232 ms down to 170 to 185. The other two gains were within the noise of that machine. All three gave 127 to 164 ms on the quiet one.

Compiling beside the read of the owners gained nothing measurable, nor did huge pages, although page faults took a fifth of the CPU time. Neither was kept. What remains is one pass over 300,000 entries to insert them, one to verify their digest, and one to compile them.
