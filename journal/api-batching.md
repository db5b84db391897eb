# Batching Apply calls

## Problem

One unary `Apply` cost about 350 µs of CPU in client and server, five sixths of the server's share in HTTP/2, Connect and goroutines ([api-outcomes.md](api-outcomes.md)). That is 7 cores at 20,000 changes/s. One change must remain one call, with its own outcome. The goal was 50 µs.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A unary batch RPC | It answers when its slowest call does, and still pays for headers and a handler goroutine per batch, which at 2,000 changes/s has about two calls. |
| A private framing on its own TLS connection | The cheapest per message, but gRPC clients and HTTP/2 proxies could not use it. |
| A bidirectional Connect stream, several calls or results per message | Public, and each result travels when it is ready. |

## Design

- **Client.** A call is sent at once if no result is outstanding, so a sequential caller waits for nothing. Otherwise there is one message per quarter of the mean latency, at most 5 ms: the slower the cluster, the larger the messages. Large requests and dry runs stay unary, on another connection, so they delay no small call. So do the first eight calls, which spares a command-line client the streams.
- **The client writes Connect's envelopes itself,** as the body of the HTTP request, which needs neither a pipe nor a goroutine of its own.
- **A stream's status is never a call's outcome.** Whatever ends a stream, the calls that were sent are unknown. Those still queued continue as unary calls.
- **Server.** `Apply` and `ApplyStream` share admission, validation, the audit record and the rule for refusals. A message's calls enter the Raft loop as one input. One goroutine per controller, the committer, finishes all of them. That work belongs neither on the state machine's goroutine, which limits the write rate, nor on the stream's sender, where a client that does not read could hold back its own audit records.
- **Long-lived connections.** TLS checks a certificate once, so the server now closes a connection when its certificate expires. That gap existed for unary calls too.

## Measurements

`bench --agent-fraction 0.02 --scenario steady`, 6 or 8 s, on a shared 32-core machine with a load average of 25 to 95. CPU is in cores.

### The stream

`small` on six cores, one run each, at `fd3fc96` and with the stream. The committer and the new check for unknown fields are part of this change, and were not measured alone.

| Offered changes/s | Version | Achieved | Acknowledgement p50, p99 (ms) | Driver | Leader |
|---|---|---|---|---|---|
| 2,000 | Unary | 1,999 | 5.5, 18.8 | 0.68 | 1.53 |
| 2,000 | Stream | 1,999 | 4.4, 10.1 | 0.42 | 1.11 |
| 20,000 | Unary | 5,381 | 9,673, 23,615 | 1.53 | 0.66 |
| 20,000 | Stream | 12,633 | 650, 7,290 | 0.98 | 1.05 |

With all agents, `small` at 2,000 changes/s and three leader faults, two more pairs gave the driver 0.50 and 0.58 before, and 0.30 and 0.31 after.

`nalora` on all cores at 20,000 changes/s, with every change on this page, one profiled run each:

| `--clients` | Acknowledgement p50, p99 (ms) | Whole driver | Leader | The leader's API code, without the scheduler |
|---|---|---|---|---|
| 10 (the default) | 6.8, 15.9 | 1.60 (80 µs per change) | 2.71 | 42 µs per change |
| 1 | 6.3, 14.2 | 0.97 (48 µs) | 2.00 | 20 µs |

So a change costs 68 µs with one client and 122 µs with ten, the load generator included. The goal is missed: what remains is mostly per message and per goroutine wake-up. The benchmark keeps one client per 2,000 changes/s, although one would now do, because fewer clients would improve the figures without improving the product.

The rest of the leader's time per change, with one client: state machine 23 µs, scheduler 13, writes to peers 11, Raft loop 7, Pebble and its sync 6. Within the API code, the audit record takes 2.5 µs. The check for unknown fields scans the encoded request instead of using reflection, and takes 0.9 µs instead of 7.

### Raft batches

| Change | Result | Kept |
|---|---|---|
| One eager batch instead of two; 2 or 4 ms instead of 1 | `small`, 2,000/s, three runs each: the leader used 0.99 to 1.10 in all. A commit ends before the next call arrives, so the limit never applied. | 2 ms |
| Wait 2 ms after any batch of two or more entries | `small`, 2,000/s: leader 1.03, 1.02, 1.04 to 0.75, 0.89, 0.92, but p50 3.0 to 4.9 ms. `nalora` with all agents: no gain (1.78, 1.92 to 1.88, 2.00). `nalora`, 20,000/s, one run: leader 3.01 to 2.52, mean of all controllers 1.99 to 1.68, p50 6.5 to 9.6 ms. | Only after a batch of 16 or more, which was not measured alone |
| Appends to non-voters every 5.6 ms instead of 2, with 40 of them | `small`, 2,000/s: acknowledgement p99 73, 82 to 33, 24 ms. The leader's CPU did not fall (1.34, 1.46 to 1.46, 1.52). | At most 4 ms, because a test bounds a non-voter's lag at 5 ms; not measured again |

### The load driver

Growing a new goroutine's stack for each change was 7% of the driver's profile, so it reuses idle goroutines. The gain was within the noise of single runs.

### Import

`import --wait` of the `nalora` intent, from JSON Lines into `dev --hypervisors 4000`, took 9.4 and 9.5 s. Its transactions are too large for the stream, and the command did not change, so the gain over 11.3 s is not due to this work. The fleet used about 100 core-seconds of that, and each controller 12.

## No interval unless the stream is busy

At 2,000 changes/s a result is nearly always outstanding, so nearly every call waited for the interval: 1.4 ms at the median and 3.1 at the 99th percentile, of a limit of 0.7 for the whole change. With two syncs per commit, sending at once made the p99 worse (32 ms against 23 to 28), so it came together with the log's single sync.

A stream now uses the interval only above 4,000 calls/s, beyond a burst of 100, or with 256 results outstanding. The latency is no sign of load, because a distant or slow log has a long one when it is idle. The price is one message per call below that rate.
