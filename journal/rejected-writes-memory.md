# Rejected writes ran the controllers out of memory

**Found by** an independent tester, a model.

**Symptom.** 19,000 to 27,000 rejected transactions a second, with IDs of 255 bytes, ended a controller after about a minute, at over 3 GiB.

**Cause.** Each outcome was kept for 3 minutes with its whole error, about 900 bytes, and a tenant that is alone has no rate limit.

**Fix.** From feature version 4, a rejection is recorded with only its code and operation index while the recorded ones exceed 32 MiB. That sum is derived from the table, so replicas agree on it without a new field in checkpoints. The first attempt still gets the whole error. At every version, outcomes above 384 MiB count as a backlog, which lowers the heavy tenants' rate. Refusing all writes would not work: only log entries evict records.

**Cost.** During such a flood, a repeated request gets a rejection without its cause. More than about 22,000 transactions a second cannot be sustained for 3 minutes by heavy tenants. Light tenants are not slowed at that size: see [light-tenants-outcomes.md](light-tenants-outcomes.md).

**Tests.** `TestRecordedFailuresTakeBoundedMemory` and `TestRecordedOutcomesLimitTheHeavyTenantsRate`.
