# What a checkpoint costs the changes

## Problem

A rehearsal of `nalora-10x` on separate machines (`1dea3b9`; 15 non-voters with 6 vCPUs and 1,000 agents each) had staleness spikes of 200 to 900 ms.
Most coincided with a checkpoint or a collection. A checkpoint of 550 MB took 4 to 6 s, and nine of ten false verdicts followed one by 0.2 to 2.1 s,
while that machine's network stood still for 70 to 150 ms.

The CPU profiles showed that 85% of a checkpoint was the `write` system call. Encoding took 0.4 s. These virtual machines return free memory to their
host, so each new page of the cache is a fault there. Their file systems also discard freed blocks.

## Options

`stateMachine.Apply` at 20,000 changes/s for 5 s, open loop, on 6 cores with the 10x intent and no agents. Three alternating runs; no collection ran.

| Checkpoint | Snapshot held | Apply loop busy | p99 | Allocated |
|---|---|---|---|---|
| None (one run) | | 51% | 6.6 ms | 373 MB |
| Streamed to a writer that sleeps | 6.1 to 6.5 s | 60 to 67% | 4.9 to 11.7 ms | 830 MB |
| Encoded into memory on three goroutines, and written later | 0.26 to 0.36 s | 49 to 56% | 4.5 to 8.3 ms | 960 MB |

Wrong guess: I took the page copies for the cause, and built the third row. They cost about a tenth of a core and no latency. The encoded copy
allocates more than they do, in one burst, so it would start more collections. It was not kept.

Chosen:

- **Direct I/O.** `dd` wrote 550 MiB in 0.8 s with 0.2 s of CPU time. The first read of the file then fills the cache, which took 1.7 s, and a restart pays that.
- **An obsolete checkpoint is truncated in steps** after it is unlinked, so that the disk gets no discard of 550 MB. Whether the discard or the freed cache stopped the network is not known; both are gone.
- **The interval assumes at most 100 MB/s,** so the faster write does not make checkpoints more frequent. A restarted controller also no longer writes one during its replay.

In the next rehearsal (`9645aa4`), the checkpoints that I read in two controllers' logs took 1.6 to 2.2 s. Other changes came with it, so the gain in latency is not measured by itself.
