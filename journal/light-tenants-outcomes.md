# Many light tenants grew the recorded outcomes without a bound

**Found by** the model that wrote the fix in [rejected-writes-memory.md](rejected-writes-memory.md), which left this gap.

**Symptom.** Tenants that each stayed within their allowance were never slowed, so the 3 minutes of outcomes grew with their total rate, on every controller.

**Cause.** The limit of 384 MiB lowered only the heavy tenants' rate.

**Fix.** Above 512 MiB each controller admits 1,000 transactions a second, and refuses the rest as `overloaded`. The rate is not 0, because only log entries advance the retention's clock and evict outcomes. The check precedes the proposal, so it needs no feature version.

**Cost.** After about 30,000 transactions a second for 3 minutes, light tenants are refused too, without regard to their shares, until outcomes expire. A client that uses one controller then gets 1,000 a second. This was not run at that size.

**Test.** `TestRecordedOutcomesOfManyLightTenantsAreBounded`, with a limit of 5,000 bytes.

[sustained-rate.md](sustained-rate.md) replaces these limits.
