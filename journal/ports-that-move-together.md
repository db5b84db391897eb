# Ports that moved together lost their connections

**Found by** an independent tester, a model.

**Symptom.** One transaction moved a client and its server, the only ports of their routing domain, without `migration_target`. Afterwards 0 of 10 TCP connections worked.

**Cause.** The former hypervisor loses the network in that write, and [asked for the new location](move-without-target.md) only where the domain had ports before. Those hypervisors had lost the network too, or there were none.

## Options

All but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| Ask every hypervisor | A deleted port looks like a moved one, so each deletion would cost 4,000 frames for each attempt. |
| Ask the controller, or store the former hypervisor | A new request or field, which mixed releases lack. |
| **Both agents use the same three hypervisors, chosen from the tunnel IPs by the port's owner hash** | Every view has that list, and the existing messages suffice. |

**Fix.** An agent reports each port that arrives without a migration to those three, three times. They remember it for two minutes, and the former agent asks them beside its contacts.

**Tests.** `TestPortsThatMoveTogetherKeepTheirConnections`, and `TestWholeDomainKeepsItsConnectionsInAMove` with real packets.

**Cost.** Up to nine small frames for each port that is bound, and for each local port when an agent starts. A port that leaves now costs a listing of its zone even if it was the only one of its domain.

**Limits.** One of the three must run an agent of this release, and the two agents must see the move within about 30 s, or two minutes if the former one is the later. A hypervisor that is registered or deleted in that time changes the choice.
