# Verdicts alternated with every round trip

**Found by** the duration of `TestLeaderServesFewFallbacks`, which rose from 4 to 150 s and still passed. Its simulation had 1.6 million events per simulated second.

**Symptom.** Twelve non-voters were faulty for six slots. The voters switched between two sets of suspects every 0.1 ms, and sent probes to all members each time.

**Cause.** A voter's votes prefer the current suspects, and those follow from the others' votes, which arrive a delay later. Once both sets were in flight, each voter repeated the sequence that it received. That logic is older than the leader timeout; which change made the test reach it was not determined.

**A wrong guess.** Counting the received votes before casting the own ones did not end it.

**Fix.** A voter changes its votes at most eight times per tick of 10 ms. The pause lets the probes in flight arrive, and the votes settled within 100 ms. With a round trip above a tick, the limit only bounds the probes; that case was not run.

**Test.** `TestLeaderServesFewFallbacks` now bounds the number of events.
