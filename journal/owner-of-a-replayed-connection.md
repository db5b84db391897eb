# The owner of a replayed connection

**Found by** a second reader, a model.

## Problem

A [loaded switch](paced-writes.md#the-first-connection-of-a-held-port) commits the first connection of a held port without that port's owner. The agent then cleared `ct_mark`, so that the next admitted packet would store the current owners. If the address passed to another port before that packet, the new port inherited the connection. A test on Open vSwitch showed it in both directions.

## Options

| Option | Result |
|---|---|
| Take the owner from the neighbor flow that the agent has written | Not built. The scheduler does not know routing domains, so the same IP in another domain would give a wrong owner, and cut the connection. |
| Clear the mark, and pass a copy of the packet through the pipeline | Not built. The entry is unmarked in between, the copy changes TCP's state, and only feature version 5 can drop a tracked copy. |
| **The ICMP error calls the pipeline's own lookup of owners, and commits the result** | Chosen. One packet-out, as before, and no flow changes. |

## Details

- Only the half of `ct_mark` that lacked an owner is written.
- The lookup starts in the local port's network, because a routed packet has left that.
- The switch's table may already have a later owner. The scheduler therefore asks for the update only if it has written a neighbor flow for that address, which the agent had received before the packet. Otherwise the entry keeps its mark, and ends.
- That needs the scheduler to know each write. It had not seen the changes that arrive between its examination and the write, so their packets were not replayed either. The agent now passes those to it.
- After a write of more than 2,500 entries, or of a whole table, no earlier neighbor counts.

## Labels before the raise

The same ICMP error set a cache generation at every feature version. Before 5 no flow matches the label, so that gained nothing, and release 4 misses the TCP state of an entry with a label. The agent now sets none until its view has `OptionCacheKeys`, and lists no zone for that either.

## Tests

`TestFirstConnectionOfAHeldPortKeepsItsDirection`, `TestLargeCacheWithIPv6`, `TestConnectionGetsOnlyTheOwnerThatPrecededItsPacket` and `TestLargeCacheSetsNoLabelBeforeTheRaise`.
