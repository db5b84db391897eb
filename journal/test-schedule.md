# The schedule of the tests

**Problem.** CI took 26 to 31 minutes on 32 cores, and most cores were idle for most of it. The stages ran one after the other, because [overlapping them had failed deadlines](overloaded-test-stages.md).

One run of the earlier schedule, at idle priority beside other work:

| Stage | Seconds | Limited by |
|---|---|---|
| Computations, with and without the race detector | 143 | CPU |
| Socket tests, twice | 92 | Waiting in real time |
| Cluster tests | 263 | The controller's tests, three at a time or serial |
| Tests of deadlines | 617 | 40 runs of about 30 s, two at a time |
| Open vSwitch and guests | 430 | Functional tests that took ten cores each |

**Changes.**

- Most tests of the controller, and the planted defects, moved to [virtual time](virtual-time-clusters.md), and take no slot of real time.
- The stages of real time run side by side, in three pools: three loaded clusters, five functional clusters and six guests on 32 cores. A loaded cluster still has ten cores per slot.
- Computations and compilers end before those stages start. Only the slowest runs of the race detector overlap with them, at the lowest priority.
- While the host withholds more than a fifth of the demanded CPU time, each pool starts tests in one slot only. The earlier failures came with 26%, and passing runs had 2 to 5%. A slow host then costs time instead of a failure. Nothing is repeated, and no limit depends on the steal time.
- Once the other stages have ended, the guests get one slot for every two cores. With IPv6 and the gateways they had become the last stage by several minutes, while 26 cores were idle.
- `-trimpath` lets a fresh clone use the build cache.

**Not chosen.** Shorter scenarios would change the tests' workloads. Fixed sets of cores for each stage would not help against a host's steal time, and would leave cores idle when a stage ends.

**Result.** `.ci/run` passed in 18 minutes from a fresh clone with a warm build cache, while the host withheld 17% of the machine in one sample. The target is 15. The computations took 218 s, of which about 140 were [one test](alternating-verdicts.md) that has since been repaired. The guests then took 831 s and the tests of deadlines 694 s, against 560 and 500 s in an earlier run of this schedule.

With that test repaired, the next run passed in 704 s: 120 s for the computations, and then 563 s for the guests.
