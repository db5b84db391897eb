# A floating IP that follows a virtual IP

## Problem

Octavia and keepalived put a floating IP on an unbound port that only reserves an address, which guests claim through an address pair. A floating IP had flows only on the hypervisor of its port, so such a one had none.

| Option | Result |
|---|---|
| The agent reports the holder, and a controller moves the floating IP | Not built. A failover would need a majority, and liveness would become intent. |
| **Each port with that /32 pair has the floating IP's flows** | Chosen. The learned holder of the virtual IP decides which switch receives and announces it, so a move writes no compiled flow. |

## Cost

- The hypervisors of all those ports need the bridge mapping.
- A wider pair does not count: it would give each port with 0.0.0.0/0 the flows of every floating IP in its network.
- While the former holder's agent is down, its switch still answers ARP for the floating IP.
- Before the raise to feature version 5 it carries nothing, so waits and `verify` report it.
- `trace` says unknown, because no controller knows the holder.

**Tests.** `TestFloatingIPFollowsAVirtualIP`, on both datapaths, and `test_floating_ip_follows_a_virtual_ip` of the Neutron driver.

**One announcement that had no effect.** The differential test moves each virtual IP three times within a few seconds. In one run on the kernel datapath, on a busy host, no hypervisor answered for the floating IP after the third move, for 2 minutes. 18 runs on the userspace datapath passed. A second reader, a model, found a race with that result: the former holder's agent answers a probe while the claim is on its way, and the new holder's agent takes that answer for a later claim. That race is [fixed](crossed-claims.md).

This is open. A probe of the displaced guest would repair it, but needs a bound, or two guests that both answer would alternate without end. The differential test's guests answer no probe, so it repeats the claim once in exactly that state. Repeating it in any state, as a first version did, would have hidden an agent that ignores first announcements.
