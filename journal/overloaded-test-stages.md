# Scenarios missed their deadlines on an overloaded test machine

**Found by** a full CI run, and before it by fixers, who are models, on a busy machine.

**Symptom.** `cold-start`, `chaos`, `majority-loss` and `majority-partition` had late changes or slow refusals. In each, the driver itself had not run for 340 to 698 ms. The load average was 230 to 320 on 32 cores, and just after the run the host was taking a quarter of them.

**Cause.** One stage ran the scenarios beside the race detector's clusters and about 100 cluster tests that take no slot, and it allowed one loaded cluster per three cores. Nothing was left for a host that takes some.

**Fix.** The packages that check deadlines have a stage of their own, and a slot has four cores. No limit, timing, workload or seed changed.

The tests with QEMU guests took no slot at all, and had grown to over 20 guests of two CPUs each, at once. When other work ran beside that stage, 15 of them failed, with soft lockups of the guest's kernel or expired timeouts. A guest now takes a slot of three cores.

In the next run, `TestInvalidMembershipChangesAreRefused` got an unknown outcome instead of a refusal. Its process ran 32 tests at once, most with a cluster, under the race detector. It stalled for 290 ms, so the leader rightly stepped down. The socket tests now run one test per four cores in each package.

That was not enough. In two later runs on a slow host, `majority-partition`, `TestReplayWithEveryAction` and `TestLargeTransactionsWithAFaultBetweenUploadAndCommit` failed. In the first two, the driver had not run for 2.9 and 6.7 s; the output of the third was not kept. Six runs shared one test process, which sent their load, relayed their links and ran their checkers. In samples of an earlier run, the host took 3% of the CPU time on average while the tests used 10 to 20% of the cores, and 26% while they used 30 to 40%. Now:

- Each scenario's driver is a process of its own.
- A slot has ten cores, and each package runs two tests of deadlines at most.
- The socket stages run in turn, and the static checks end before the tests start.

Exempting the driver's stalls from the deadlines, and repeating a run after a stall, were both rejected: either could hide a real delay.

The tests were then run on six cores beside processes of high priority that took half of each, in bursts of up to 250 ms. Three tests failed although the product had kept its promises, and were replaced:

| Test | Cause | Replacement |
|---|---|---|
| `TestLargeTransactionsWithAFaultBetweenUploadAndCommit` | The report joins faults that start together, so five counted as four. By reading, a fault that missed the last upload also had no other to wait for. | It counts targets, and five more large transactions follow. |
| `TestSeparateRoles` | The killed voter had lost its agents in an earlier stall. | It kills the voter with the most agents. |
| `TestEachDefectIsCaught/stale-list` | No probe listed within the 1.5 s without a majority. | The defect runs in `majority-loss`, where it caused 20 to 25 violations of the expected kind. |

With two or three clusters on those six cores, `majority-partition` also refused two writes after 1.15 s, and the audit's short schedule found no current leader for 30 s. Both tests are unchanged, so a host that leaves so little still fails them.

**Cost.** CI takes longer.
