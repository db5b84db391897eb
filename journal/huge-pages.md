# Huge pages

## Problem

Two measurements pointed at 4 KiB pages.

1. During the first cold starts at `nalora`, half of the machine's time was in the kernel, faulting in 12 GB.
2. Linux frees a killed process's memory before it closes its sockets. Time from SIGKILL to the peer's EOF, three runs each:

| Resident memory | Sockets | First EOF | Last EOF |
|---|---|---|---|
| 10 MiB | 1 | 1–3 ms | |
| 300 MiB | 1 | 49–53 ms | |
| 600 MiB | 1 | 98–102 ms | |
| 600 MiB, huge pages | 1 | 7–8 ms | |
| 10 MiB | 1,600 | 5–6 ms | 31–32 ms |
| 600 MiB | 1,600 | 98–112 ms | 122–138 ms |

The second alone would break the 100 ms crash target. `internal/platform/fastexit` ([fast-election.md](fast-election.md)) was built for it in parallel and also works where huge pages are disabled. Huge pages cover what it cannot: other architectures and an OOM kill.

## Design

The machine's policy is `madvise`, and Go gives no advice. The runtime keeps its heap mapped and allocates from the lowest free address, so one large allocation that is advised and freed at start-up marks the range that the heap will use. The alternative, reading `/proc/self/maps` periodically and collapsing ranges, copies memory under the address-space lock while serving.

## Gain

Cold start of 4,000 agents on a shared, busy machine, single runs: 9.0 and 9.1 s before, 5.8 s after. Fleet CPU in steady state did not change (12.4 and 12.7 cores), although fewer TLB misses were expected to show there.

## Beside `fastexit`

From SIGKILL to the EOF of a pipe, in ms: the median and range of five alternating runs, on a shared machine.

| Resident memory | Neither | Huge pages | `fastexit` | Both |
|---|---|---|---|---|
| 750 MiB, a controller at `nalora` | 182 (157–251) | 0.6 (0.4–8.6) | 0.4 (0.4–7.2) | 0.5 (0.3–2.2) |
| 5,800 MiB, one at ten times that | | 46 (30–51) | | 0.4 (0.2–0.9) |

At `nalora` either suffices. `fastexit` stays for large controllers, and for hosts whose policy is `never` or whose memory is too fragmented for huge pages.

## A mistake

The first version used `make([]byte, size)`, on the belief that Go does not clear fresh memory. It clears the *whole* allocation if its first page was used before, which happens after any collection. A starting process could thus touch 4 to 16 GiB. It was found while looking for the cause of machine-wide stalls in parallel `chaos` runs; a test then reproduced it (1.09 GB resident after advising 1 GiB). Whether it caused those stalls was not established. `strings.Builder.Grow` never clears.
