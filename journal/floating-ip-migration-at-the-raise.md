# A raise cut off the floating IP of a migrating port

**Found by** reading, by a model, and reproduced with real packets.

**Symptom.** A port with a floating IP was migrating, the target's agent was stopped, and the cluster was raised to feature version 4 with `--allow-unchecked`. The guest on the target then answered 0 of 6 pings.

**Cause.** At version 4 a packet from a floating IP has a [multicast source MAC](outside-source-as-member.md) until its output, also in a migration's copy. A table of version 3 does not replace it, and the guest's bridge dropped such frames.

**Fix.** The raise is refused while such a port has an unchecked hypervisor, as for [aliases](alias-at-the-raise.md). The flows stay, because the receiver needs that mark for its rules.

**Test.** `TestRaiseWaitsForBothAgentsOfAMigratingFloatingIP`.

**Cost.** The operator must start the agent or end the migration. Copies can still be lost while only one of the two switches has written the raise, or if an agent stops between the check and that write.
