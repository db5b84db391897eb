# A delta above one frame lost its end

**Found by** a model, by reading. It was not reproduced on a running cluster.

**Symptom.** The agent would find the digest wrong, write nothing, and ask for a full snapshot.

**Cause.** A round wrote one frame of blocks for each delta, and dropped what did not fit into 48 KiB. It relied on `Subscriber.IsLarge`, which counts 16 bytes for each entry of a partition that is sent whole. An IPv6 entry takes up to 48.

**Fix.** The round writes as many frames as the delta needs.

**Test.** `TestDeltaOfARoundHasAllChunks` in `internal/session`.
