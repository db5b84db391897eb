# Clusters in virtual time

**Problem.** Three of four submissions failed in CI on tests that assert a time bound or the absence of an election, on a host that stalled the processes. Most such tests are about logic, not about CPU time.

| Option | Result |
|---|---|
| `testing/synctest` | Its clock stops for good when a goroutine waits for a mutex whose holder waits for a socket, as in `crypto/tls` and HTTP/2. |
| Real loopback sockets under the runtime's `faketime` clock | Not built. Delayed acknowledgements and retransmissions would follow the real clock, while the program's timers run ten times faster. |
| Real processes that share a simulated clock | Not built. It would keep SIGSTOP and earlier releases, but needs a patched Go runtime. |
| **One process with `faketime`, on `simnet`** | Chosen. It is the mechanism of the convergence tests. |

**Design.** `virtualtime.Delegate` reruns a test in a child process. There `clustertest.Start` uses the same `cluster.Cluster` as for processes, with another launcher: it calls the command line's own code with the same arguments, as goroutines. All programs share the simulated host 127.0.0.1, so addresses and certificates are those of a real run. A program takes its network from its context. No assertion, limit or seed of a moved test changed, and `-real-time` runs it as before.

**What it cannot show,** and therefore refuses or leaves to real processes:

- SIGSTOP, slow syncs, namespaces and other binaries. The launcher fails the test.
- The disk after a crash. A killed controller loses its sockets and its output at once, and makes no handover and no final checkpoint, but it closes its log.
- CPU time, memory, and races between threads. The race detector needs cgo, with which the clock never jumps, so the run with `-race` uses real time. There the tests run one at a time: side by side on one core, one missed the client's timeout of 2 s.
- A loop that never blocks. `TestReadsContinueWhenOneOfTwoVotersIsRemoved` reads without a pause from a single voter, which takes no virtual time, and hung.

**Two differences that the first attempt had,** neither of which failed most tests:

- The runtime record compares its own timestamp with the file's change time, which is real. Every restart therefore counted as a reboot. One test of 47 noticed. The timestamp now comes from the kernel.
- `force-quorum` and the check before a quarantine asked the other members through real sockets, and found them all silent. One test noticed. `strace -e connect` over all moved tests then showed no connection to an IP address.

**A second reader,** a model, removed the read barrier, and `TestIntentService` still passed five of five times in virtual time, where a follower applies an entry at once. In real time it failed three of five. That test, three with races between callers, and one that restarts from a checkpoint after a kill returned to real processes. CI also runs the client's tests with `-real-time`.

**Gain.** A cluster starts in about 0.2 s of CPU time, and a test needs no slot. The planted defects are caught in virtual time too, except the unsynced log, which needs the filter of system calls.
