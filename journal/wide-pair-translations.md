# A port inherited the translations of a wide pair

**Found by** an independent tester (a model). With 12,000 conntrack entries on the holder, a new port with an address of a deleted port's /28 pair received 20 of 20 datagrams of that port's connection.

**Cause.** The agent [knew no owner](translation-owners.md) for such an address, and in a large table it skips the deletion for an address that had none.

**Fix.** The holders of a virtual prefix count as one owner. Its removal ends the translations of its addresses that no port has, and so does a port that takes one of them.

**Cost.** In a network with such a pair, each write that adds a port inside it lists the conntrack table of the gateway's candidates, whatever its size. Its time was not measured.

**Tests.** `TestTranslationOfAWidePairEndsInALargeTable` and `TestLedgerCountsAVirtualPrefixAsAnOwner`.
