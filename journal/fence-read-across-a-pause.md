# A maintenance call took its fence after a pause

**Found by** CI, in `TestResumedLeaderDoesNotUndoALaterMaintenanceCall`. On six loaded cores it failed in 3 of 158 runs.

**Symptom.** A caller without `Holdfast-Fence` cancelled a `SetQuota` on a paused leader and set another value through a follower. The leader resumed and wrote the first value.

**Cause.** A trace of each attempt showed it. The call had arrived before the pause, and its read barrier ended 1.6 s later, so its fence (123) followed the later call's entry. The stream's reset was in the socket, but the handler proposed before the connection's goroutines had read it. The limit of 1 s in [delayed-maintenance-call.md](delayed-maintenance-call.md) covered only a repetition, not the first attempt.

Two more schedules have the same result, by reading: a request that waits in the socket in front of its reset, and a repetition after a pause of less than 1 s.

| Option | Verdict |
|---|---|
| Send the header in the test | It would hide the defect from every caller that is not the Go client. |
| Refuse a call whose barrier took 1 s | It misses the other two schedules, and refuses calls that have no conflict. |
| Refuse calls without the header for a while after a stall | It misses a stall of one thread, and refuses calls that have no conflict. |
| After the barrier, wait until the connection has processed what the kernel has received | Chosen. `TCP_INFO` has the byte count, and Go's TLS and HTTP/2 read only after they have processed every complete frame. HTTP/1 needs only the socket's state. |
| After a barrier of 1 s, take the index from before it | Chosen too. A paused host or a partition keeps the reset from the kernel. The call is refused only if something has intervened. |

**What remains.** Without the header, a cancellation that has not reached the controller's host cannot stop a call that has been there for less than 1 s.

**Cost.** Two atomic operations for each read of an API connection, and one system call for each attempt of such a call.

**Tests.** `TestCancellationIsFoundBeforeTheConnectionHasReadIt` and `TestSlowReadOfAFenceDoesNotUndoALaterMaintenanceCall`. The test that found it is unchanged.
