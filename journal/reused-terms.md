# Two histories with the same term were taken for one

**Found by** the project's own list of assumptions, written by a model. A model turned it into a test.

**Symptom.** A voter reverted to a snapshot with its memory and elected a leader with a voter that lagged, in the term of the writes that it had forgotten. The voter that held those writes returned, passed Raft's consistency check, counted for commits and answered reads from its own history.

**Cause.** Raft compares only term and index.

**Fix.** Each replica keeps a 32-bit digest for each entry of its log. That of a command is the CRC of its header, whose leader time and proposer nonce occur in one log only. Any other entry continues its predecessor's digest, because a term's empty entry is the same in every fork. The digests are computed as the log is loaded. A replica takes each of these for a contradiction, which [the leader's membership decides](initialized-again-by-an-earlier-release.md):

- An append's preceding entry has the same term here and another digest. The leader sends it in a field that Raft and earlier releases ignore.
- An append repeats an entry of this log with another header.
- A read confirmation has another digest than the committed entry here, or an index below what this replica had committed before it asked.

| Rejected | Why |
|---|---|
| Random terms | A recovery's fence needs each term to be at most one above a majority's. A leader that is restored with its memory would also keep its term. |
| The state machine's history ID | It is known only for applied entries, so Raft would already have appended after the wrong prefix. It also changes only with the term. |
| A stored digest without its index | After a downgrade, the earlier release would keep the stale value as an unknown field. |

**Cost.** 4 bytes of memory for each entry in the log, and up to 6 bytes in each append and 5 in each read confirmation. No feature version.

**Second fix: the compacted entry.** Its digest was unknown after a start or an installed checkpoint, so a lost history that ended there passed. The disk state now has that digest with its term and index, which exposes a value that an earlier release has left behind. A checkpoint carries the digest in the same field as an append.

**Third fix: a leader of an earlier release.** It sends no digests, so only a repeated entry shows anything. A member that has not been current for a second answers its first append by acknowledging only the index before its own last committed command. Every valid leader has that prefix, and Raft then sends the log from that command on. Until it arrives, for at most a second, the member drops other appends and read confirmations.

| Rejected | Why |
|---|---|
| Reject the append with an earlier hint | By reading, the leader then probes with an empty append, because it loads old entries only for a member whose position it knows. |
| Fetch the entry by a subscription | A leader serves none, and no member serves a voter. |
| Compare at every election | It would add a round trip and a possibly large entry to each failover during an upgrade. |

My first version compared only committed commands, and missed a single lost write, because the stored commit index lags. It also let a read confirmation overtake the comparison, so the member answered once from the lost history.

It costs a returning member one round trip and one repeated command under such a leader, and a second if that append is lost.

**Limits.** A leader of an earlier release is not compared with a log that has no command after its checkpoint (`TestLogWithoutACommandIsToldApartWithoutDigests` is expected to fail). By reading, nor with a non-voter that subscribes, with a member that has already acknowledged entries to it in that term, or after the repeated entry was lost. A compacted entry has no digest until this release has compacted the log once. If the returning voter wins an election instead, the others report that they have diverged: one of the two histories is lost either way.

**The third fix is deleted,** with its tests and with the check of such a leader's membership. Releases 4 and 5 send digests, and no earlier controller runs beside this release, so no leader lacks them (`TestLogWithoutACommandIsToldApart`). What remains of the limits is data: a log without a command, compacted by releases 1 to 3 within the lost history. It has no digest, and no entry that a leader could repeat. By reading, the [comparison of states](silent-replica-differences.md) does not help, because it skips two states with different history IDs. Taking those for a difference was not tried.

**Tests.** `TestHistoriesThatReuseATermAreToldApart` has a lost history that is shorter than the new one, as long, and longer. Without the first fix, five of its six lengths failed. `TestHistoriesThatReuseATermAreToldApartWithoutDigests` repeats it for the third, and `TestRandomSchedulesWithoutDigests` guards against a member that stays out. `TestReusedTermIsNoticedAtTheCompactedIndex`, `TestInstalledCheckpointKeepsItsDigest`, `TestAppendShowsAReusedTerm`.

`TestVoterOfALostHistoryWithAReusedTermWithdraws` runs real processes, with a leader of this release and one of `7c16761`. It stands in for the memory snapshot by writing the runtime record of the old disk. With the comparison of digests removed, the holder answered from the lost history in 6 of 6 runs; without the third fix, in 3 of 3 under `7c16761`.
