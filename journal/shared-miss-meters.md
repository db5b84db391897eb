# Single packets that a shared miss meter drops

## Problem

With `ovsload --busy-probes`, 3 of 84 single packets for a new rule were lost. The tenant's size seemed to be the cause, and is not.

An agent that logged each miss and each write lost 1 of 50. It had received that rule 21 ms before the packet, got no miss for it, and wrote the rule with the next batch, after 1.5 s. The receiver had slot 1. The port that each trial deletes and creates takes the next slot, and had 65 in that trial. Its rules drop a stream of its packets, which keeps its meter empty, and slots that are equal modulo 64 share a meter. A run of 14 trials passes slot 65 once.

## Options

| Option | Result |
|---|---|
| The scheduler follows each meter's level, and makes a rule urgent while the meter of one of its ports is nearly empty | Built and removed: see below |
| More meters | Not built. Slots advance with each new port, so collisions only become rarer, and each meter needs five flows. |
| A meter and five miss flows for each local port | Not built. The miss flows would no longer be a fixed set, which the read-back and a restart rely on. A port's own dropped stream would still empty its meter. This is the fix for the sharing. |

The first is the commit "pacing: make a rule urgent while the miss meter of one of its ports is empty". To make every trial collide, both builds had one meter for all ports. Three alternating runs of `ovsload --trials 8 --busy-probes cache=5000 updates=100 latency`, on 3 cores of a loaded machine:

| | Before | With that commit |
|---|---|---|
| Single packets lost, of 8 | 1, 7, 7 | 0, 3, 4 |
| A deleted port stops its stream: median, ms | 46, 41, 50 | 599, 574, 584 |
| A deleted rule stops its stream: maximum, ms | 30, 34, 31 | 668, 897, 527 |

The unused rules spend the credit of their tenant, as in design B of [paced writes](paced-writes.md). One tenant's dropped stream would then delay another's revocations, which is worse than a lost packet that the guest repeats.

## Fix

At feature version 6 each local port has a meter and one flow in table 97. They belong to the view's table, so the agent's miss flows stay a fixed set, and keep only the packets of no port. Eleven static flows lead there from the miss tables, and name the point in a register. The meter is a property of the controller action, because an instruction would drop the packet whose copy it reports. `TestPortsOfTwoTenantsHaveSeparateMissMeters` passes. The measurement above was not repeated.

A port's own dropped stream still empties its meter. With a third meter for each port, a host reaches the [defect of Open vSwitch 3.1](refused-and-changed-meters.md) with about 310 ports instead of 470. The port's meters for ARP or for the agent could not serve, because another tenant's denied stream would then stop its ARP or DHCP.
