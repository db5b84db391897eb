# A late transfer replaced a live connection

**Found by** an independent tester, a model. It was a regression of the [transfer without a migration target](move-without-target.md).

**Symptom.** A port was moved while its former hypervisor was cut off, and opened a UDP connection with the addresses and port numbers of one that had ended. When that hypervisor returned, the guest received 0 of 150 datagrams. If the old entry's rule had been deleted, the connection stayed cut in both directions.

**Cause.** The new hypervisor committed each transferred entry with `force`, however old it was.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| Refuse entries for a port that has been there for long | A late transfer still corrects TCP and starts a stalled download, and an early one can be obsolete too. |
| List the zone, and replace no entry | It walks the table for each message, races with the guest, and keeps a wrong direction. |
| Commit without `force` and without a mark | An entry without a mark passes to the next owner of its address. |
| **Install only what the present intent would keep** | It needs no clock, and no change of flows or messages. |

**Fix.** The receiving agent compiles its view and follows each entry through it with package `trace`, so the owners and the rules are not implemented twice. It skips an entry of former owners, and UDP that the rules deny. Any other UDP entry admits the packets of a connection that it replaces. Denied TCP is installed, because that cuts it.

The first version installed UDP if either end, taken as the port's, was admitted. A second tester, a model, showed that a pair which contains the peer then let an old inbound entry pass for an outbound one. An own IP now decides. Requiring both directions for all other such entries lost live connections with other ports, as that tester showed next, so another port's IP decides too. Only without either must the rules admit both directions (`TestWidePairMakesNoInboundConnectionPassForAnOutboundOne`). Other such UDP is not transferred.

**Tests.** `TestLateTransferReplacesNoLiveConnection` with real packets, and `TestObsoleteConnectionsAreNotInstalled`. The differential test's oracle had permitted any moved state at any later time. It now permits none of former owners, no denied UDP, and nothing from a minute after the move.

**Cost.** While transfers arrive, the agent compiles its view once a second and after each change, outside the write, and holds the result in memory. This was not timed.
