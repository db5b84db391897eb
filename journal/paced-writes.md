# Writes that follow the cost of a revalidation

## Problem

Any flow-mod makes `ovs-vswitchd` translate every megaflow again, at about 12 µs each. A switch gets about 100 changes a second, and nearly all concern remote ports that none of its guests talks to. `ovsload` showed 1.96 revalidator cores at 13,700 megaflows. At 106,700 the cache collapsed, and 18 to 50% of the packets were lost.

The least work is one revalidation for each change that a packet depends on, and the rounds that only collect statistics, which take 0.09 cores at 13,700.

## Options

All three that were built hold unused changes for a batch, and ask the flow counters whether a deletion or a modification has packets. They differ in the additions, which have no counter yet. Three alternating runs of `ovsload --trials 5 cache=5000 updates=100 load latency`, on a machine with a load average near 100:

| Design | Revalidator cores | Median until a stream passes a new rule, ms | A new rule's only packet | Median for a deleted rule, ms |
|---|---|---|---|---|
| A: additions wait for the batch | 0.21, 0.19, 0.22 | 1,491, 1,443, 1,472 | 15 of 15 lost | 92, 60, 129 |
| B: additions are urgent, within the bound | 0.47, 0.60, 0.56 | 337, 381, 496 | Arrives, after 278, 359, 1 ms | 647, 178, 200 |
| **C: a dropped packet makes its flow urgent, and is replayed** | 0.22, 0.19, 0.19 | 115, 150, 94 | Arrives, after 8, 11, 9 ms | 125, 134, 86 |

A is the commit "agent: hold the writes that no packet needs while the megaflow cache is large", which the next one replaces. B is what C does if the datapath refuses its meters. In B the unused additions spend the credit that the real ones need.

I rejected `revalidator/pause` from its source. It would let every bundle through and batch only the rounds, but it blocks the main thread until the current round ends, and an agent that is killed while they are paused leaves revoked flows in the cache.

## Details of C

- **The miss flows are outside the pipeline.** A small cache gets none, and `trace`, the checker and the in-memory switch need not know them. They join a bundle that is due anyway, so a restart or a failover writes nothing.
- **The meter is a property of the controller action.** A meter instruction would drop the packet for the calling flow too.
- **A packet is replayed from its stage,** with its registers. One that was dropped before the agent had its flow is not: I first allowed 250 ms for that, and the differential test saw denied packets arrive. A hash of the frame ends the loop of one that misses again. For 4 s after a slot has lost its port, none of its packets is replayed.
- **A member's flow has no counter,** because it is a clause of a conjunction. The neighbor flow of its address stands for it. A deleted port needs no check at all: its own switch drops its packets. That leaves about a third of the changes with one.
- **A check is a scan.** In a table of 30,000 neighbors it takes 0.16 ms by cookie and 1.2 ms by address (`BenchmarkCountPackets`). I first charged each check its wall time. That was mostly the wait for the thread that forwards, the budget ran out, and a deleted rule took 563 ms. The checks of one tick now share a round trip, and are charged by the table's size.
- **Credit has two buckets for each tenant.** With one of CPU time, a burst large enough for a series of real changes let 20 migrations a second run at two cores for seconds. The second counts changes, and ends that after six. A first burst of 5 core-seconds was used up by 40 changes in 9 s, and the last ones took 750 ms. It is now 8, at a lower rate.

## What pacing alone did not fix

- **Eviction.** At 91,000 megaflows and one bundle in 2 s, a busy host still lost 53% of the packets. `should_revalidate` evicts every megaflow below 5 packets a second if the *previous* round took 250 ms, and there even a round of statistics does. Raising `max-revalidator` alone took the loss to 0. It is not raised for a small cache, because the limit on the cache's size grows only once a round. One run of B lost 26% at 13,700 before the average cost had risen, so one slow round now raises it too.
- **Admission.** The controller took held writes for a backlog. The agent now reports the version that it defers, and holds nothing under a master that cannot read that.
- **The master's round-trip samples** on TCP looked like waits, and cost a write a second.
- **Learned flows and slices** are writes too, and have budgets of their own.
- **The flush of a defective datapath:** see [megaflow-bug.md](megaflow-bug.md#a-large-cache).

## Where the time goes

Against `887f071`, pacing took the revalidators from 1.41 to 1.96 cores down to 0.14 to 0.20, and the loss at 106,700 megaflows from 18 to 50% down to 0.01% at most. For a change that packets need, at 13,700 megaflows:

| Phase | Median, ms | Limit |
|---|---|---|
| Acknowledgement to table: a rule; a local port | 2 to 4; 12 to 13 | About 1, without a check |
| Table to a packet without a megaflow, or to a replayed one | 1 to 2 | One upcall |
| Table to a cached stream | 14 to 170 | Its megaflow's position in a round of 85 to 200 |

Pacing alone met the target of 50 ms for first packets, and not for cached streams. [cache-generations.md](cache-generations.md) continues from there.

On the kernel datapath in QEMU, with 2,000 megaflows, 61 changes in 2.1 s caused 8 revalidations, and in 1.3 s 6, and a single packet got its held rule, member, neighbor and location.

## The first connection of a held port

A port that sent within the delay of its own creation was committed without its owner, if a CIDR rule admitted it. So was a connection to it. The write then changed the owner, and the reply counted as the first packet of a new connection.

| Option | Result |
|---|---|
| Hold no neighbor of a tenant that has a CIDR rule | Not built. Nearly every tenant has one. |
| Drop a first packet without an owner, and replay it | Not built. Virtual IPs have no owner, and would need a running agent. |
| Let an address without an owner pass its connections to its first one | Not built. A deleted port's stream has none either, and would reach the next port. |
| **Copy that packet to the agent, which writes and then clears the entry's `ct_mark`** | Chosen. The next admitted packet stores the current owners. An outbound packet misses anyway. It was later [replaced](owner-of-a-replayed-connection.md), because the address's next port could inherit the entry. |

No miss shows an address that passes from one port to another, or a packet through a provider network, so those changes are now urgent. A packet that precedes the agent's receipt of the port is still committed without its owner, as on a switch that holds nothing.

## Whose wait it is

All waits shared one account, so a tenant with 8 a second delayed the others' by up to 2.5 revalidations. The controllers merge waits by version, and the agent learns no tenant. It now infers one from the changes since the previous wait.

| Rule | Result in `TestWaitsOfOneTenantLeaveCreditForAnother` |
|---|---|
| The latest change, unless a tenant without credit has a recent one | At 10 waits a second, the other tenant's fourth wait was delayed. |
| **The tenant whose changes have most often just preceded a wait** | No wait of the other tenant was delayed, at 10 and at 50 a second |

A wait is still delayed if the frequent waiter has a change since the previous wait.

## Left open

- A counter says that a flow has ever matched, so each migration of a former peer is urgent.
- With many tenants at their limits, the two budgets allow a core each.
- The limit on the cache's size still falls after rounds of more than 1.3 s. At 12 µs that is 100,000 megaflows for each thread.
