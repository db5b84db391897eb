# The largest command caused an election in its test

**Found by** a full CI run. `TestCommandSizeLimit` sends 32 MiB through three nodes in one process, and requires that no election occurs.

**Symptom.** The leader's loop stalled for 234 ms. Just afterwards, on an idle machine, the test failed in 9 of 17 runs, and in 2 of 4 at `7c16761`. It had passed in every earlier CI run.

**Cause.** About half of the profile was `memmove` into new heap, and a quarter was the collector's wait for those copies, which cannot be preempted. The machine is a virtual one that returns free pages to its host, so the cost of a first write to a page presumably varies with that host. A separate measurement of such writes did not show the delay.

**Fix.** The test writes to 1.5 GiB of heap, and frees it, before it starts the cluster. It then passed 37 of 37 runs without a stall, three of them on 2 cores. Its command, timeouts and assertions are unchanged.

**Limit.** The product is unchanged. On such a machine, a command near the size limit can still cause an election, as any stall of the leader does. The Raft loop copies the command into its entry. No fix was built: a copy in another goroutine cannot be preempted either, and the collector's wait for it stalls the whole process.

`TestLargestCommandCausesNoElectionWithSlowFirstWritesToMemory` is expected to fail. In virtual time, it stalls the leader by 7 ns for each byte that its Raft loop allocates, which reproduces the 234 ms. A command of 1 MiB causes no election there.

**Later.** From feature version 2, a transaction above 4 MiB is always uploaded in slices, also into an idle cluster and for a retry, so the Raft loop copies at most an eighth as much. Such a transaction takes about twice as long. The expected failure still describes feature version 1, which has no uploads.
