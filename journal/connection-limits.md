# Sharing the conntrack table

## Problem

The first release set no limit, and one tenant could fill the table. The second gave a port 1/16 of it and a tenant 1/4, in equal parts among its ports. That had three faults:

- A VM of a tenant with 33 ports on the host lost its 1,025th connection with the table 0.4% full, and no command or log said so.
- On the kernel datapath, a host that tracks its own packets added two entries for each tunneled connection, outside every zone. A tenant with a share of 512 held 1,530.
- The limits stayed in force after a downgrade.

A fixed partition must choose between waste and overcommitment, so no other divisor fixes the first.

## What the datapaths offer

Read in Linux 6.1.197 (`nf_conncount.c`, `openvswitch/conntrack.c`) and Open vSwitch 3.1.0 (`lib/conntrack.c`):

| | Kernel | Userspace |
|---|---|---|
| Cost of a limit | A commit looks up the zone's other connections, up to once a jiffy | One counter |
| The limit's count | Lacks connections from before the limit and those in `TIME_WAIT`. Drops dead ones 64 at a time. | Exact, from the limit's creation |
| Listing entries | A netlink stream | One text, built on the main thread |
| A full table | Drops an unassured entry if it finds one | Refuses |

So a kernel limit is neither free nor a bound on the zone's entries. Its cost is not measured: the kernel datapath runs only under emulation here.

## Options

| Option | Result |
|---|---|
| Fixed parts, with a report and an override | Still drops while the table is empty |
| One high limit per port | A tenant with two ports fills the table, and each busy VM pays the kernel's lookups |
| A meter on commits | Needs new flows. Bounds the rate, not the number. |
| Dynamic thresholds alone: at most 8 entries per free one | A flood that comes first keeps 8/9, since an established entry lasts for days. That leaves 29,000 of 262,144, less than one VM with 50,000 connections needs. |
| **Dynamic thresholds, and eviction down to max-min fair shares** | Chosen |

Only the last was built. Eviction also repairs what polling misses: a flood that outruns a pass, or one that fills the table while the agent is down. That makes it safe to lift the limits when the agent stops, so that none outlives the program that adjusts and reports it, and to leave the kernel without limits until the table is half full.

A factor of 8 leaves 11% of the table for the bursts between two passes. A factor of 1 would drop at half the table.

The override is a key of the interface rather than a field of the port, because the table's size is a property of the host, and because it then needs no feature version.

## Wrong guesses

- The userspace datapath first evicted only below 1/4 of the reserve. In a table of 6,144 a late tenant then stopped near 1,400 entries for good, since it had reached its own threshold before that point. The fraction of the reserve is exactly the fraction of its share that a tenant is sure to get, so it is now 1/2.
- `dpctl/flush-conntrack DATAPATH zone=N` fails in 3.1.0, which takes the datapath's name for a tuple. The flush uses OpenFlow.
- A report that outlasts its cause by 5 s named the wrong cause after an override was removed. It now belongs to the port's settings.
- The flood test on the kernel was slow, and ended with a few connections missing. The limits were not the cause. The guest ran in a time namespace, whose offset made each used datapath flow seem idle for 60 s, so 38,823 of 72,041 lookups missed and SYNs waited for over a second. A repeated SYN then restarted the handshake of a socket that the test had already freed. Without the namespace, the first 1,100 connections take 5 s instead of 36.

## Not solved

- The userspace datapath loses a whole zone at once. The flush walks the table on the main thread of ovs-vswitchd, and its pause is not measured. A port that holds most of the table for good reasons needs the override.
- An allowance lasts for one pass. In the small table of the quick test, 6,144 entries at 1,000 connections a second, the late tenant repeats 32 to 56 SYNs before it has all its 1,800 connections.
