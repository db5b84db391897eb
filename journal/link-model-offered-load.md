# The link model's offered load depended on goroutine order

**Found by** CI: `TestOtherCausesDoNotCloseTheWindow/slow_receivers` measured a utilization of 0.764 against its limit of 0.8. It failed in 1 of 180 local runs.

**Cause.** The test was wrong, and the scheduler was not. Each of its 400 workers draws a receiver that is slow for 2 s with a probability of one half, so together they offer about 41 MB/s to a link with 37.5 MB/s to spare. The utilization therefore follows the number of fast receivers among the draws. One seeded generator served these draws and the loss of every segment. `synctest` fixes the clock but not the order of goroutines, so each run had another sequence of receivers.

**Fix.** Receivers have their own generator, with the same seed. The limits, durations, shares and worker count are unchanged.

| 60 or 50 runs at each of three values of `GOMAXPROCS` | Least | Median | Greatest |
|---|---|---|---|
| One generator, 180 runs | 0.786 | 0.91 | 0.958 |
| Two generators, 150 runs | 0.877 | 0.91 | 0.936 |
