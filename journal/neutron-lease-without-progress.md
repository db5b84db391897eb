# A Neutron worker kept its lease without progress

**Found by** an independent tester (a model).

**How it showed.** A server without a path to Holdfast kept both leases, so no port became `ACTIVE` and the healthy server answered 503. One request that Nova never answered stopped all events. A status worker that resumed after a pause deleted its successor's queue entries, and ports stayed `DOWN`.

**Cause.** A thread renewed the lease whatever the tasks achieved, the tasks trusted a flag in memory, and the calls to Nova and to the database had no timeout.

| Option | Why not, or why |
|---|---|
| Release the lease after failures | In an outage of Holdfast it would pass between the servers for ever, and a single server would pause its retries. Not built. |
| Stop renewing it | The takeover would come 5 s later, after the outage had been published. Not built. |
| **Write the holder's state into the lease** | Chosen. After 3 s of failures it is `stalled`, and a server that can read the fence takes it at once. An outage is published only if none has within 3 s more. `status` prints the state. |

- Each acquisition has a term ID, which every transaction checks, and new tasks. The check takes no lock, because a paused holder would keep it. A holder that is paused between the check and its write deletes only entries from before the takeover, and the successor's watch starts with every port.
- Nova's events have their own lease. With a shared one, an outage of Nova would restart the watch of all ports every few seconds.
- A failed batch of events is halved, and one half moves to the end of the queue. A status from 500 is now retried; it used to discard up to 100 events. While Nova hangs on one event, each attempt delays the others by the timeout.
- Nova's timeout is 15 s, and a statement's 30 s. A task that has not returned after 120 s ends its term.

**Cost.** An outage is published about 1 s later when calls fail at once, and up to 4 s later when they time out, both by calculation.

**Tests.** `tests/unit/test_lease.py`, `tests/unit/test_jobs.py`, and the last three tests of `tests/system/test_containment.py`.

## A server that is cut off before its commit

An independent tester (a model) cut one server off from MariaDB just before a `COMMIT`. The healthy server's workers then wrote one batch per 30 s. MariaDB scans a small table for `DELETE ... WHERE sequence IN (...)`, and so waited for the dead request's queue row. The updates of statuses now force the primary key. That hint did not stop the scan of the `DELETE`, whose list therefore drives a join, at 10 ms for 500 rows. One statement per row would have cost 500 commits per batch. The test is `test_unfinished_transaction_delays_no_deletion_of_queue_rows`.

## A worker that dies in a log call

The test that kills all workers hung once. The lock of oslo.log's handler is a pipe that forked workers share, and one worker was killed while it held it. The parent then waited in its own log call, and replaced no worker. The testbed now gives each worker its own lock. A deployment with that version of oslo.log can still hang in this way, whatever its driver.
