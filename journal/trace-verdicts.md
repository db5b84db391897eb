# Wrong verdicts of `trace`

**Found by** two independent testers, both models.

| Symptom | Cause | Fix |
|---|---|---|
| "Dropped on hv-1", while that switch was cut off and still admitted the packet | Only other verdicts were checked with the agents. | A drop is `unknown` unless every switch on the path holds the version. |
| `external` for a packet from one floating IP to another whose rules drop it | The trace ended where the switch asks its agent for the next hop's MAC, and looked for a receiver only in the source's own network. | It continues with the MAC of the bound port or floating IP that has the address, and looks in the network in which the packet left. |
| `unknown` for a bound port whose IP another port lists as an address pair | The same request to the agent. | The same. |

**Cost.** A drop now waits for the agents like any other verdict, and is `unknown` on a hypervisor without an agent. Both exit with 7.

**Not covered.** A switch that is not on the intent's path is not asked, such as the former host of a source port that is now unbound. `apply --wait` answers for those.

**Tests.** `TestTraceConfirmsNoDropOnASwitchThatLacksTheIntent`, and the cases of `client` and `pair` in `TestVerdictsAndErrors`.
