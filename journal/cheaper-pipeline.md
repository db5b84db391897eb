# Fewer passes and lookups for a packet

## Problem

A connection's first packet passed the datapath three times, where OVN's passes twice, and a cached flow took 2.7 times as long to revalidate as one of a minimal pipeline. `perf` on the revalidators of Open vSwitch 3.1.0 put 58% of their time into translation: 28% into the classifier, and the rest into actions and each lookup's references.

## Options

One switch with 30,600 flows and 8,600 cached ones, on `netdev`. The five builds ran at the same time on five cores of a loaded machine, and each time is the median of 12 revalidations. Runs one after another had differed more than the builds do. Lookups are those of a first packet to another hypervisor, by `ofproto/trace`.

| Build | Passes | Lookups: switched, routed | µs per cached flow, two runs |
|---|---|---|---|
| Before | 3 | 36, 42 | 15.4, 16.0 |
| Commit a copy | 2 | 34, 40 | 15.7, 15.2 |
| Short path | 3 | 24, 27 | 12.7, 12.6 |
| Owners compared by a conjunction | 3 | 36, 42 | 15.8, 15.2 |
| All three | 2 | 22, 25 | 12.5, 12.3 |

**Commit a copy.** The commit recirculated only because the userspace datapath appends [other zones' fragments](connection-owners.md#fragments) to the packets of any conntrack action. Inside `clone`, those end with the copy. The lookup just before it has taken the queued fragments that fit a batch. A commit after the output was no option, because routing has changed the packet by then. The cache of this measurement has only established flows, so it shows no gain for them.

**Short path.** The remote address was looked up once for its owner and once for its tenant, the port's own address went through the whole routing domain, and every sent packet asked the router whether it would leave the domain. Now one lookup yields both, the own address tries its own network first, and only an address outside the domain's prefixes asks the router. ICMP errors and the ports of provider networks have rules that depend on the order of those steps, and keep it. `TestCostOptionsChangeNoVerdict` compares both paths on 24,000 random packets with changing owners. Of five planted omissions it caught three at once and one after it got a provider port with an egress rule. The fifth was an action that nothing needed, which is gone.

**The conjunction was a wrong guess.** Table 25 probes 32 hash tables, and I expected 8 clauses of 4 bits to save a tenth of the time. They saved nothing measurable, and needed 66 more flows. "flow: give a first packet two datapath passes, and halve the lookups" has it, and "flow: remove the comparison of owners by a conjunction" removes it.

## What stands in the way

A minimal pipeline has one lookup and took 4.9 µs where the former one took 13. Of the remaining 22 lookups, two only return from a neighbor's flow, which ends in table 55 for all its callers. Removing them would rewrite a third of every table at the raise.
