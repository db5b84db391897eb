# Client routing, retries and hedging

## Problem

The client is on the measured path. A killed leader closes its connections, but a paused or isolated one says nothing, and a call on it waits for a timeout. A second attempt elsewhere fixes that, and doubles the load exactly when the cluster is slow because it is overloaded.

## Design

- Calls go to the leader, so a follower's fault delays no call. Probes and the `Holdfast-Leader` header name it.
- Requests use `http.ClientConn` directly. `http.Transport` dials and retries by itself, which hides whether a request was sent; "refused" needs that fact.
- After 25 to 50 ms without a completion, an endpoint stops receiving new calls until a probe succeeds.
- A hedge is free if another endpoint served a whole call while this call's endpoints completed nothing. Other hedges share a budget of 100 per second.

## Measurements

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
4. **One connection per controller.** I assumed that HTTP/2 multiplexing would do. `net/http` serializes each connection's frames, and one connection saturated with most cores idle. Alternating runs:

| Connections | `BenchmarkApply`, 12 cores (µs per call) | p99 at 20,000 calls/s, no fault |
|---|---|---|
| 1 | 72, 76, 74 | 21 s (machine busy), 2.3 s, 4.0 s |
| 4 | 47, 45, 41 | not run |
| 8 | 43, 42, 40 | 83, 83, 161 ms |

On one core, a call costs 119 µs for the client and an empty server together; write system calls are 17% of that and stack growth 11%.
