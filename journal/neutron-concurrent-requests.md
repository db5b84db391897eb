# Concurrent Neutron requests left a removed group in force

**Found by** an independent tester (a model).

A request queues the dependents of a row that it sees in its snapshot. One that another request commits later is missed, although the worker may already have written it. Holdfast then rejects the first request's write until the hourly comparison.

| How it showed | Cause | Fix |
|---|---|---|
| A port's `fixed_ips` and groups changed during the association of a floating IP, and the port kept both in Holdfast | The update took the association's lock only if it saw a floating IP | Each transaction that removes a fixed IP from a remaining port takes that lock, so Neutron repeats the later request. |
| A group was deleted during its first use by a port or a rule, and stayed in Holdfast | The foreign keys cascade to rows that the snapshot lacks | A locking read before the flush finds the group's ports and rules. After the flush they are gone. |

**Cost.** Two statements for each change of `fixed_ips`, and three for each deletion of a group.

**Tests.** `tests/system/test_concurrent_requests.py`.
