# Two histories with the same term were taken for one

**Found by** the project's own list of assumptions, written by a model. A model turned it into a test.

**Symptom.** A voter reverted to a snapshot with its memory and elected a leader with a voter that lagged, in the term of the writes that it had forgotten. The voter that held those writes returned, passed Raft's consistency check, counted for commits and answered reads from its own history.

**Cause.** Raft compares only term and index.

**Fix.** Each replica keeps a 32-bit digest for each entry of its log. That of a command is the CRC of its header, whose leader time and proposer nonce occur in one log only. Any other entry continues its predecessor's digest, because a term's empty entry is the same in every fork. Nothing is stored: the digests are computed as the log is loaded. A replica takes each of these for a contradiction, which [the leader's membership decides](initialized-again-by-an-earlier-release.md):

- An append's preceding entry has the same term here and another digest. The leader sends it in a field that Raft and earlier releases ignore.
- An append repeats an entry of this log with another header.
- A read confirmation has another digest than the committed entry here, or an index below what this replica had committed before it asked.

| Rejected | Why |
|---|---|
| Random terms | A recovery's fence needs each term to be at most one above a majority's. A leader that is restored with its memory would also keep its term. |
| The state machine's history ID | It is known only for applied entries, so Raft would already have appended after the wrong prefix. It also changes only with the term. |
| A stored digest for the compacted entry | After a downgrade, the earlier release would keep the stale value as an unknown field. |

**Cost.** 4 bytes of memory for each entry in the log, and up to 6 bytes in each append and 5 in each read confirmation. No feature version.

**Limits.** A digest is unknown, and so matches, before the first command after a log's compacted entry if the process has started or installed a checkpoint since, and for an entry that the leader has not synced yet. A leader of an earlier release sends none, so only the second check and the index apply to it (`TestHistoriesThatReuseATermAreToldApartWithoutDigests` is expected to fail). If the returning voter wins an election instead, the others report that they have diverged: one of the two histories is lost either way.

**Tests.** `TestHistoriesThatReuseATermAreToldApart` has a lost history that is shorter than the new one, as long, and longer. Without the fix, five of its six lengths failed. `TestAppendShowsAReusedTerm`.
