# Checks that missed a defect

A review of the first release mutated the product and found defects that the benchmark and the tests let through. Each check was strengthened and then proved against its defect. *Planted* defects run in `internal/testbed/planted`. A *mutation* was made once in a copy of the tree; benchmark runs used the profile `small`, on a machine with a load average of 50 to 100.

| Defect | Why it passed | Change | Proof |
|---|---|---|---|
| `List` skips the linearizable read | The probe used only `Get`, and the Go client avoids lagging controllers. | A probe that calls each controller directly, `List` included. | Planted `stale-list`. Mutation (no `waitForRead` in `List`): `lagging-master` gives `not_linearizable` on both registers. |
| The log is not synced | SIGKILL keeps the page cache. | A power loss cuts each file to its last synced offset. | Planted `unsynced-log`. Mutation (`pebble.NoSync`): in `power-loss` the cluster never resumes, and the run exits with 1 after its timeouts. |
| A rebooted disk is trusted | The restore kept the runtime record, and one old disk among five is outvoted anyway. | The restore reboots. `old-disk` lets that disk form a majority with two lagging voters. | Mutation (a missing record is made up from the disk): 1,731 violations, among them `lost_change`. |
| A wait returns early | Nothing waited. | Sampled waits are compared with the switch logs. | Planted `premature-wait`. Mutation (waits for the version before): one `premature_wait` of 0.4 ms in `crash-follower`. |
| The patch history is broken | Tables stay right. | A counter and a warning in the controller; a warning in the report, which fails the runner's tests. | Two mutations in `pause-follower`: a patch that omits its last chunk, and a digest that never matches. |
| The product suspends its own bound | An outage ended when the status said so. | Outages are limited by the faults. The probe must get an acknowledgement every 5 s outside them. | Planted `slow-restart`. |
| Refusals are slow under a partition | Any fault but a crash turned the check off. | Each running controller is timed directly. `majority-partition`. | Planted `slow-refusal`. |
| `fastexit` without `CLONE_VM` | The test counted descriptors. | The child must have the parent's resident memory. | Mutation. |
| `hugepage` without either `madvise` | The tests read the peak resident size. | `VmFlags` and `mincore`. | Two mutations. |
| The client's envelope decoder | No fuzz target. | `FuzzReadMessage`, against a reference parse. | It ignored the compression flag, which is fixed; reverting that fails a seed. 66,709 executions found nothing more. |

The seeds that `68fc625` cut are back at 12 and 16. `TestCommandSizeLimit` no longer retries and requires an unchanged term; it passed 10 runs unrestricted and 20 on two cores. I made no mutation for these two.

## Dropping unsynced writes

Options were a FUSE file system (needs `/dev/fuse` in CI), Pebble's crashable in-memory file system (needs a switch in the product), and the seccomp listener that already delays syncs. The listener records the descriptor's offset at each sync. The offset counts and not the size, because Pebble overwrites recycled logs. It does not model torn or reordered writes, or a missing sync of a directory. Only `power-loss` and `chaos` use it, because each sync then passes through the driver.

## Wrong guesses

- Limiting the outages alone would catch little: during an outage nothing is acknowledged, so nothing can be late. The check that bites is `unavailable`.
- My first detector of a broken history missed the digest that never matches. The search then walks on until the patch outgrows the partition or reaches its creation, which both look legitimate. It now also counts a search that passes the agent's own version.
- The planted unsynced log first ran the whole benchmark, in 81 s, most of it timeouts. It now runs on one controller without agents.
