# A large router made every checkpoint and backup unreadable

**Found by** an independent tester, a model.

**Symptom.** After a router with 16,000 IPv6 routes was acknowledged, no controller started again, and `backup` saved files that `restore` refused. A put of networks could grow a router likewise, and a rejected put spoiled an increment.

**Cause.** The readers refused a value above 512 KiB, which no writer checked. The limit existed because a page's slot has 23 bits for an offset. A start that could not decode an increment tried the same files again.

**Options.** A check in the writer would have needed a feature version, would have refused routers within the documented limits, and would have left the written files unreadable. A higher limit in the readers would only have moved the bug: a page is split by count, so several large values could share one, and their offsets overflowed in silence.

**Fix.** An item above the page size becomes the last of its page, so no offset includes its length, and values have no limit. No format or outcome changes. `Put` panics on a key that is too long before it records anything; the longest key, a port's ID with a floating IP's, has exactly the 511 bytes. An increment that does not decode is deleted, and the log is replayed. `backup` decodes the file as `restore` does before it saves it, which costs the client the memory of one copy of the intent.

**Tests.** `TestValuesOfAnyLengthAreKeptAmongSmallOnes`, `TestLargestResourcesAreRestoredFromIncrementsAndCheckpoints`, `TestLargestResourcesReachAWatchAListingASwitchAndABackup`, `TestIncrementThatDoesNotDecodeIsReplacedByTheLog`, `TestBackupWithARightChecksumMustAlsoDecode`.
