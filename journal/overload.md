# Failover cascades under overload

## Problem

The first `crash-leader` run at `nalora` never recovered. It ran on a shared machine at a load average of 30 to 95.

| Run | False moves | Fault p99 | Late changes |
|---|---|---|---|
| First | 4,331 | 52.8 s | 1,796 |
| The same at raised priority | 3,192 | 46.3 s | 467 |
| After the fixes below | 0 | 671 ms (full snapshots) | 0 |

The first guess was the busy machine. The second run disproved it as the whole story. No run made a redundant write, and the simulation had seen nothing, because virtual time has no CPU limit.

## Cause

A loop with three gains. Once every controller was more than 250 ms stale:

1. All 4,000 agents searched for a better one. Handshakes took 30% of a controller's CPU.
2. They polled their standby every 25 ms and their own socket every 10 ms. Each probe took the hub's lock, for which the apply loop waited once per log entry, so the replicas stayed stale.
3. Every controller refused Hellos as "not current". Agents without a master waited 40 s, while those that kept a stale master were served within seconds.

## Fixes

- Standby probes take no lock, and log entries are published in groups.
- A stale master's heartbeats drive the agent's decision; it polls nothing in between.
- Dials are rationed: four, then one per 2 s.
- After three failed attempts an agent's Hello is a *last resort*, which a lagging controller accepts. This is safe, since the epoch rule never depended on the refusal.

These went in together, so their separate gains are not known.

## Above capacity

At 10,000 changes/s on a host with stolen CPU time, the cluster is above capacity, and agents still moved between controllers that took turns being current. A master that is stale but *advancing* is now left only for a standby that has been current for 3 s, and causes no dials. In back-to-back runs that both fell behind, false moves went from 1,452 to 6.

## What the ration cost

`chaos` seed 6 then broke P1 by 0.7 s. After three quick faults an agent on an isolated master had no dials left, and each new one reached a controller that was still recovering. The ration now applies only while the master may be serving. With a lost majority that costs no handshakes, because the other controllers refuse the connection or do not answer. A simulation test covers the case; it failed for 3 of 20 timings before the change.

Two more delays were found by `chaos` and `site-loss` and have tests:

- A routine search that was waiting for a silent standby kept its 2 s stagger when the master fell silent too. It is now restarted.
- The hold-down time restarted at every 100 ms of staleness, so on a busy machine agents never returned. It now restarts only above 500 ms.
