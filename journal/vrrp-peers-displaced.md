# Ports without port security displaced a VRRP peer

**Found by** an independent tester, a model, as a regression. With 32 such ports in the network, 0 of 5 advertisements reached the one peer that listed the same address.

**Cause.** The [bounded search](costly-tenant-shapes.md) for peers started with the widest pairs, and stops at 32.

**Fix,** at every feature version. It starts with the pairs within the sender's own, and takes wider ones by descending length. `TestWidePairsDisplaceNoVRRPPeerWithTheSameAddress` shows that. It costs nothing that was measured.
