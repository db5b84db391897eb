# The differential test with real packets

## Problem

`263e271` passed its whole suite and still delivered one tenant's packets to another. The suite compared flows with flows, and traced packets through a model of Open vSwitch. The few tests with real packets were fixed scenarios on one datapath. The faults were in what the model leaves out: conntrack state that outlives its owner, fragments, the datapath's cache, and numbers after a restore.

## Decisions

**TAP devices, not namespaces with sockets.** The test holds the VM's end of every interface. It writes exact frames and reads everything, so "nothing else arrived anywhere" is one comparison of bytes. A namespace costs five process starts, which took 8 to 10 s for each VM in the guest with three controllers.

**Sets of states in the oracle.** A packet that is sent during a change may meet the old or the new table, and may leave conntrack state either way. The oracle keeps, for each port and connection, the set of possible states, and a verdict is "must arrive", "must not" or "may reach this interface". A packet whose path the change alters makes its state unknown, which would hide a missing flush. So only half of the connections send such packets.

**Idle threads as the proof of a drop.** Options for "this packet will never arrive":

| Option | Result |
|---|---|
| Wait 500 ms, as the older tests do | Thousands of drops for each seed; wrong on a busy machine |
| A marker packet behind the probes | An unbound interface can pass no marker, and on the kernel datapath a cached flow overtakes an upcall |
| Two scans of `/proc/PID/task/*/{syscall,schedstat}` that show every forwarding thread blocked in `poll`, with no run in between | Chosen |

The first version also scanned the main thread on the kernel datapath, and kept revalidation at 100 ms. At a load average of 110 on 32 cores, a step then took 30 s instead of 3 s. Both were changed together, so their shares are unknown.

**One controller in the guest.** Three idle controllers used 1.5 of the 2 emulated cores. The TSC as clock source made process starts 4 times faster but did not change that, nor did `GOMAXPROCS=1`. The failover there is therefore a kill and a restart. The userspace run has three controllers.

## What it found

| Finding | Outcome |
|---|---|
| With the new owner marks, an ICMP error from a connection's client overwrote the mark, and the server's next reply was dropped. Open vSwitch skips a `move` from `ct_nw_src` when the state is `+rel` without `new`, `est` or `rpl`. | Fixed in the pipeline |
| On the kernel datapath the same packet has no original tuple at all: its megaflow has no `ct_tuple4`. It passes only rules without a protocol and a remote. | Documented. Admitting it without a rule would let a client whose rule was removed keep sending to the server. |
| The userspace datapath's reassembly queue, 1,000 fragments for all tenants, filled with incomplete datagrams after 15 to 23 steps in about a third of the seeds. All fragments on that hypervisor were then lost. | Documented; the oracle counts the queue |
| On the kernel datapath, 3 of the first 14 seeds lost a TCP ACK to an address's new owner. A SYN to the former owner had left a half-open entry, and conntrack rejects the ACK before the owners are compared. | The oracle was too strict: no handshake had completed. It now leaves that ACK open. |
| One UDP packet was missing in a guest with one CPU, while `ovs-vswitchd` logged stalls of 2 to 3 s. | Cause unknown. The 5 s wait for late frames began before the switches were idle, so a stall could use it up; it is now a count of attempts. |
| Once, on the kernel datapath, a TCP packet that its sender's rules deny arrived during a change that lets the receiver open that connection. | Inferred, not reproduced: the agent [held it](paced-writes.md) until its write, and the next pass opened the connection, so the replay passed as a reply. The checker now accepts exactly that order, and lists a failed packet's later history too. A second reader (a model) checked it. |

## Gateways

The uplinks are not connected, and a stall of 600 ms would move a gateway between live candidates. Half of the gateways therefore get a first candidate that has no host: the election, the learned flows and the agent's ARP are all needed, and the holder is still certain. The IPv6 run sends through gateways too.

| Finding | Outcome |
|---|---|
| The oracle excused an opener's ICMP error under a shared group. Open vSwitch skips the move of the remote address for it, so the switch looked up the tenant of the local one. | Fixed in the pipeline; the exception is gone |
| With two gateways on one host, the first outbound packet of a step was lost in 3 of 12 runs. I suspected the learned flows. | Nine packets had waited for one next hop, and the agent holds eight, as documented. The test sends eight at a time. |

MTUs, provider ports and floating IPs on virtual IPs are final phases, so the earlier steps of each seed are unchanged. In 11 seeds of each family they found no fault in the flows, and one in the docs: no length is checked between two networks with the same MTU. Provider ports talk only to the outside, and the last two phases ignore ARP.

## Wrong guesses

- Open vSwitch died in the middle of runs. It was `Pdeathsig`, which fires when the forking *thread* exits; killing an agent ends a thread. The daemons now start from a thread that never exits.
- On some boots the kernel datapath lost every upcall. I suspected a stale megaflow, then the agent's new `dpctl` calls; an older binary failed too. `ovs-vswitchd` 3.1.0 logs `Overriding n-handler-threads to 0` until the monotonic clock reaches 10 s, and the handlers that it starts then have no sockets. The guest now runs in a time namespace that is 60 s ahead.

## A panic under systemd

Go exits with 2 on a panic, and 2 is also the usage error that the units do not restart. `debug.SetTraceback("crash")` would end a panic with SIGABRT, but it first prints every goroutine, thousands in a controller, while the connections stay open (not measured). A daemon under `Type=notify` now exits with 78 on a usage error instead, and keeps 2 in a shell.

## Fifty new seeds

On `7ec2d18`, `-seed 1000 -seeds 50 -parallel 12` passed on both datapaths at the first attempt, in 472 s on 32 cores, with the oracle unchanged.
