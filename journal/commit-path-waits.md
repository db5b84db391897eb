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

## Measurements

`holdfast bench --scale 0.05 --rate 2000 --scenario steady --duration 8s` with `--round-trip` and `--sync-delay`, without backups. Two clusters ran at a time, each on 16 vCPUs of an AMD EPYC. **The host stole 3 to 8 of the 32 cores on average,** so each cell has three runs as p50 / p99 in ms, and in brackets the median of the floor's probe in the same run. Compare runs with a similar floor.

| Round trip, sync | Two syncs per write | One sync | Also followers' commit (today) | Also eager batches |
|---|---|---|---|---|
| 2, 2 | 20.8 / 155 (6.8); 40.1 / 127 (10.9); 40.4 / 194 (11.0) | 12.5 / 99 (6.4); 23.4 / 108 (10.8); 23.4 / 110 (10.5) | 12.2 / 25 (7.0); 21.3 / 52 (11.0); 20.9 / 214 (10.0) | 11.3 / 26 (7.2); 21.2 / 55 (11.1); 23.9 / 302 (11.1) |
| 2, 10 | 49.0 / 118 (15.4); 51.9 / 128 (16.1); 91.5 / 342 (26.0) | 22.5 / 36 (15.2); 24.7 / 50 (16.0); 48.9 / 105 (26.6) | 17.9 / 28 (14.0); 20.1 / 403 (15.2); 37.9 / 77 (21.4) | 18.0 / 31 (14.4); 33.5 / 64 (21.8); 85.6 / 444 (44.8) |
| 20, 2 | | 38.1 / 73 (23.9); 44.3 / 103 (26.3); 45.4 / 76 (26.7) | 27.3 / 56 (23.8); 32.8 / 105 (26.6); 33.1 / 80 (26.1) | |
| 0, 0 | | | 4.0 / 30 (1.6); 5.4 / 18 (2.1); 9.9 / 22 (4.1) | 4.2 / 13 (2.1); 8.7 / 33 (3.5); 9.8 / 23 (4.2) |

The first column is an earlier commit under the same driver, so it also lacks other changes to the sender. Its runs failed the table check; I take the cause to be the flows that feature version 5 has gained since, and did not confirm that. No other run had a violation.

- **One sync, with the audit record in the log,** takes 40 to 55% off the median. With syncs of 10 ms, the acknowledgement's median fell from 66 to 19.5.
- **The followers' commit** gains half a round trip or a little more: 11 to 12 ms at 20 ms, and about 1 to 2 at 2 ms. It costs 0.05 to 0.1 cores per controller. A first series showed almost no gain, because the benchmark added its delay only after the controllers had measured their distance.
- **Eager batches** are the commit "replica: append up to eight uncommitted batches at once", which the next one removes. The phase `propose` fell from 1.2 ms to 0.4 to 0.6. In the two quiet pairs at a distance the total fell by 0.9 and 0 ms, the p99 rose, and each controller used 0.14 to 0.18 more cores. Try it again once a batch costs less.
- **The takeover,** in an earlier series of `crash-leader` with four clusters at a time and syncs of 10 ms: the last grant came 125 to 203 ms after the crash with two syncs, 95 to 103 with one, and 64 to 77 without the idle rounds.

## What stands in the way

The target with syncs of 10 ms, 22 / 40, was met in the one quiet run, and not under steal. The target with syncs of 2 ms, 8 / 16, is missed: the best run had 12.2 / 24.7, beside a floor of 7.0 / 13.9 where the nominal limit is 4. Its medians were: `propose` 1.2, `append` 2.0, `sync` 3.75, `commit` 1.45, `notify` 0.6, and 1.9 for all other phases. So the emulated sync of 2 ms took 3.75 and the emulated hop of 1 ms up to 2, and the batch interval is the largest wait of our own.
