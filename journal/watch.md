# Watch, port status and certificate expiry

A compute service must know when a port forwards, and a driver must follow the intent. Both would have polled a `List` of 45 MB. Nothing here may slow the apply loop, a failover or a cold start.

Only the designs with numbers were built. The others were rejected on paper.

## The feed of changes

| Option | Outcome |
|---|---|
| Replay the Raft log for each watcher | An entry is a request, not its effect: it may be rejected, repeated or uploaded in slices, and a filter needs the old form. |
| A queue for each watcher | The apply loop would pay per watcher, and a slow one would hold memory. |
| Queue the changes, and export each once on another goroutine | Built first. `BenchmarkFeed`: 0.11 µs per change on the apply loop, and 1.7 µs beside it. That looked free. In a profile at ten times the size, with cold caches, it took 0.15 to 0.22 cores per controller and a quarter of a non-voter's allocations, without any watcher. |
| Export only while there has been a reader | A watcher could not resume on a controller that had none. |
| **Queue the changes, keep their stored form, and export a segment when it is first read** | Chosen. 0.11 µs on the apply loop and 0.4 µs beside it. The first reader pays 3 µs. |

A resolved resource refers to numbers, and the state has moved on when it is encoded. `intent.Names` is therefore a private copy of the number tables, which follows the same changes. The feed has the copy at its oldest version, and replays the few changes of names up to the segment that is read. Filters compare 64-bit hashes with a random seed, so a watcher decodes nothing and copies bytes. The hashes come from the kinds' descriptors.

The feed keeps the old form too. `List` at an earlier version lists the current state and reverts the page's later changes. Keeping a snapshot between pages would have made the apply loop copy pages, and tied the caller to one controller. The price is up to 64 MiB per controller, of which it uses a fraction until the changes are read.

**100 watchers** of all changes, `bench --scale 0.1 --rate 2000 --scenario steady`, 20 s, alternating, everything on 8 nearly saturated cores of a shared machine:

| Watchers | p99 in ms, three seeds | Cores per controller |
|---|---|---|
| 0 | 19.5, 29.0, 20.8 | 0.82 to 0.85 |
| 100 | 31.2, 23.3, 24.9 | 0.86 to 0.87 |

The ranges overlap, and the noise is too large to exclude a difference of a few milliseconds. One run each at full `nalora` size, on 32 quiet cores, gave a p50/p99 of 13.8/20.3 ms without and 14.7/23.2 ms with them, at 1.85 and 1.89 cores. All these runs had the first design. Three more pairs of small runs with the last design, disturbed by stolen CPU time, gave 22, 41 and 30 ms without and 36, 41 and 33 ms with them. Each watcher of the small runs got 215 kB/s. In a `chaos` run the checked watcher got all 16,136 transactions, with no compaction.

Connect frames a stream with binary lengths, which `curl` cannot write or read conveniently. A plain JSON request now gets JSON lines. That made the authorization test hang for ten minutes, because it had relied on the status 415.

A `List` filtered by a network of 500,000 ports collected and sorted the whole index for each page. It now scans the table when the index is large: 0.8 s for all pages, against 0.5 s unfiltered, in the state machine alone.

## Port status

Agents already reported their switch's version and a bitmap of unusable slots. A port is active if that version is at least the port's and its bit is clear, so no new report was needed.

| Option | Outcome |
|---|---|
| Statuses in the log | A cold start would commit 220,000 of them. |
| Masters push to all controllers | It costs traffic in every failover, whether or not anybody asks. |
| **A controller pulls the changed reports while it has callers** | Chosen. Rounds are shared, and at least 50 ms apart. |

An idle agent reports once a second, so a round also asks the switches with pending ports for a report. From the answer of `Apply` to `active` in a watch: 76 ms in the median, 94 ms at most, of 20.

**Resumption.** Statuses have no global order. A watermark over all masters would stall at a dead master or a stuck switch. Sending every port again would put about 9 MB per watcher into a failover. A resumed stream instead has the ports that changed or are not active, and the client infers the rest. This needs no agreement between controllers.

Wrong guesses:

- *A report that stays valid for 5 s hides a failover.* Not on a controller that was first asked during the failover, which is where the dead controller's watchers go. The cluster test saw `unknown`. Such a controller now waits up to 2 s for an agent that may be moving.
- *One table of all ports serves every watcher.* At `nalora` size under load, the first watch of one hypervisor took 1.2 to 1.4 s. With a table of its own it takes 0.08 to 0.11 s.
- *A report that is newer than the port's version is as good as one of that version.* The port may have left that switch since, which clears its bit. An independent audit saw a port without an interface as `active` for a moment, 70 to 500 times per run. A status now counts only if the port has not changed after the report was read.
- *The two lifetimes of 5 s overlap.* The master's and the follower's added up, so a silent agent stayed `active` for 10 s. The master now states the report's age.

Through two leader crashes at `nalora` size, with 400 agents and two watchers of all ports, no port of a running agent became `unknown`, and no status was repeated. The p99 during the faults was 15 and 21 ms, against 14 and 12 ms without watchers, on 8 shared cores. The table took 70 to 100 MB.

## Maintenance

It is a cluster setting, like a drain. As a field of the hypervisor, the next `put` by the cloud's software would have cleared it.

## Certificate expiry

Every handshake passes one verification function, which records the chain's end. That is wrong for agents: a session outlasts a renewal by months, and 4,000 warnings would stay. An agent therefore reports its current file, and only while that expires soon. A fixed 30 days would always warn of a 24-hour certificate, so the period is at most a third of the validity.
