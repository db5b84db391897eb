# `member replace` refused non-voters and accepted a mistyped name

**Found by** independent testers, models.

**Symptom.** Replacing a non-voter, or a lost voter after `force-quorum`, failed with "is not a voter". With the new member already added, `member replace TYPO NEW` promoted it, removed nobody and exited with 0.

**Cause.** Only the leader's joint step for voters existed. An absent old name was taken for one that an earlier attempt had removed.

**Fix.** The replacement of a non-voter is added, catches up, and gets a vote only if the old member was waiting for one. The old member is then removed. A membership lists the last 16 removed names with their roles, so a repeated call can be told from a mistyped one.

**Cost.** A leader of `7c16761` keeps no such list. After its change, an unknown old name is accepted if the replacement already votes, and nothing changes.

**Tests.** `TestReplacementTakesTheRoleOfANonVoter`, `TestSecondForcedQuorumIsRefusedAndALostVoterIsReplaced`.
