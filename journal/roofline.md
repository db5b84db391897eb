# Roofline

Written from the design and from single measurements on a 32-core AMD EPYC virtual machine. The first estimates came from prototypes (16 µs to send a message, 19 µs to receive one). "Measured" is from profiles at `nalora`, 2,000 changes/s, with the machine about 70% busy; under that load a cache miss costs about 300 ns, several times its idle price.

## Per change

| Resource | Floor | Measured |
|---|---|---|
| Switches per change | 183 | 183 |
| Flow writes per change | About 450 from fan-out, plus whole routing domains that enter or leave a hypervisor | 820 |
| Messages per second, all controllers | 100,000 heartbeats when idle; 366,000 with one message per switch update | About 300,000 |
| Sender CPU per message | One `write`, which on loopback includes the receiver's TCP input | 13 µs, 75% of it in the kernel |
| Receiver CPU per message | Two `read` calls, one ACK, one goroutine wake-up | About 30 µs: 12 reading, 6 scheduling, 8 applying |
| Bytes per switch update | 3 entries of 16 B | About 130 B with frames, before TLS |
| Cache misses per entry | 3: partition, entry, flow | About 0.85 µs per flow write at 10,000 changes/s |
| Apply, on every controller | About 10 tree lookups | 25 µs in the intent, 25 µs in the view |
| API call, client and server | HTTP/2 framing and 2 writes a side | About 350 µs |
| Commit | One fsync and one round trip | 2 to 4 ms to the acknowledgement |

Messages are the budget at 2,000 changes/s: 300,000 of them at 43 µs are 13 of the 20 cores in use.

At 20,000 changes/s coalescing holds messages near the heartbeat floor (4 cores), and the terms that are linear in the rate take over: 16 million flow writes per second (14 cores), API calls (7), apply on five replicas (5), Raft and garbage collection (4). That is 34 cores, so one 32-core machine that also hosts all 4,000 agents cannot reach that rate with these constants. On real hypervisors the first term vanishes: each has its own cores and warm caches.

Those constants then fell: an API call to 122 µs ([api-batching.md](api-batching.md)), applying to about half ([log-execution.md](log-execution.md), [view-store.md](view-store.md)) and a flow write by 40% ([fan-out.md](fan-out.md)). At 20,000 changes/s the five controllers now use 9 cores and the fleets about 12. The machine takes 25,000 and saturates below 30,000.

## Per snapshot entry

| | Floor | Consequence |
|---|---|---|
| Bytes | 16 | 800 full views are 390 MB: 0.31 s at 10 Gbit/s |
| Controller CPU | One copy and AES-GCM, about 15 ns | 0.4 core-seconds per storm |
| Agent CPU | One cold lookup, about 40 ns | 1 core-second per storm |
| Cold start, per entry | Decrypt, hash, insert, compile, insert: about 200 ns, plus first touch of 75 B | 126 million entries: 25 core-seconds, plus page faults |

## Time line of a failover

| Step | Crash | Silent failure |
|---|---|---|
| Detect | The kernel closes 1,600 sockets at 16 µs each: 5 to 30 ms | 250 ms (heartbeat 50, tolerated stall 150, margin 50) |
| Elect, if it led | 6 to 14 ms after the peers notice | At 222 ms, so hidden by the agents' timeout |
| Connect | 0 with a standby; otherwise 800 handshakes of 2.5 ms CPU | The same |
| Acquire | One commit for each survivor's batch: 3 ms | The same |
| Snapshot | 200 subscriptions per survivor, serialized, at 100 to 300 µs | The same |
| Sweep | Tens of µs per agent | The same |
| Client retry | At once on the reset | A hedge; it then waits for the election |
| **Floor for the worst change** | **About 60 ms** | **About 300 ms** |

Subscriptions have since moved ahead of the commit ([view-store.md](view-store.md)), which lowers the floor of a crash to about 40 ms. The worst change now takes 65 ms after a crash and 309 after a pause.

The p99 of a 5 s window is lower than the worst change: it leaves out 100 changes, which is 50 ms of arrivals if the leader failed and about 100 ms otherwise.
