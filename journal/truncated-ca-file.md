# A truncated CA file closed established connections

**Found** by an independent tester (a model), by reading the [fix for removed CAs](removed-ca-connections.md). The tests below confirmed it.

**Cause.** The parser skips an incomplete PEM block. A file with two CAs that was cut within the second, by a full disk or by a copy in progress, therefore loaded as the removal of that CA.

**Fix.** A reload refuses a changed CA file with an incomplete block, and keeps the previous one. A file that ends exactly after a certificate cannot be told from a removal, so connections are closed only once two checks in a row, a second apart, have seen the same content. A daemon still starts with a damaged file, as before.

**Tests.** `TestTruncatedCAFileRemovesNoCA`, `TestPeerIsDistrustedOnlyAfterTheCAFileHasLastedForAnInterval`.

**Cost.** The connections of a removed CA last one second longer.
