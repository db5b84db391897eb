# A move without `migration_target` lost the direction of connections

**Found by** an independent tester, a model; the documents listed it as a limit.

**Symptoms.** A download by a guest with only an egress rule stalled. If a server sent first after the move, deleting the ingress rule no longer cut its connection.

**Cause.** Only the former hypervisor's conntrack knows who opened a connection. The new one took the first sender for the opener.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| Admit a segment in mid-stream if the rules admit either direction | Anyone could send segments to a guest without an ingress rule. |
| Require both directions, or a SYN | It cuts more connections than before, also after a restart of the userspace datapath. |
| The peer's hypervisor states the direction | An outside peer has none. |
| The intent keeps each port's former hypervisor | A stored field, an entry and a feature version, and the former agent must still run. |
| **The former agent asks its routing domain where the port is, and sends the connections there** | It needs no controller, entry or flow, and so works from feature version 3. |

## Fix

The former hypervisor's view often loses the network with the port, so each agent remembers up to nine other hypervisors of each routing domain. When a port leaves without a migration, the agent defers the flush of its zone, lists it, and asks three of those at a time for the port's location. It then sends the connections to the agent there, 56 in a message, and repeats each message until it is acknowledged, for about 30 s. That agent commits them with the actions of a migration's transfer, which also turn round an entry that has meanwhile been created in the wrong direction.

A message names the port by its network, MAC and owner, so a port that is created again gets nothing. It follows the padding of an ARP request that earlier releases ignore. The receiver answers only once its own flush of the zone is over.

My first version sent two packets for each connection, as a migration does in each pass. On the userspace datapath the entry then had the 30 s timeout of an opening connection, and an idle download stalled after all. TCP now gets a third.

**Tests.** `TestConnectionsKeepTheirDirectionInAMoveWithoutATarget` on both datapaths, `TestLateTransferCorrectsTheDirectionOfAConnection`, and `relocation_test.go` in `internal/vswitch/responder`, which has the third hypervisor.

## Cost

- An agent reads the network partitions of its view once a second, and after a write of a local port.
- A port that leaves, even by deletion, costs a listing of the conntrack table outside the write. Its zone is flushed about 0.5 s later than before. If it had connections and is bound nowhere, it costs about 25 small frames.
- On the userspace datapath, such a move turns the [sequence check](tcp-sequence-check.md) off too, even for the entries of a guest that was shut down.

## Left open

The direction is lost if the former agent is down or of an earlier release, and for other protocols than TCP and UDP. `TestDeletedRuleCutsAConnectionThatMovedWhileItsAgentWasDown` is an expected failure. While that agent stays down, no fix is possible for a peer outside the cluster: the new hypervisor sees the same segment from port 22 whether the guest accepted the connection or opened it from that port. The first must be cut when the ingress rule goes, and the second must not.

The first version also let a [late transfer](late-transfer.md) replace a live connection, and missed [ports that moved together](ports-that-move-together.md).
