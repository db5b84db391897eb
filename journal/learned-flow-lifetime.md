# Learned flows were lost or kept at the wrong time

**Found by** an independent tester, a model. Each fix is in the agent, and works from feature version 3.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A virtual IP stopped working 610 s after its holder's agent stopped. | Only that agent can confirm it, and the flow expired. | A holder on another hypervisor stays while it is a candidate. | `TestRemoteHolderOutlastsItsAgent` |
| A deleted flow for a pair's MAC never returned, and flows that `ovs-ctl restart` restored were never updated. | The agent read the flows once, and then trusted its copy. | It compares them every 5 s. | `TestLearnedFlowsAreRepairedAndAdopted` |
| After a change of `vlan`, floating IPs used the former gateway's MAC for 28 s. | Next hops were kept by network. | They are deleted with the segment. | `TestChangedVLANIsAnnouncedAndForgetsNextHops` |
| A former virtual IP was unreachable for 47 s as a port's IP. | It had no neighbor flow, so it looked new. | A deleted holder is remembered for 10 minutes. | `TestFormerVirtualIPIsAnnouncedForItsPort` |
| A virtual IP could not be resolved between steps 2 and 3 of a migration. | Probes went only to the source. | They go to both. | `TestProbeReachesBothHypervisorsOfAMigratingPort` |

**Cost.** A switch with a provider network or a pair answers one dump of the learned flows every 5 s. An address that a remote guest has given up keeps its flow and its probe every 30 s, until another holder or the limit of 1,024 replaces it.
