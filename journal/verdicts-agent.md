# Verdicts on the documented limits of the agent and its switch

A model checked each against the code.

| Limit or contradiction | Verdict | Evidence |
|---|---|---|
| In a large fleet, the 5 s bound needed a current controller with a weight | Fixed up to 20,000 hypervisors | [last-choice-controllers.md](last-choice-controllers.md), `TestVotersWithoutWeightServeInTimeWhenAllNonVotersFail` |
| The same, for 40,000 hypervisors on five voters | Open | `TestVotersWithoutWeightServeFortyThousandAgentsInTime` |
| An adoption can flush the table before its bundle | Inherent | Open vSwitch flushes when `fail_mode` or the controllers change. Without that change a restart would connect all ports. The preview names it, and an operator confirms it. |
| While an agent is down, DHCP, moves of virtual IPs and the translation of ICMP errors pause | No broken promise | The table stays and forwards. These are requests to a stopped process, and guests repeat them. |
| A port at its connection limit stays there after its agent's crash, and no tenant is limited after a stop | No broken promise | Open connections continue in both cases. [connection-limits.md](connection-limits.md) has the choice, and the eviction when the agent returns. |
| `verify` and `trace` miss the host's firewall and the underlay | Inherent | They send no packet, and the manual says what they examine. |
| They miss learned flows | No broken promise | The agent repairs those itself: [learned-flow-repair.md](learned-flow-repair.md). |
| Open vSwitch 3.1.0 could lose every upcall undetected | Fixed | [lost-upcalls.md](lost-upcalls.md) |
| Geneve is not authenticated | No broken promise | No guest can send an outer header, and the underlay is the operator's. [tunnel-peers.md](tunnel-peers.md) |
| Feature version 1 checks no tunnel address, zone or owner | Inherent | Its tables must equal those of the first release. The raise adds the checks. |
| On `netdev`, an interface reaches the host's stack until the agent has seen it | Inherent | Until it is attached, nothing marks it as a guest's. |
| A connection that opened during a migration stalled | Fixed | [young-connections-in-a-migration.md](young-connections-in-a-migration.md). It can still wait for one transfer. |
| A restart of the source agent reversed a UDP connection | Fixed | [restart-during-a-migration.md](restart-during-a-migration.md) |
| UDP that opened on a target was reversed if the source missed the start, or on `netdev` in an ordinary migration | Fixed | [restart-during-a-migration.md](restart-during-a-migration.md) |
| It still can be on `netdev`, if the source's agent is late or the guest's interface stays up there | Open | `TestUDPThatOpensOnAMigrationTargetKeepsItsDirection` |
| A target that got the migration late missed the connections | Fixed | [late-migration-target.md](late-migration-target.md) |
| A port that began a migration right after a move got no connections | Fixed | [migration-after-a-move.md](migration-after-a-move.md) |
| A migration that ends at once, or neither on its source nor on its target, loses them | Open | `TestDownloadSurvivesAMigrationThatEndsWithoutItsTarget` |
| A move without `migration_target` lost the direction of connections | Fixed | [move-without-target.md](move-without-target.md) |
| A late transfer replaced a live connection | Fixed | [late-transfer.md](late-transfer.md) |
| Ports that moved together lost their connections | Fixed | [ports-that-move-together.md](ports-that-move-together.md) |
| A port moved during its former agent's restart | Fixed | [move-during-agent-restart.md](move-during-agent-restart.md) |
| A port that returned to its hypervisor lost its connections | Fixed | [returning-port.md](returning-port.md) |
| An agent that restarted while a port was unbound lost its connections | Fixed | [restart-while-a-port-is-unbound.md](restart-while-a-port-is-unbound.md) |
| A restarted `ovs-vswitchd` got flows with the former port numbers | Fixed | [renumbered-ports.md](renumbered-ports.md) |
| A port moved while `ovs-vswitchd` restarted | Fixed | [move-during-switch-restart.md](move-during-switch-restart.md) |
| A returned port lost a new owner's connections in its next move | Fixed | [merged-connection-of-a-new-owner.md](merged-connection-of-a-new-owner.md) |
| One lost upcall kept an alarm | Fixed | [stuck-upcall-alarm.md](stuck-upcall-alarm.md) |
| A raise cut off the floating IP of a migrating port | Fixed | [floating-ip-migration-at-the-raise.md](floating-ip-migration-at-the-raise.md) |
| Queued fragments followed a port whose put changed its tenant | Fixed at feature version 4 | [queued-fragment.md](queued-fragment.md) |
| The same, if only its network is put | Open | `TestQueuedFragmentDoesNotFollowANetworkToAnotherTenant` |
| Connections survive a round trip through another tenant on another hypervisor | Open | `TestConnectionEndsWithARoundTripThroughAnotherTenant` |
| A reused interface name without an agent, and connections in a restart of `netdev` | Open | [switch-state-without-a-remedy.md](switch-state-without-a-remedy.md) |
| A new port without IPs inherited connections | Fixed | [transfer-to-a-port-without-ips.md](transfer-to-a-port-without-ips.md) |
| A move loses the direction without the former agent, for a port without IPs, and for other protocols than TCP and UDP | Open | `TestDeletedRuleCutsAConnectionThatMovedWhileItsAgentWasDown` shows the first. |
| A migration duplicates packets | No broken promise | IP permits duplicates, and only that port's two interfaces get them. |
| A migration turned off the TCP sequence check of `netdev` until a restart | Fixed | [tcp-sequence-check.md](tcp-sequence-check.md) |
| The check is off while a transferred connection lasts | Open | `TestMigratedConnectionLeavesTheSequenceCheckOn` |
| A migration was said to need no agent, although agents transfer its connections | No broken promise | The sentence was meant of the delivery of packets, and now says so. |
| A restart of the agent was said to drop no packet, although DHCP goes unanswered | No broken promise | The sentence was meant of forwarded packets, and now says so. |
