# A switch without changes stayed current while its agent changed masters

**Found by** an independent tester, a model.

**Symptom.** On a path that dropped large packets, an agent changed masters every 1 to 2 s and completed no snapshot. It was `current` in 67 to 70 of 70 samples, and no alert could fire.

**Cause.** A switch's lag was measured within one session, so each master started the 5 s again.

**Fix.** Every controller applies every `Acquire`, and keeps the last eight epochs of each hypervisor with their times, at most one a second. A working session takes its switch to its epoch. A switch that is below an epoch older than 5 s is therefore `stale`, whoever is its master. This needs nothing from the agent. The example alert covers 30 s of scrapes, because one round can miss an agent that moves; that expression was not run in Prometheus.

**Cost.** At most 256 bytes of samples per hypervisor on each controller. [returning-switch-reported-current.md](returning-switch-reported-current.md) covers an agent that returns after an outage.

**Test.** `TestSwitchStaysStaleWhileItsAgentChangesMasters`.
