# One tenant stopped DHCP for a whole hypervisor

**Found by** an independent tester (a model).

**Symptom.** With 15,360 floating IPs on virtual IPs that no guest held, another tenant's guest got answers to 3 to 8 of 80 DHCP requests. With 400 ports of 256 IPv6 pairs, ten VRRP advertisements had the same effect for as long as the ports existed. Both are within the default quotas.

**Cause.** One goroutine answers all packets, and it also ran each tick, and the work after each write, to its end. A tick sent one probe for each such floating IP and waited for the switch each time, and it compared each IPv6 pair of a VRRP sender with each pair of the network. The queue of packets was fair, but nobody was charged for a tick. An earlier fix of the same symptom had indexed the IPv4 pairs only.

The same mistake was in other places:

- Announcements, refreshes of learned flows, deliveries to a migration's target and the answer to another agent's invitation also sent without a bound.
- The tenants shared the 4,096 announcements of a write, the allowance for reading the view, the list of forgotten holders, and the queue of each shared meter.
- Every packet and every tick built their indexes again, including that of all local ports.
- Two checks listed all learned flows at once, and their file was encoded on that goroutine.

**Fix.** A tick or a write only schedules jobs, which have one step for each address (`responder/jobs.go`). The tenants take turns, a turn ends at its first operation on the switch, and packets get as many turns as jobs. Operations are counted at the switch's interface, and a tenant's periodic jobs pause after 1,024 in a tick. A pass continues where it paused, so no address starves. Each step reads the current view, so a delayed one announces no address that has left. A provider network, and a network with local ports of several tenants or of none, has an account of its own.

The agent now tells the responder which partitions have changed, and an index is rebuilt only then. IPv6 pairs have a sorted index. Learned flows are listed in shards of networks, and saved in the background.

Two other designs were considered, and not built. A backoff for unanswered probes would delay a guest that takes its virtual IP silently by up to a minute, also for small tenants. A queue of finished frames would send announcements that are outdated by their turn.

**Tests.** `TestHostileTenantDelaysNoOther` generates tenants whose lists of IPs, pairs, CIDRs and routes are at their limits. It counts the requests to the switch, the listed flows and the records read in each turn, and the turns until another tenant's frames are sent. `TestChangeRebuildsOnlyItsIndexes`, `TestDelayedJobAnnouncesNoAddressThatHasLeft`, `TestIPv6IndexAgreesWithAComparisonOfAllPairs` and `TestManyLearnedFlowsAreCheckedInShards` cover the parts. In both of the tester's cases, 80 of 80 requests are now answered, each within 50 ms.

**Cost.** A tenant with more than 1,024 due frames gets them later: its 15,360 probes take 15 s. Indexes stay in memory until they have been unused for 64 s. Above 1,024 learned flows, the check for foreign changes takes one shard per second.

**What remains.** One turn can build one index, or take the changes of one write. With generated views of 157,000 to 217,000 entries and a simulated switch, on a loaded machine, the slowest periodic turn took 12 ms, an index 55 ms, and the first turn after a write of 226,000 changed addresses 222 ms. Tenants of one provider network share its 4,096 announcements of a write.
