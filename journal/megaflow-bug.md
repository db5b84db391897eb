# A deleted rule that stays in the datapath cache

## Problem

On the userspace datapath of Open vSwitch 3.1.0, a rule for UDP port 1000 was widened to all UDP and then deleted. The stream still passed 15 s later, while the table was right.

## Cause

Upstream commit `9c600710b`, "dpif-netdev: Fix dpif_netdev_flow_put", is in 3.0.5, 3.1.3 and 3.2.1. After the widening, the stream's narrow megaflow is still correct and stays. Another port then gets a wide one that overlaps it. After the deletion the revalidator modifies both, but the datapath finds the megaflow to modify by looking up its packet. It can find the wide one twice. The revalidator believes that the narrow one drops, and traffic keeps it alive.

My first test passed on the faulty release. The lookup takes masks in the order of their creation, so the wide mask must be older than the narrow one. The test now starts a stream to another port first. It fails on the first release and on this one without the remedy.

## Options

| Option | Cost or defect |
|---|---|
| Require 3.1.3 | Debian 12 ships 3.1.0. |
| Make every megaflow match the same fields, so that none overlap | Every datapath and version pays, and every field that any action reads must be listed for it to be sound. |
| Disable megaflows | An upcall for every connection |
| Empty the cache after each write | A switch takes about 90 writes a second at peak load, nearly all unrelated to its traffic. |
| **Empty the cache after a megaflow was modified** | Chosen |

The userspace datapath installs megaflows without `dpif_flow_put`, so that coverage counter counts exactly the operation that can go wrong. The agent reads it every 100 ms, only on a userspace datapath of an affected version. This needs no hook in the write path, and covers a crash of the agent: a new agent empties the cache once. Threads publish counters about once a second, which bounds the delay. In two runs, the stream had stopped 0.14 s and 0.22 s after the revalidation.

Three commands empty the cache. I chose among them by reading the 3.1.0 source:

- `revalidator/purge` runs beside the revalidators, and skips a megaflow that one of them has locked. Upstream later made it pause them (`f330d7a31`).
- `dpctl/del-flows` leaves the revalidators' keys, which keep the same megaflows from being installed again.
- `upcall/enable-megaflows` stops the revalidators first. Its side effect is to undo `disable-megaflows`.

With a packet every millisecond across a tunnel, 100 calls of the last lost none of 1,890 packets. The longest gap was 12 ms, against 8 ms for 100 calls of `version`. I did not measure a cache of many thousand megaflows, nor DPDK, where upcalls fail while the threads restart.

## A large cache

That flush was cheap only for a small cache. With 13,700 megaflows, one migration a second of a peer with traffic lost 2.5% of all guests' packets, and caused 10,800 upcalls a second.

| Option | Result |
|---|---|
| Delete the affected megaflows with `dpctl/del-flow` | Rejected by the source: the revalidator's key stays, and the agent would first have to dump the cache. |
| Dump the cache after a modification, and flush only if two megaflows overlap | Not built. The dump is 9 MB of text, on the thread that forwards. |
| Flush tenant by tenant | Not built. Each step is a revalidation, and the largest tenant has most of the cache. |
| **Make the revalidator delete instead of modify** | Chosen |

`revalidate_ukey__` deletes a megaflow if its new translation reads a bit that its mask lacks, and a deletion finds its megaflow by ID. A **marker** is the action `move:NXM_NX_PKT_MARK[n]->NXM_NX_PKT_MARK[n]`, which reads one bit and changes nothing. Only the packets that reach the flow get that bit in their mask. A match on `pkt_mark` would not do: the classifier tests it in its first stage, for every packet of the table.

The flush stays as it was, so a case that no marker covers costs packets but never leaves a revoked flow. I found the cases in the log of `dpif_netdev`, one after another:

| Change | New path | Marker |
|---|---|---|
| A migration, with or without a target | The put flow in table 65 or 60 | The next of four bits |
| A deleted rule or peer | A [miss flow](paced-writes.md) | The next of four bits, in every bundle |
| An address with another owner | Table 26 | Its flows are put again with the next bit |
| A local port that leaves | The drop flows of its tables | One constant bit |
| Another holder of a virtual IP | The learned flow | The next of four bits |

The miss flows first had a constant bit, and so caused flushes of their own: the controller action holds the packet's registers, and a denied stream's megaflow was modified whenever its address changed owners. Three of 16 runs of the test showed that. Four flows now lead to the 256 metered ones, and only those four are put again.

The migration then lost no packet and caused 3 upcalls a second. Ten rounds of a rule's and a local port's deletion and addition went from 30 modified megaflows to none.

**Cost.** Each bit is another mask in the datapath, up to five for each present one. I did not measure that per packet. Every bundle also deletes the megaflows of dropped packets.

**Admissions.** A stream that a new rule or member admitted was still modified if its new path read no further field, as with IPv6. A marker on table 35 would have deleted the whole cache when it was first set. That bit is therefore part of the pipeline from feature version 5: see [cache-generations.md](cache-generations.md).
