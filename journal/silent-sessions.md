# Unreachable agents delayed the others

**Found by** an independent tester, a model.

**Symptom.** With 780 of 800 agents cut off, a large delta reached the other 20 after 5.6 to 6.1 s.

**Cause.** Each dead session took its turn, and held a quarter of the minimum window for its stall timeout of 20 ms. Such sessions also
counted in the length of the transfer queue and in the backlog's age, which throttle admissions and writes.

**Fix.** An agent is silent once it has sent nothing for 1.5 s, which is longer than its probe interval. Its transfer gets a turn only if no other
can take it, and it counts in neither figure. The delta then took 0.5 s, in one run, a second after the cut.

**Tests.** `TestSilentReceiversDelayNoOtherAndStillGetTheirTurn` and `TestSilentSessionsAreNoBacklog`.

**Cost.** In the first 1.5 s after a cut, dead sessions still take turns. An agent whose probes are late waits behind the others.

## Receivers behind an MTU black hole

A second tester, a model, showed that 780 agents that lose only large packets still delayed the others by about 6 s. They keep probing, and only a turn reveals them. Each held a part of the minimum window for a stall timeout, and no acknowledgement raised the rate.

Every 16 stalls in a row now admit another minimum window, up to four in all. Congestion also stalls transfers, but its acknowledgements arrive late, and any late one ends the allowance. So does a delay above the target, or a window that is not full. The last healthy switch had the change after 8.0 s before and 3.2 s after, in one run each on four cores.

**Test.** `TestReceiversBehindABlackHoleDelayNoOther`.

**Cost.** While no receiver acknowledges, up to about 25 Mbit/s are sent instead of 6. The time still grows with the number of such receivers.
