# One transaction stalled an agent for 23 s

**Found by** an independent tester (a model).

**Symptom.** A group had 20,000 rules with different remote groups. One transaction put 3,000 ports on a hypervisor, each in that group and in one of its own. Another tenant's change then took 22 to 24 s, and the agent 2.7 GiB.

**Cause.** The plan of the slices built the set of reached partitions for each distinct combination of a network and groups: 60 million elements. A router with one new port in each of its networks had the same product.

**Fix.** Ports share one closure for each group, and one for all networks of a router. Each closure keeps its number of records that no view has yet, so a port's need is a sum over its groups. The sum counts a remote group once for each of the port's groups that names it, so a port can wait for a slice with fewer than 3,072 distinct entries. An exact union for each port would bring the product back.

**Test.** `TestPlanIsLinearInTheNewPortsAndTheirPartitions` bounds the allocated bytes for both shapes. In the tester's case the change now takes 0.1 s, and the agent 84 MiB.
