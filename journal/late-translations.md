# A deleted port's late packet created its translation again

**Found by** an independent tester (a model). A guest kept sending while one transaction gave its address to another tenant's port. That port got the replies in 4 of 20 trials, and in 3 of 3 if the former port's agent was down.

**Cause.** The holder [deletes the entries](translation-owners.md) once, and cannot tell whose packet creates the next one.

**Fix,** at feature version 6. The receiving switch drops a packet from a gateway with source NAT unless its port has that connection. That depends on no other switch, so it also holds while the gateway's agent is down. Naming the sender's owner to the gateway would need a field that switches before the raise ignore, and the source MAC has none.

**Cost.** One static flow, two for each router with source NAT, one for each local floating IP, and one unused bit of an entry's key. A port that has lost its conntrack entries, as in a move without them, gets no reply through the gateway until it sends, even under an ingress rule. So does the next holder of a virtual IP that a port reserves.

**What remains.** Ports without port security, addresses with a floating IP or without a port, and clusters before the raise depend on the gateway's deletion alone. `TestLateTranslationReachesNoPortWithoutPortSecurity` is expected to fail.

**Test.** `TestTranslationEndsWithItsOwnerWhileTheAgentOfItsGatewayIsDown`.
