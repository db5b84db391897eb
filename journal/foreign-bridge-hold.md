# A foreign bridge was taken without an adoption

**Found by** an independent tester, a model.

**Symptom.** An agent held the bridge of another controller. After a reboot, or a failover during a restart of `ovs-vswitchd`, it pinned
the bridge, deleted the foreign Geneve port and every returning flow, and showed as `current`. An adoption also overwrote a foreign
meter that its preview had not listed.

**Cause.** The hold was decided anew at each snapshot, from the flow count of that instant. Every bridge is empty after
`ovs-vswitchd` starts. The preview covered only the bridge's database settings.

**Fix.** The switch records the first evidence of another controller in the state directory, with the bridge's UUID. It cannot use the
bridge's `external_ids`, which are foreign too. Evidence is a flow, a meter, an OpenFlow controller, a Geneve port or OVN's keys; the last three
survive a reboot that the agent has never seen. The switch checks again at the first write, and the agent turns a refusal there into a hold.
The preview now lists meters, patch ports, the fragment mode, reassembly and the conntrack zones.

A second tester found that a deleted bridge stayed held until the next snapshot. The agent now writes to its empty replacement at once.

**Tests.** `TestDeletionOfAForeignBridgeEndsItsHold`, `TestForeignBridgeNeedsAdoptionAfterAReboot`, `TestPreviewListsMetersFragmentModeAndPatchPorts`,
`TestHeldBridgeStaysHeldWhileItIsEmpty` and `TestSwitchThatProvesForeignAtTheFirstWriteIsHeld`.

**Cost.** Deleting the foreign flows by hand no longer ends a hold; `adopt` or a new bridge does. An empty bridge without any of the
evidence is still taken at once, because provisioning tools create such bridges for the agent.

**A bridge whose only sign was a meter got `OpenFlow14` before it was held**, found by another tester, a model. The agent could list meters only with that version. It now lists them with OpenFlow 1.3 or 1.5, if the bridge allows one (`TestForeignBridgeWithOnlyAMeterKeepsItsProtocols`).
