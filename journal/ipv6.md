# IPv6

**Tables.** IPv6 shares the security groups, the conjunctions, the owners and switching with IPv4. Its lookups have their own tables, because `xxreg3` overlaps `reg14` and the learned flows' registers, and so that no IPv4 packet meets a further subtable there. It adds 104 static flows to a switch.

**Neighbor discovery** had three options:

| Option | Outcome |
|---|---|
| A flow answers, as for ARP | It needs `nd_reserved` and `nd_options_type`, which the kernel datapath lacks. |
| The agent answers everything, as OVN does | Every guest loses its neighbors within a minute of a stopped agent. |
| The switch checks the solicitation and passes it to the one guest with the address | Chosen. A router has no guest, so the agent answers, and the switch also reflects the solicitation, which updates the asker's cache without the agent. |

Forged advertisements, redirects and fragmented neighbor messages need no flow each: whatever is not a valid solicitation or neighbor advertisement goes to conntrack, which finds it invalid.

**Advertisements** are per port and follow from the view alone, so a migration or a restart changes none. The flag for SLAAC is set only if the port may use the resulting address; otherwise the guest would prefer a source that port security drops. DHCPv6 has no state either: firmware, boot loader and operating system ask with different DUIDs, and all get the port's addresses. ISC `dhclient` 4.4.3 bound and renewed a lease in one manual run; the tests have their own client.

**Failed attempts.**

- Two partitions that produced one flow key broke views that arrive in slices. Such flows now differ by a rank.
- Open vSwitch ignores `ct_tp_dst` without `ct_nw_proto`, so the flow for later fragments exists once per protocol.
- The kernel run of the differential test delivered packets that had been dropped before a change. The cause was the agent's replay of recent misses, not IPv6.
- Two kernel tests once timed out on a connection that a `remote_group` admits, with seven guests on two cores and a build from before the feature was opened. They have passed since, also with seven guests on three cores, and the cause is unknown.

**Cost,** on one core of a busy machine. Each figure is the median of three alternating runs before and after the commit that concerns it; single runs differ by up to a factor of 2, so only the heap is exact.

| IPv4 only | Before | After |
|---|---|---|
| `BenchmarkLargeState`: heap of 220,000 ports | 144.0 MiB | 143.9 MiB |
| The same: move a port; create or delete one; derive all entries | 19.1 µs; 14.0 µs; 753 ms | 22.7 µs; 14.7 µs; 738 ms |
| `BenchmarkCompile`; `BenchmarkDiff/Replace3` | 1.42 ms; 143 ns | 0.96 ms; 160 ns |
| `BenchmarkApplyCold` | 777 ns | 823 ns |

A switch with 10,000 ports of one remote group has 30,632 flows of 39 bytes in memory. With both families it has 60,639, of 64 bytes on average, and computing and compiling its view takes 104 ms instead of 34.

**A gateway without IPv4** keeps the election in ARP, for 253.0.0.0 plus its router's number. A second election in neighbor discovery would have doubled the protocol. A hash of the IPv6 address would collide in one of 130 networks with 2,000 gateways. [Routed CIDRs](routed-cidrs.md) has the checks of a tenant's prefixes.
