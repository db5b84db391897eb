# The egress budget

Deltas and bulk each have a rate that falls on queueing delay or loss (`internal/egress`).

**Open fault:** the limiter also falls for signals that it does not cause. In the package's model, on an idle link, it sends 3.5% of the offered delta packets with host stalls of 20 ms, and 6.4% with 10% random loss. The tests of `abd0186` (`session/congestion_test.go`) required 80% and 97%, and must be restored. This probably causes the delays of seconds after some failovers.

Tried, and not kept:

| Change | Result |
|---|---|
| Send a delta after 80 ms regardless of the budget, and use the least delay of raw samples | `agent-partition` at a quarter of the size converged in 1.8 s (one run). The two shares rose only to 23%. |
| Longer intervals for deltas, and loss as congestion only beside a queue | 80 ms passes both old tests, but reacts too slowly to a slower link. |
| Tolerate a signal that the minimum rate does not end, as `abd0186` did | Passes both old tests, but leaves a queue of 50 ms to 1 s on a link that limits packets. |
