# Client routing, retries and hedging

## Problem

The client is on the measured path. A killed leader closes its connections, but a paused or isolated one says nothing, and a call on it waits for a timeout. A second attempt elsewhere fixes that, and doubles the load exactly when the cluster is slow because it is overloaded.

## Design

- Calls go to the leader, so a follower's fault delays no call. Probes and the `Holdfast-Leader` header name it.
- Requests use `http.ClientConn` directly. `http.Transport` dials and retries by itself, which hides whether a request was sent; "refused" needs that fact.
- An endpoint is silent when it has completed no call for four times the mean latency (25 to 200 ms). Only then are its calls hedged; on an endpoint that is merely slow, after 1 s.
- There is evidence for a hedge if another endpoint served a whole call during that silence. Such hedges first spent credit: one per ten calls, 512 at the start, at most 4,096. Other hedges shared 100 per second. The last section has the current budget.
- With evidence, or after 150 ms of silence, the endpoint receives no new calls until a probe succeeds.

## Hedging under overload

In the first design, hedges with evidence were free, the delay was at most 50 ms, and any silence of that length sent all new calls through the followers. At 14,000 changes/s the p99 was 1.3 s with hedging and 159 ms without. Followers relay to the same leader, so under overload both reactions only add work.

The runs are `bench --profile small --agent-fraction 0.02 --rate 20000 --duration 8s`, 160,000 changes from ten clients, with every process on six cores that other work also used (load average 30 to 85). That is at or above capacity. Runs with and without hedging alternated.

| Version | Hedges | Acknowledgement p99 (ms) | The same with `--disable-hedging` |
|---|---|---|---|
| First design, unary calls | 51,910 | 23,615 | Not run |
| Streams; credit; delay up to 200 ms | 2,989; 1,152; 7,172; 1,324; 6,321; 5,419 | 1,695; 867; 2,296; 239; 2,193; 2,812 | 558; 233; 500; 43; 1,259; 276 |
| And new calls stay for 150 ms | 36; 1,611; 1,227; 6,663 | 274; 458; 425; 3,168 | 500; 43; 1,259; 276 |
| And no hedge of a slow endpoint (current) | 1,099; 1,905; 2,696 | 779; 3,337; 2,945 | 1,176; 2,841; 249 |

I expected the budget to be enough. It was not: with under 5% of hedges, the second row is still worse in all six pairs, which pointed to the diverted new calls. The last two rows are better than no hedging in three pairs of seven. The noise is larger than any remaining difference, so these runs show that the current rule hedges under 2% of the calls, not that it costs nothing. One more run of the second row's version, without a partner, had 17,521 hedges and a p99 of 7,290 ms.

Faults did not get slower. `small` at 2,000 changes/s on the same cores, fault-window p99 in ms, one value per fault:

| Scenario | First design (`fd3fc96`) | Second row above | Current |
|---|---|---|---|
| `crash-leader` | 20, 18, 17 | 11, 16, 18 | Not run; a reset is retried, not hedged |
| `pause-leader` | 252, 254, 258 | 222, 220, 218 | 222, 229, 224 |
| `isolate-master` | 306, 296 | Not run | 292, 301 |

## Measurements of the first design

Five controllers and one client on 12 cores of a shared 32-core machine, no agents. An open loop of one-operation transactions; the figure is the p99 from scheduled send to acknowledgement in the 5 s after the fault, one value per run. It excludes delivery to switches, which `holdfast bench` includes.

| Fault on the leader | Calls/s | p99 (ms) | Hedges per run |
|---|---|---|---|
| None | 2,000 | 5.2 | 0 |
| SIGKILL | 2,000 | 3.7, 4.3, 3.9 | 0 |
| SIGTERM | 2,000 | 5.4 | 0 |
| SIGSTOP | 2,000 | 199, 184, 186 | 169 to 200 |
| Cut off from its peers (machine busy) | 2,000 | 239, 221, 209 | 281 to 378 |
| SIGSTOP, `DisableHedging` (machine busy) | 2,000 | 2,011, 2,016 | 0 |
| SIGKILL; SIGSTOP | 10,000 | 7.7; 237 | 0; 1,371 |
| SIGKILL | 20,000 | 105 | 180 |
| SIGSTOP | 20,000 | 448, 369, 415, 365 | 2,174 to 3,828 |

With the machine's load average near 100, the same runs at 2,000 calls/s gave 112, 273 and 16 ms for SIGKILL and 258, 221 and 646 ms for SIGSTOP. At 20,000 calls/s the p99 without any fault was already 83 to 161 ms on these 12 cores.

