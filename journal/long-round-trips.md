# Distant controllers never became ready

**Found by** an independent tester, a model. An earlier [independent check](independent-check.md) had found the election's part by reading.

**Symptom.** With 55 ms between voters the followers refused every write as `not_ready`, and with 105 ms the leader did too, although it committed entries. `status` said "No quorum". In the replica simulation, 200 ms elected no leader.

**Causes.** Three limits were constants that assumed one site.

- A replica was current at a staleness of 100 ms, and served agents up to 250 ms. A follower's staleness peaks at three round trips plus a tick.
- A candidate began a new term after about 150 ms, before its votes could arrive.
- Raft's first quorum check came 250 ms after the election.

**Fix.** The detector's probes give the distance: the least round trip of the last 10 to 20 s, to the leader or the nearest majority. Its part above 10 ms, up to 500 ms, is added to those limits, so nothing changes within a site. One distant voter does not slow a near majority. A delay that is too new to count, such as a queue, is covered by a backoff that doubles with each failed term after the third. Failed pre-votes raise no term, so the end of a partition is as prompt as before.

The duration of the read rounds themselves was the other candidate for the measure. It is unknown before the first leader, and includes a slow leader's delay, which must count as lag. The detector's baseline adapts in an hour, which is too slow after a route changes.

| Round trip | Outage after the leader's crash, five seeds, virtual time |
|---|---|
| 30 ms | 129 to 220 ms |
| 105 ms | 479 to 655 ms |
| 200 ms | 0.9 to 1.2 s |
| 400 ms | 1.9 to 2.1 s |
| From 0.2 to 200 ms at the crash, ten seeds | 2.2 to 2.9 s; none within a minute before |

**Cost.** A distant master that is cut off is left later, by four round trips. An election takes about five round trips, so the bound of 1 s holds up to about 150 ms.

**Tests.** `TestDistanceCostsOnlyTime`, `TestElectionOutlastsASuddenDelay` and `TestLongerPathBecomesDistance` in virtual time, and `TestDistantControllersServeClientsAndAgents` on processes.
