# Waits on the commit path

## Problem

After a leader's crash at `nalora`, the loss was noticed at 2 ms, a leader elected at 10, its first entry committed at 20, and the last `Acquire` applied at 46. An election and a commit need two syncs and three round trips. In steady state, a follower learned of a commit three hops after the append, where two suffice.

## The takeover

Traces of the simulation showed four idle rounds.

| Wait | Change |
|---|---|
| A voter yielded to a candidate whose log equalled its *durable* log, while Raft rejected that candidate because of an entry in flight. Nobody campaigned until the next attempt. | It compares the log as Raft does. A voter that rejects the first candidate campaigns at once, whatever its rank. |
| Raft sends a new follower one append, and nothing more until that is synced and answered. A follower that lags also rejects it first. | A vote names the end of the voter's log and its digest. If the leader has that entry, it takes the vote for an acknowledgement. |
| A repeated probe is sent without entries, and Raft took its commit index for delivered. The follower waited for the next tick. | A heartbeat follows the probe's answer. |
| A controller proposed one batch of `Acquire` at a time. The first had one request and waited for the election, and all others waited for its commit. | The next batch follows after 1 ms. |

Virtual time from the crash until a proposal is applied, 300 seeds, with overlapped syncs, as p50 / p99 in ms. The proposal goes to the dead leader first, so it also waits for the first commit.

| Sync, round trip | Before | The first and third change | All three of the replica |
|---|---|---|---|
| 0.5, 0.2 | 2.8 / 19.5 | 2.8 / 3.3 | 2.8 / 3.2 |
| 2, 2 | 18.6 / 47.7 | 17.4 / 21.0 | 17.0 / 20.9 |
| 10, 2 | 51.0 / 90.8 | 50.3 / 56.8 | 49.7 / 55.6 |

I had expected the probe to matter most. It saves a whole sync only for proposals that were queued during the election (`TestFirstProposalAfterAnElectionTakesOneSync`). The election's tail was the larger fault.

Not built: repeating a proposal that went to the dead leader before the next one's first commit. It concerns the few changes of one round trip, and would give a proposal two live attempts.

## Followers that compute the commit

Voters announce their syncs to each other, with the entry's digest, and a follower commits what a majority has announced in the current term.

A rough prototype only did that, and was wrong. A follower can then answer a client before the leader knows of the commit, so a read at the leader can miss an acknowledged write. The follower would also take the leader's lower read index for a fork.

| Option for reads | Verdict |
|---|---|
| The leader reads at its last index | Every read waits for a sync, and slow disks make every replica look stale. Not built. |
| Only switches get the early commit | A replica would need two states. Not built. |
| **Heartbeat answers carry the last announced index** | Chosen. The leader answers once a majority has announced nothing beyond its commit index. Their acknowledgements normally arrive before those answers, so it rarely waits. |

`TestReadIncludesAWriteThatOnlyAFollowerKnowsToBeCommitted` has the counterexample.

It takes 16 more messages per batch among five voters, so the leader starts it only at a round trip of 1 ms or more. It uses the least round trip of the last 10 to 20 s, so that load does not turn it on.
