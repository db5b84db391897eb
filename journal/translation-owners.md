# Source NAT delivered one tenant's datagrams to another

**Found by** an independent tester (a model). After a failure of its underlay, a gateway returned to a hypervisor that still had its old translations, and two guests got each other's datagrams. A deleted port's outside stream reached the next port with its IP, 70 of 70 datagrams.

**Cause.** A zone was flushed only at the end of a successful handover, and no translation depended on the owner of its source.

## Terms

Whatever outdates a zone now only marks it, and a marked zone gets no claim, no connection and no receipt before a flush has succeeded. The flush starts at once, so a failover waits for none. Flushing only at the claim would have added a walk of the table for each gateway to every failover on `netdev`.

The random test has zones, an outside that remembers each port number's guest, and faults that last. It checks after every tick. It found one more bug: a connection expired between the two listings of a handover, another guest got its port number, and the target kept the first one. Such a handover now starts again with an empty zone.

With 60% loss it found two more. A candidate kept a finished handover's entries although another one had claimed instead, and accepted those of a former holder while it knew a later one. The first showed in one of 300 runs of one seed, because the messages left in the order of a map. They are now sorted.

My first rule kept transferred entries only if their sender had named the receiver. With 10% loss, 31 of 400 series of moves then lost all connections, because a former candidate forgets whom it has named. Its report without a holder now counts too, for 6 s, and none of the 400 loses any.

## Owners

| Option | Result |
|---|---|
| The owner in `ct_mark`, as for ports | Not built. It needs a raise, and a former owner's packet that arrives after the change would create an entry with the new owner. |
| The agent compares successive views | Not built. It misses a change while it is down. |
| **The agent deletes the entries before the write that changes the owner** | Chosen. It needs no raise, and takes the former owners from the switch's own flows, so a restart loses nothing. |

A handover labels the connections with their owners, because its sender can lag. The labels are mappings with protocol 0, which the previous release ignores.

`dpctl/flush-conntrack` of Open vSwitch 3.1.0 takes the datapath's name for a tuple, and a flush by source left 13 of 42 entries. The agent lists again after it.

**Cost.** No flow and no entry. On a candidate, a write that changes an owner lists the conntrack table. Above 10,000 entries a deleted port's are deleted in the background, and only a reuse before that waits. A gateway's hypervisor keeps its routes and owners in memory, and reads three tables once after a start. On the kernel datapath, a gateway now loses its connections when `ovs-vswitchd` loses its flows, unless it has never had another candidate and the agent keeps running. A static route's connections end when its next hop changes.

**What remains.** A failover still loses the translations, so the next holder can give a port number to another guest while the outside sends to it. Two switches that both forward cannot know each other's port numbers. A late packet or a lagging gateway needs [a check at the receiver](late-translations.md).

**Tests.** `TestNoTranslationOutlivesItsTermOrOwnerUnderRandomFaults`, `TestGatewayReturnsWithoutItsFormerTranslations`, `TestHandoverOmitsTheConnectionsOfAFormerOwner`, `TestLedgerEndsTheTranslationsOfEachAddressThatChangesItsOwner`, `TestDeferredDeletionOfTranslationsSurvivesAnAgentCrash`, and on both datapaths `TestTranslationsEndWithTheirOwners`.
