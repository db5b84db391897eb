# Workload shape

## Problem

Nalora gives 4,000 hypervisors, 220,000 ports, 60,000 networks and about 30,000 flows per switch. Equal networks would give about 1,500 flows per switch, so the sizes must have a heavy tail. A run is valid only with a mean of 30,000 flows per switch, a mean fan-out of 150 and a p99 fan-out of 2,000, whatever the seed. A workload far above those would not be Nalora's either.

## Decisions

**Sizes are quantiles, not draws.** Evenly spaced quantiles of P(n) ∝ (n + 0.8)^−2.3 give 47,402 routing domains; the largest have 3,750, 2,583, 2,011 and 1,665 ports. Only the largest reaches more than 2,000 switches, so the p99 fan-out depends on that one tenant getting over 1% of the changes. It gets 1.5%.

**Tenants are selected by a golden-ratio sequence.** With independent draws, a 2 s run would give the largest tenant 60 ± 8 of 4,000 changes, and needs 41. The sequence keeps its count at about 60 for every seed. The seed still decides placement, the kind of each change and its port. I did not build the version with draws; the ± is the binomial deviation.

**Hot tenants have fixed ranks.** Six tenants of 37 to 506 ports share 12% of the changes, and one port in each gets about 15% of its tenant's port selections. A drawn hot tenant would nearly always have one or two ports, and occasionally thousands. At `small`, the first version made a one-port tenant hot, which put 2% of all changes on a few ordering keys; a hot tenant now needs 10 ports.

**Networks grow with the logarithm of the size.** The 12,598 networks beyond one per domain go to 10,339 routed domains, at most 6 each. In proportion to size, the largest router would have hundreds of interfaces, each adding four flows to most switches.

**Nothing drifts.** A tenant alternates between creating a port and deleting one, and likewise for a rule and for a member of its second group. The mix is 45% port creation or deletion, 25% migration, 15% group membership, 10% rules and 5% routes; a tenant without a router changes a rule instead.

**An ordering key is one port index, one rule or one router.** The index fixes the port's network and IP, so changes with different keys commute; a test applies them in shuffled order. One key per tenant would chain 400 changes/s of a hot tenant at 20,000 changes/s, and the benchmark would measure the client's round trip.

## Measured

By the checker's model, over all hypervisors. Flows are those at the end of the run.

| Profile | Seed | Load | Flows per switch | Mean fan-out | p99 fan-out |
|---|---|---|---|---|---|
| `nalora` | 3 | 2,000/s, 2 s | 31,264 | 183.1 | 2,443 |
| `nalora` | 1 | 2,000/s, 5 s | 31,321 | 182.7 | 2,437 |
| `nalora` | 4 | 2,000/s, 5 s | 31,189 | 182.0 | 2,415 |
| `nalora` | 5 | 2,000/s, 10 s | 31,185 | 182.0 | 2,402 |
| `nalora` | 2 | 2,000/s, 30 s | 31,486 | 183.1 | 2,446 |
| `nalora` | 6 | 2,000/s, 30 s | 31,452 | 183.4 | 2,445 |
| `nalora` | 7 | 20,000/s, 20 s | 31,593 | 183.7 | 2,455 |
| `nalora` | 8 | 2,000/s, 600 s | 31,459 | 182.9 | 2,416 |
| `nalora-1.25x` | 1 | 2,500/s, 5 s | 31,867 | 183.2 | 2,650 |
| `nalora-2.5x` | 1 | 5,000/s, 5 s | 35,015 | 201.0 | 3,111 |
| `nalora-10x` | 0 | 20,000/s, 20 s | not measured | 217.8 | 3,575 |

Larger profiles have tenants of the same sizes, yet more flows and a higher fan-out: with more hypervisors, fewer ports of one tenant share a host. Generating `nalora` takes 0.3 to 0.6 s for its 531,349 initial operations, and about 2 µs for each change.
