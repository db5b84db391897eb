# A raise preserved quotas that break the 5 s bound

**Found** as a documented limit.

**Symptom.** The raise to feature version 3 gave every tenant above 160,000 entries its own quota of 1,000,000. One port of such a tenant can bring that many flows to a switch, which takes about 12 s by calculation, and other tenants' changes wait behind them.

**Cause.** The raise preferred the growth of a large tenant to the others' bound, without an administrator's decision.

**Fix.** A raise from version 1 or 2 directly to 4 preserves nothing. A tenant above the default can still migrate, replace and delete.

**What cannot be fixed.** The raise to 3 must behave as released. The quotas that it set equal those that an administrator set, so removing them later could erase an acknowledged setting; `holdfast quota list` shows them. A tenant that is already above 320,000 entries needs more than 4 s of a switch's writes whatever its quota.

**Cost.** After that raise, a tenant at 320,000 entries cannot grow until an administrator raises its quota.

**Test.** `TestRaiseToFeatureVersion4LowersTheQuotaOfEveryTenant`.
