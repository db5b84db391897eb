# Upgrades

## Problem

The first release documented a skew policy that nothing enforced. No command raised the feature version and nothing read it, agents needed an equal protocol version, a replica ignored unknown fields of a log entry, and the upgrade test built the same source twice. The next release changes validation, views and flows, so all of that had to work against a binary that can no longer be changed.

## Where a new cluster's feature version comes from

| Option | Verdict |
|---|---|
| The empty state is at version 2 | A replica that replays a first-release log from its start would diverge. |
| The first leader proposes a raise | There is a window at version 1, and a replica needs to know whether the cluster is new. |
| The founding checkpoint carries it | Chosen. A joining member receives that checkpoint before any entry, and the first release's founding checkpoint has no payload, which means 1. |

The first version of this had a flaw. Founders that were initialized by different releases had different checkpoints at the same index and term, and Raft took them for equal: one member reported version 1 and two reported version 2, all `current`. I first gave the founders of each version different member IDs. That failed, because disk recovery rejoined the odd member under a new ID and kept its log. The founding index is now the feature version. A founder at 1 receives the others' checkpoint, and one at 2 is reported as diverged.

## Negotiation

First-release controllers compare `Hello.protocol_version` with 1 for equality, and its agents accept any higher version in `Welcome`. So that field now means the lowest version, and the highest is a new field. The wire version and the feature version are separate numbers, because paged replies and similar additions are usable before the raise.

A first-release agent retries 0.4 to 1.2 s after any refusal (by reading), with a TLS handshake each time. 4,000 of them would use most of the controllers' handshake budget, which failovers need. Silence makes that agent move at once, and a session without a snapshot costs a log entry per attempt. The controller therefore keeps the `Hello` open with heartbeats for 2 s, just under the agent's snapshot timeout, and then refuses with a message that the agent logs.

The raise does not wait for unconnected agents: among 4,000 hypervisors some are always down. An agent in a handover is unconnected too, so the check is repeated after 1 s if any is.

## Unknown fields

vtprotobuf keeps unknown fields, but finding them takes reflection over the message. The replica instead scans the encoding with a table built from the descriptors, in the preparation stage. On the generator's transactions the scan takes 145 ns, of 4,128 ns for scan, decoding and preparation (`BenchmarkDecodeCommand`, one run on a busy machine). The first release already rejected unknown fields in requests, so its logs hold none. The proposer uses the same table, so no client can commit an entry that stops the replicas.

## The tests

Under a load that only adds ports, each switch's counters must equal the difference between its first and last table, so any rewrite shows. That alone would miss a new flow that the upgrade adds. The test therefore restores a backup of the upgraded cluster with the first release, and compares every table with that cluster's. On Open vSwitch, batches are counted from the `vconn` debug log, and writes by `ovs-ofctl monitor`.

## Cost of a raise

At `nalora`, without agents, the raise entry occupies the apply loop for 1.45 and 1.62 s and allocates 778 MB (`BenchmarkRaise`, two runs at load average 40 on 32 cores). It derives the entries of every port at both versions. It was not measured with 4,000 sessions.
