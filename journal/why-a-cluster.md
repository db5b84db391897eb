# Why a cluster, and what the main job is

## Problem

Nalora Cloud has 4,000 hypervisors, 220,000 VMs, about 30,000 flows per switch and 2,000 changes/s. A controller dies about weekly. Its agents then flush and reinstall their tables, and packets are dropped for seconds.

## Could one machine do it?

For capacity, nearly. 2,000 changes/s with a mean fan-out of 180 are 360,000 switch updates/s. At roughly 10 µs of sender CPU per message that is about 4 cores, and the intent takes a few hundred MB.

For the promises, no. An acknowledged change must survive the loss of a machine (P1), changes must keep flowing while one is dead, and two controllers must never both program a switch (P3). That needs a replicated log with a majority rule. Five voters tolerate one failure during maintenance of another.

| Option | Why not |
|---|---|
| One controller with a cold standby | Takeover includes loading the state and 4,000 handshakes: seconds. Fencing needs an outside arbiter. |
| Controllers in front of an outside store (etcd) | Each change crosses two systems, and we could not shorten the store's election, which is the largest part of a 100 ms budget. |
| Several Raft groups, sharded by tenant | Transactions and a switch's version would span groups. One group commits far more than 20,000 entries/s; the cost that grows is fan-out, and non-voting replicas spread that. |
| One Raft group, every replica masters a share of the agents | Chosen. |

## Main job and its number

Get each change onto every affected switch, at peak load, while a controller fails. The number is the p99 from a change's scheduled submission to its last affected switch, over the 5 s after the fault, with zero redundant writes. The targets are 100 ms after a crash and 400 ms after a silent failure.

Measuring to the *last* switch matters. A change to a large tenant reaches thousands of switches on all five controllers, so about half of all changes wait for the failed controller's agents. A per-switch latency would hide that.
