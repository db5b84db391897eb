# Verdicts on the limits of the flow pipeline

"Fixed" means at feature version 4.

| Limit or contradiction | Verdict | Evidence |
|---|---|---|
| One in 65,534 new owners of an address inherits its connections | open | `TestOwnerWithTheFormerHashInheritsNoConnection`; [connection-owners.md](connection-owners.md) |
| After a move without `migration_target`, removing an ingress rule may not cut a connection | open | Fixed for TCP and UDP while the former agent runs, from feature version 3. `TestDeletedRuleCutsAConnectionThatMovedWhileItsAgentWasDown` shows the rest; [move-without-target.md](move-without-target.md) |
| In a shared network, `remote_group` admits another tenant's port, pair or floating IP with a member's address | fixed | `TestForeignPortGetsNoTrafficOrAccessOfOthers`, `TestPairOrFloatingIPIsNoMemberInAPrivateNetwork` |
| `remote_group` admits an outside destination, or a provider port's physical peer, with the IP of a member in a private network | fixed | `TestOutsideDestinationIsNoMemberOfAnotherRoutingDomain`, `TestPhysicalMachineIsNoMemberOfAPrivateNetwork` |
| An unreserved virtual IP can be taken by another tenant | fixed | `TestForeignPortCannotHaveAnAddressThatTheOwnerUses`. A port of the network's own tenant may take it, which breaks no promise. |
| An unreserved virtual IP can be forged from outside | fixed | `TestOutsideSourceIsNoMemberDuringAMigration`, `TestOutsideSourceIsNoMemberOfAnotherRoutingDomain` |
| One VM can make its hypervisor drop all fragments, on both datapaths | open | `TestIncompleteDatagramsOfOneTenantDropNoFragmentOfAnother`; [kernel-fragments.md](kernel-fragments.md) |
| One port's ARP requests can hide a move in a provider network | fixed | `TestARPOfOnePortCannotExhaustTheSharedMeters` |
| On the kernel datapath, a port's ARP is an upcall without a meter, and a foreign port's reaches the physical network above its limit | fixed | `TestKernelDatapathMetersARPBeforeItsUpcall`, `TestKernelDatapathMetersTheARPOfAForeignPort` |
| A former holder of a virtual IP in a provider network keeps it from a floating IP or a physical machine, or after its pair is removed | fixed | [former-holder-in-a-provider-network.md](former-holder-in-a-provider-network.md) |
| Enabling port security does not cut an inbound connection | open | `TestEnabledPortSecurityCutsAnInboundConnection`; [enabled-port-security.md](enabled-port-security.md) |
| Ten ports with pairs can hide another tenant's move of a virtual IP | open | `TestAnnouncementsOfTwoTenantsHaveSeparateMeters`; [arp-flood-of-one-port.md](arp-flood-of-one-port.md) |
| Other tenants can exhaust the quota of a shared network's tenant | inherent | That quota bounds the network's size on a switch, whoever owns the ports. They share its addresses in the same way, each within its own quota, and the refusal names the quota. |
| The number of tenants is unlimited | no broken promise | Only a writer creates tenants, and a writer may change every tenant's intent. Quotas separate the tenants of one orchestrator, not its callers. |
| A cut UDP connection stays cut after its rule returns | no broken promise | It resumes: `TestCutUDPConnectionResumesWhenItsRuleReturns`. |
| A cut UDP connection stays cut while its ends send, although the rules admit it the other way | open | `TestCutUDPConnectionCanBeOpenedTheOtherWay`; [connection-owners.md](connection-owners.md) |
| The userspace datapath drops a datagram of more than 32 fragments, and gives fragments and SCTP no ports | inherent | Open vSwitch 3.1 does not report them, and the pipeline fails closed: [flow-pipeline.md](flow-pipeline.md). A range from 0 was the exception, and is fixed: `TestPortRangeFromZeroAdmitsNoFragmentOfAnotherPort`. |
| On the userspace datapath, a new owner's TCP connection can fail if it repeats the tuple of one that was left open | inherent | Conntrack calls the packet invalid before any flow sees the owners, and no flow can delete an entry. A flush by address has a window and walks the table on each switch: [connection-owners.md](connection-owners.md). |
| Fair sharing deletes conntrack entries, on the userspace datapath all of one port | inherent | A full table has space for another tenant only if entries are deleted: [connection-limits.md](connection-limits.md). A port with a fixed limit is exempt. |
| Related ICMP errors need no rule, but a gateway VM's were dropped | fixed | `TestServerGetsTheErrorsOfAGatewayPort`, `TestPathMTUDiscoveryOfAServer` |
| Related ICMP errors need no rule, but on the kernel datapath those toward the acceptor pass only a rule without protocol and remote | open | Fixed for "fragmentation needed". `TestKernelDatapathPassesAnErrorToAServerUnderItsRule`; [path-mtu-for-servers.md](path-mtu-for-servers.md) |
| A former owner's connection "neither admits nor blocks" the new owner, despite the hash and the repeated TCP tuple | open | The two rows above on the hash and the TCP tuple. For a floating IP it is fixed toward provider ports, `TestConnectionToAFloatingIPEndsWithItsPort`, and open for a client behind a floating IP, `TestConnectionBetweenFloatingIPsEndsWithItsPort` and `TestConnectionOfAFloatingIPEndsWithAProviderPort`. |
