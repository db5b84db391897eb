# A public network whose size does not reach every switch

## Problem

One VM in a provider network with 60,000 floating IPs took its switch from 3,016 to 63,044 flows, and each change of such an address concerned it. The network was one partition. The packets need none of those entries, because the physical network carries them. Four other things did:

| Use of a remote address's entry | Replacement, from feature version 5 |
|---|---|
| Answering ARP | The request goes to the physical network, where the address's own switch answers. |
| Keeping a pair from claiming the address | None. A hypervisor with a port with pairs there still gets all addresses, in a partition of their own. Only the network's tenant can have such a port. |
| Telling another tenant's port from a member of a remote group with the same IP in another provider network | A member counts for an address in the network's CIDRs only if it is in that network. That takes a second flow for each member in a provider network, and is stricter than before. |
| Ending a connection when its peer's address gets a new owner | The packet names its sender's owner in the source MAC, as [packets to a floating IP](floating-ip-owners.md) already did. |

## Which addresses

The **public addresses** are the floating IPs and the IPs of other tenants' ports: what grows with the whole cloud. The ports of the network's own tenant stay in its partition, as in any network. A switch's size therefore depends only on the tenants that own its ports and their networks.

The reason is the owner. A sender names it only to a peer that Holdfast runs, and recognizes a floating IP and a foreign port by the prefix of the MAC. A port of the network's tenant has any MAC, like a physical machine.

| Option for the own tenant's ports | Why not |
|---|---|
| Name the owner to every address in the CIDRs | Physical machines would see another source MAC than the port's, which the operator may filter on. Only a floating IP does this, whose hypervisor knows no port of the network and whose MAC is Holdfast's anyway. |
| Derive an owner from the peer's MAC | A bonded physical machine sends from several, and a port can be created again with the same one. |
| Name it in the replies of a connection whose first packet named one | Two ports of the own tenant would never start. It also needs state that a migration does not carry. |
| Push only the changes of owners | Each change would still concern every switch. |

## Established TCP names no owner

A Linux guest repeats no ARP request while TCP advances. If both ends sent only from their second MACs, the physical switches would forget the real ones after some minutes and flood the connection. Segments with ACK and without SYN therefore keep the real MAC, if the sender's own conntrack has the connection as established. A new owner's has not, so its first segment names it. The same rule, that a reply from a public MAC without an owner changes nothing, lets connections survive the raise while the switches get it one by one.

A first design marked the receiver's entry as "answered without an owner", and needed no match on TCP flags. A packet that the agent resumes has no conntrack state and so names its owner, which would have cut a connection after each move of a floating IP.

## Cost

- A connection to a public address has no owner before its first reply, or when a gateway routes it between two CIDRs of the network. One that such an address has opened passes to its next owner, under the port's ingress rules. A floating IP's own connections always had these limits.
- An unbound foreign port no longer answers ARP.
- The switch announces no remote public address to its guests. They get the announcement of the address's own agent through the physical network.
- A migration of a foreign port still sends two entries, without flows, to every hypervisor with a port in the network.
- A /32 pair's address is resolved on the physical network, because not every switch knows whether a floating IP has displaced it.

**Tests.** `TestSwitchHasNoFlowForARemotePublicAddress`, `TestConnectionOfAProviderPortEndsWithThePublicOwner`, `TestConnectionOfAProviderPortKeepsThePublicOwnerAcrossTheRaise`, `TestInboundConnectionSurvivesTheMoveOfAForeignPeer`, `TestEstablishedTCPOfAForeignPortHasItsOwnMAC`, `TestPublicAddressIsNoMemberOfAnotherProviderNetwork` and `TestViewDoesNotGrowWithAPublicNetwork`.
