# Two tenants shared a network between a held and an adopted switch

**Found by** reading: [incarnation-numbers.md](incarnation-numbers.md) listed it as a limit.

**Symptom.** A network of red is backed up and then given to blue. After a restore and the adoption of one switch, red's port there exchanged packets with blue's port on the held switch. A switch that is merely cut off during the change does the same.

**Cause.** A network keeps its VNI and its tag when its tenant changes, and a tunneled frame carries nothing else.

**Fix.** From feature version 4, a change of tenant XORs the tag with the 32-bit hashes of both tenants' names. The tag thus depends only on the first and the present tenant. Once the operator has repeated the change in the restored cluster, held and adopted switches agree again. A new VNI was rejected by reasoning: every index of the intent has the number as its key.

**Tests.** `TestHeldSwitchExchangesNoPacketWithTheNextTenantOfANetwork`, with real packets, and `TestTagFollowsTheTenantFromFeatureVersion4`.

**Cost.** Two more flows for each local port of such a network. During the change, two switches exchange no packet of the network until both have it, which lasts for as long as an agent is down. A change made before the raise leaves the tag as it was. The tag is no secret, so it protects against the accident, and not against a tenant who computes a MAC for it.

**A regression.** An independent tester, a model, showed that this also cut off the unchanged ports of other tenants in a shared network. A network that stays shared admits both tenants anyway, and now keeps its tag (`TestNetworkThatStaysSharedKeepsItsTag`). So does one that is shared, given away and made private again in three steps.