## What failed

1. **Silence as evidence.** The first rule made a hedge free when this endpoint had completed nothing for 25 ms and another had. Starved controllers answer in batches, so that was true most of the time: 12,000 calls sent 18,605 hedges. `TestHedgesStayWithinBudgetWhileControllersAnswerInBatches` reproduces it (3,238 hedges for 2,000 calls). Requiring a whole call elsewhere scales the threshold with the current latency. It is not a hard bound: saturated runs of 120,000 calls still sent up to 30,000 hedges.
2. **`rate.Limiter.Allow` from many goroutines** gave 188 tokens where 175 were due, because it reads the clock before it locks. A mutex around it fixed that.
3. **At most three pending attempts.** With three of seven controllers paused, a call could have all three on them and waited 2.8 s for the ping timeout. The limit is gone.
4. **One connection per controller.** I assumed that HTTP/2 multiplexing would do. `net/http` serializes each connection's frames, and one connection saturated with most cores idle. Eight connections fixed that, until [one stream](api-batching.md) replaced them. Alternating runs:

| Connections | `BenchmarkApply`, 12 cores (µs per call) | p99 at 20,000 calls/s, no fault |
|---|---|---|
| 1 | 72, 76, 74 | 21 s (machine busy), 2.3 s, 4.0 s |
| 4 | 47, 45, 41 | not run |
| 8 | 43, 42, 40 | 83, 83, 161 ms |

On one core, a call costs 119 µs for the client and an empty server together; write system calls are 17% of that and stack growth 11%.

## Following verdicts

A client alone cannot tell a degraded controller from an overloaded cluster, which is why its hedges need budgets. Reads were not hedged at all, so `apply --wait` stayed for 10 s on an endpoint with a stalled disk. The controllers can tell, and now say so on a `WatchRouting` stream. I did not put this into `ApplyStream`, which readers and commands never open, or into a long poll of `GetLocalStatus`, whose 512 calls would be used up by as many clients.

- A verdict ends the attempts on the suspect as a closed connection would. Hedging them instead needs a budget, and leaves a call that every other endpoint has refused waiting on the stuck attempt, with no next round.
- A paused controller's last message can name a suspect that has since recovered. A failing controller's verdicts on others are therefore ignored.
- A wait may take minutes, so its own duration is no evidence. A read that has taken 25 ms triggers a probe, and only a late or lagging probe causes a hedge, within the speculative budget.
- A controller's call to a suspected master ends when one of its hypervisors has moved. A plain timeout would never confirm a switch whose degraded master is the only one that it reaches.

`go test -v -run TestCallsDoNotWaitForAStuckController ./internal/controller` logs the slowest call of each kind, with three controllers and nine agents. One run each, in ms, at a load average above 100, at which the detector probably used its longest timeout of 220 ms. The figures in parentheses are with the controllers and the command of `263e271`, and the Go client of this change.

| Fault | Write | Read | Status | `apply --wait` |
|---|---|---|---|---|
| Paused leader | 235 (222) | 231 (219) | 224 (581) | 297 (1,025) |
| Paused follower | 36 (14) | 36 (7) | 232 (502) | 280 (806) |
| Stalled disk of the leader | 24 (30) | 13 (79) | 68 (10) | 404 (timeout at 2,500) |
| Isolated leader | 213 (223) | 210 (231) | 56 (12) | 291 (375) |
| Starved leader | 220 (198) | 227 (200) | 254 (197) | 498 (498) |
| 80 ms on the leader's link | 172 (164) | 191 (240) | 205 (165) | 533 (726) |
| 10% loss on it | 51 (35) | 88 (239) | 84 (212) | 120 (543) |

`bench --underlay --profile small --rate 2000`, one fault each, at a high priority: `pause-leader` has a fault-window p99 of 20 ms and a worst change of 76 ms, with 56 hedges and 66 retries. `slow-link-leader` has 34 and 86 ms, and 12 ms from its second second. These include the detector's and the agents' parts.

## One engine and one budget

`Apply` and the stubs each had a retry loop, with their own attempts, and hedges had a rate limit and a credit. Both now run `call.run`.
They differ in how an attempt is sent and in the evidence for a hedge: silence for a write, a late probe for a read. One token bucket
replaces the two budgets, and a speculative hedge may take only its first 50 tokens. The credit per call is gone, which lowers the bound at high rates.

A connection had the probe's 2 s, so a command failed on a machine that needed longer for a handshake. It now has 10 s. That delays
only the error when no controller answers at all, because the endpoints connect at once and the first healthy one starts the call.
