# Verdicts on the documented limits of the controller and its API

| Limit or contradiction | Verdict | Evidence |
|---|---|---|
| A raise leaves large tenants a quota of 1,000,000 entries, which can break the 5 s bound | fixed | For a raise from 1 or 2 to 4: [preserved-quotas.md](preserved-quotas.md). |
| A tenant above 320,000 entries, or with a higher quota from the raise to 3, can break that bound | inherent | A switch writes about 80,000 flows a second, in order. Such a quota cannot be told from one that an administrator has set: [preserved-quotas.md](preserved-quotas.md). |
| Other tenants wait up to 3.7 s beside a wide transaction, and all wait without a valid speculation | no broken promise | That is within 5 s, and the bound starts at a change's acknowledgement. The budgets limit one transaction's execution and writes: [transaction-budgets.md](transaction-budgets.md). Not measured again. |
| A held agent gets no changes | inherent | P3 and P4 forbid it to write from another incarnation's log until an operator adopts it. `status` names it, and waits fail. |
| An outdated agent gets no changes | inherent | It cannot compile the views, so P4 applies. The raise is refused while one is connected or unchecked. |
| A revoked agent gets no changes, and one with an expired certificate cannot fail over | no broken promise | Neither can authenticate, so it does not reach a majority. The expiry is announced 30 days ahead. |
| Of two agents with one identity, one gets no changes | inherent | P3 allows one epoch per hypervisor. `TestDuplicateIdentityIsNamedInsteadOfSucceeding`. |
| A recreated resource or a returning port has its flows rewritten | no broken promise | P2 covers flows whose desired value is unchanged. These have other numbers, with or without a failover. |
| A restore drops the recorded outcomes and later revocations | inherent | It returns to the backup's state. A request that was applied after the backup has no effect in that state. |
| Without `issued_at`, a request is protected for only 3 minutes | inherent | Nothing else dates it, and memory is bounded. Those minutes are now kept under skew: [skew-shortens-retention.md](skew-shortens-retention.md). |
| Clock faults can reject requests with `issued_at` for 24 hours | no broken promise | The answer is `out_of_range`, and nothing is applied twice: [request-deduplication.md](request-deduplication.md). |
| A delayed copy of a rejected request can be applied | fixed | [rejected-request-applied-later.md](rejected-request-applied-later.md) and [rejection-across-an-upgrade.md](rejection-across-an-upgrade.md). |
| Below feature version 4, a change of the leader's clock rejects a write in progress | open | `TestRequestInFlightDependsOnNoClockBelowFeatureVersion4`; [follower-clock.md](follower-clock.md). |
| A wait omits a hypervisor that lost a resource before the controller's records | fixed | [repeated-wait.md](repeated-wait.md) and [recreated-resource-wait.md](recreated-resource-wait.md). |
| The same, after a restore that an earlier release has run | fixed | [restore-forgets-agents.md](restore-forgets-agents.md). |
| A wait fails for an unrelated hypervisor that has missed the upgrade or a restore | open | No record tells it from one that is concerned: [recreated-resource-wait.md](recreated-resource-wait.md). |
| A port's status can be 5 to 10 s old, and skips short states | inherent | Silence can be told from a failover only by a timeout, and a failover must change no status. `active` is tied to the port's version. |
| A port's status ignores its `migration_target` | no broken promise | It describes the port's own switch. `apply --wait` covers the target. |
| Audit records are lost at a power cut, or behind a blocked sink, although every acknowledged write is to have one | fixed | [lost-audit-records.md](lost-audit-records.md). |
| A power cut loses the last audit records of a controller whose disks stall, or are slower than its peers' | open | Its answers would have to wait for those disks, which must delay no client. A kill loses none: [lost-audit-records.md](lost-audit-records.md). |
| A slow disk without a verdict delays maintenance calls, and writes across sites | fixed | [slow-audit-disk.md](slow-audit-disk.md). |
| A rotation, a full disk or a partial replacement leaves a call without an audit record | fixed | [logrotate-loses-audit-records.md](logrotate-loses-audit-records.md), [full-disk-loses-audit-records.md](full-disk-loses-audit-records.md) and [partial-call-without-audit-record.md](partial-call-without-audit-record.md). |
| The second rename of the audit log discards records | inherent | A disk is finite. `--audit-log-max-size 0` leaves the rotation to the operator. |
| Throttled and malformed calls have no audit record | no broken promise | They change nothing. Records of them would let a flood displace those of writes. |
| A controller has no memory limit | no broken promise | Calls, watches, frames and outcomes have bounds: [light-tenants-outcomes.md](light-tenants-outcomes.md). The rest is the intent, which must stay whole. |
| A controller exits on a full disk | no broken promise | That is a crash, with its cause logged, and the others take over. |
| `Resume` checks only the local revocations | fixed | [resume-by-a-revoked-admin.md](resume-by-a-revoked-admin.md). |
| The agent's listener shows flows without authentication | no broken promise | The inspection interface is specified as read-only and on loopback, which is the default. |
| A resource's `version` is that of its last change, or of its last put | fixed | A slip in the comment in `resources.proto`, which now says the last put. |
| Weight 0 means no agents, or the last choice | fixed | P1 requires the last choice, and the comment in `cluster_service.proto` now says so: [last-choice-controllers.md](last-choice-controllers.md). |
| Nothing depends on a hypervisor in maintenance, or `Verify` checks it when named | fixed | A slip in the comment in `switch_service.proto`. Skipping a named switch would report an unchecked success. |
| `StreamFlows` returns a table of any size, or at most 1,500,000 entries | fixed | A slip in the comment in `switch_service.proto`. The limit is for a desired table, which the controller compiles in memory. |
