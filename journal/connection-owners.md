# Conntrack state and its owners

## Problem

Real packets showed three faults. A port that moved to another tenant kept its zone, and received on an old 5-tuple. A port that took a deleted port's address inherited its connections at every peer: they admitted its packets as replies, or blocked the peer's packets, each of which renewed the entry. And 225 fragments of one tenant's 200 large datagrams reached another tenant's VM.

## Flush or mark

Flushing suits a freed slot, but not a remote address:

- Every deleted port would cause a flush on each switch of its routing domain, about 180 of them. A flush walks the whole table on the main thread of `ovs-vswitchd`. With 50,000 entries on `netdev`, `ovs-ofctl` took 8 to 14 ms for a zone and 12 ms for an address, including its own start.
- Flushing by address needs Open vSwitch 3.1, and by its source compares ICMP IDs even when none is given.
- No order of write and flush is free of a window, because cached flows outlive the write.

So an entry carries its owners in `ct_mark`, and the flows compare. That is atomic with the batch and survives any crash.

The owner of an address comes from its neighbor flow, which the pipeline calls as a subroutine. A flow of its own per address would add a third to every table; the subroutine needs two flows per router interface. OpenFlow cannot compare two fields, so 64 static flows test the 32 bits. Together with the other flows of version 2, 40 sampled switches of Nalora grew from 26,462 to 26,859 flows. A cached flow now matches both addresses of the connection, but still no source port.

An owner has 16 bits because a compact flow has 64 for its actions, and the MAC takes 48. One reuse in 65,534 therefore goes unnoticed by peers. The port's own zone is also flushed, so a change of tenant does not rest on the hash alone. My first hash had only the ID, network and tenant. Orchestrators reuse IDs, and our own fixtures derive them from the address, so a port now has the index of its creation in `Number`.

On a mismatch the rules must see the packet's own tuple, but they match the entry's:

| Option | Result |
|---|---|
| Look up an always empty zone | All tenants would share it, which defeats the zone check for fragments. |
| Force a commit with the new owners | A denied packet would leave a valid entry, which blocks the reverse flow again. |
| **Force a commit with a mark that no owners have; commit the owners only after the rules** | Chosen. Local traffic with two such entries takes six recirculations, exactly the userspace limit. |

The differential test found a fault that my scenarios had passed. For an ICMP error in the original direction, Open vSwitch silently skips a move from the original tuple (`is_ct_valid`), so the lookup used stale registers and the error replaced the entry. Such errors now use their own addresses, and no error commits.

Zones are still flushed, to return their capacity and to cover feature version 1. I first derived flushes from a batch's deletes. That misses a port deleted while `ovs-vswitchd` is down, whose entries stay in the kernel, and a crash after the write. Flushing on every add would instead empty all zones when the table is reinstalled. A ledger of owners, compared with the desired flows, handles all three.

## Fragments

`ipf.c` queues the fragments of a reassembled datagram, and appends them to whichever batch passes conntrack next. Matching `ct_zone` after the lookup was the known fix. The source shows that a commit does the same, and the old commit did not recirculate, so foreign fragments went straight to its output: with only the lookup checked, a test sent 27 of them into the other tenant's tunnel. A commit now recirculates too, and a fragment passes the rules again after it. That costs one recirculation for the first packet of a connection. Later packets of a one-way stream, which used to commit each time, no longer do.

## What remains, and why

**The hash.** A wider owner fits neither a compact flow nor `ct_mark`; it would take `ct_label` and a further flow for every address, a third more on each switch. Choosing a value that differs from the former owner's would need a record of each deleted address. A counter for each network in place of the hash would repeat only after 65,534 ports there, but is new replicated and stored state for networks and ports, and makes a collision certain for whoever creates that many. Including the MAC does not help, because the new owner chooses it.

The wider owner was tried on the userspace datapath, by rewriting a live table with `ovs-ofctl`: 16 more bits for each address in `ct_label`, 64 more flows to compare them, nine changed static flows, and the address's neighbor flow. In 3 of 3 rounds a new owner with the same `ct_mark` could not reply, the same owner could, and a new exchange worked. That would make the chance one in 4 billion. It was not built: the values of an address's entry and of its compact flow have no free bits, and a migration's transfer packet carries only 32 in its destination MAC, so the formats of all three would change. `TestOwnerWithTheFormerHashInheritsNoConnection` is expected to fail.

A second attempt looked for room without a further flow. Only a port in another tenant's network uses the 24 bits of `ForeignTenant` in a neighbor's key, so a prototype put 24 more bits of the hash there. They are incompressible and also break the order of the addresses. In `BenchmarkReturn`, with the profile `small`, a packed view grew from 26,543 to 37,679 bytes, and the patch after an outage of 1 s from 13,373 to 17,665. Every agent that changes its master would pay that. The fix would also be incomplete, so it was not kept:

- Ports in shared networks, the only ones that can pass a connection to another tenant within a routing domain, have no free bits.
- The compact flow would have an operand of its actions in its key, so two keys would share one match.
- The owner that a packet to a floating IP names has 16 bits too.

The design that costs no view anything is to avoid the collision when the address changes its owner: a replicated table of each address's last owner, and a `Number` that is raised until the hash differs. It was not built. It needs a new table with a quota and a cleanup, a check in a speculation's plan, which assigns `Number` only at the commit, and an existing port that takes over a colliding address would lose its other connections.

The other two remaining faults have one cause: each end of a connection decides alone who opened it.

**Migration.** A migrated server that sends first, and a migrated client whose source port is 80, show their new hypervisor the same packets. Refusing such packets would break the client's connections, and admitting them lets the server's connection outlive its ingress rule. For TCP, the first packet from the peer could correct the direction, but not for UDP, nor for a connection that was cut before the migration. The direction must come from elsewhere: entries that move with the port, or a Geneve option.

**A cut UDP connection blocks its own 5-tuple.** I designed a fallback that judges a denied reply as a new connection. With a server that has an egress rule, the one reply in flight at the time of the cut reverses the server's entry, the client's entry still admits it, and the stream outlives its deleted rule for good. Letting the entry expire under traffic does the same, later, to a stream in both directions. A safe fallback must make the receiver judge the packet as new as well, and tell true replies from the old stream, which takes two bits on the wire. If the rule that was removed is the opener's egress rule, the sender does not even know of the cut. A prototype of one flow confirmed that in the packet model: the expected failure passed, but after one reply the packets of a client with only an egress rule reached a server with only an egress rule. The pipeline therefore fails closed, and the manual says so. `TestCutUDPConnectionCanBeOpenedTheOtherWay` is expected to fail; the connection does resume when its rule returns.
