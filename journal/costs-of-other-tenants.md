# A change was charged for what other tenants had

**Found by** independent testers (models).

**Symptom.** One large user of a shared group made every other user's new port exceed `transaction_work`. A floating IP with 300 holders could not be deleted. Valid exports with such a floating IP, or with wide address pairs, could not be imported.

**Cause.** No usage bounded the view changes of a tenant that shares, so each of its transactions was measured exactly, which reads every port of every group that names the shared one. A holder was charged like a put, and each assigned address once for every pair that contains it.

**Fix,** from feature version 6:

- Before it measures, a transaction finds the partitions that it reaches, and bounds its view changes by the usage of their tenants. That reads rules and routers, but no port. A replicated sum over all sharing tenants was rejected: each user of a shared group would have raised it for all.
- A holder costs its entries, which its tenant's quota keeps within the budget, and a single delete has no limit on its work.
- A prefix is checked once in a transaction, and costs what it reads. So do the routed CIDRs and the routing domain of a router with many changed networks, and DNS servers.

**Limit.** A transaction whose bound exceeds `transaction_view_changes` is still measured, and then pays for the other users of a shared group. That takes about 40,000 changed entries at 4,000 hypervisors, and splitting it now helps.

**Tests.** `TestUsersOfASharedGroupAreNotChargedForEachOther`, the requests with `needsVersion6` in `TestReadsAndAllocationsStayInProportionToTheChargedWork`, and `TestViewChangesCoverTheDifferenceOfAllViews`, which compares the new bound with the real views.
