# Scenarios missed their deadlines on an overloaded test machine

**Found by** a full CI run, and before it by fixers, who are models, on a busy machine.

**Symptom.** `cold-start`, `chaos`, `majority-loss` and `majority-partition` had late changes or slow refusals. In each, the driver itself had not run for 340 to 698 ms. The load average was 230 to 320 on 32 cores, and just after the run the host was taking a quarter of them.

**Cause.** One stage ran the scenarios beside the race detector's clusters and about 100 cluster tests that take no slot, and it allowed one loaded cluster per three cores. Nothing was left for a host that takes some.

**Fix.** The packages that check deadlines have a stage of their own, and a slot has four cores. No limit, timing, workload or seed changed.

The tests with QEMU guests took no slot at all, and had grown to over 20 guests of two CPUs each, at once. When other work ran beside that stage, 15 of them failed, with soft lockups of the guest's kernel or expired timeouts. A guest now takes a slot of three cores.

In the next run, `TestInvalidMembershipChangesAreRefused` got an unknown outcome instead of a refusal. Its process ran 32 tests at once, most with a cluster, under the race detector. It stalled for 290 ms, so the leader rightly stepped down. The socket tests now run one test per four cores in each package.

**Cost.** CI takes longer.
