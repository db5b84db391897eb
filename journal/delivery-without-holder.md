# An idle pair with its own MAC became unreachable after ten minutes

**Found by** an independent tester, a model. 630 s after a live migration or a restart of `ovs-vswitchd`, a gateway that still had its ARP entry no longer reached an idle container.

**Cause.** The learned flow that delivers with the pair's MAC expires unless the guest confirms it. Only the probes for the address's holder did that, and neither event leaves a flow for the holder.

**Fix,** at every feature version. The agent also probes for a delivery that has no such flow. `TestDeliveryWithoutAHolderFlowIsConfirmed` shows that. It costs one ARP request to the guest every 30 s, until it answers.
