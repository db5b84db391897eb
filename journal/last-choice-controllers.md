# Agents stayed with a cut-off master

**Found by** an independent tester, a model.

**Symptom.** With three voters of weight 0 and two non-voters that were cut off from them, 20 of 20 switches lacked an
acknowledged change after 45 s. The same happened without any fault, after two drains and a `member remove`.

## Cause

Several preferences acted as prohibitions.

1. An agent with a session moved only to a controller that reported neither `leaving` nor `is_full`. One without weight always reports
   `leaving`, and is full at 64 sessions.
2. A master's `leaving` hid its staleness and its stalls, so an agent on a controller without weight did not notice a cut-off.
3. A standby that did not lag, but was never current for 50 ms without a gap, ended the search and was never chosen.
4. Controllers without weight came last in the order of dials, after up to 40 non-voters at one dial per second. Each also had its own
   random wait of up to 1 s per 1,000 hypervisors.
5. A full controller admitted 500 last resorts a second and closed the other connections, which then waited for a new dial.
   It admitted none while a tenth of its switches were slow, which is no load on the controller.

## Fix

The selector keeps the master's failure apart from its wish to hand over. After 1 s of failure, any current controller replaces it. Every
other dial may go to a controller without weight. Those controllers share one schedule, so each still gets 1,000 connections a second,
and their number divides the wait. A full controller admits last resorts while it sends its own sessions' changes in time, with at most
1,000 open `Acquire`s. It reports `is_overloaded` otherwise, and an agent then keeps a master that is only slow.
An agent that is asked to leave gets frequent heartbeats for 1 s, not for as long as it stays.

**Tests.** `last_choice_test.go` in `internal/agent` and in `internal/testbed/simulation`. The test of the voters' dial rate is unchanged.
With real processes and 1,000 agents, on a machine with ten times more runnable threads than cores, a change applied a second after
the cut reached all switches in 1.3 to 3.2 s in five runs, and in 5.5 s in one.

## Cost, and what is left

Voters without weight now serve a fleet whose masters have failed, and that loads them. `Status` has one more optional field; an agent of the
previous release behaves as before. In the selector's model, five voters serve 20,000 agents within 5 s. Their connection budget
makes that 8 s for 40,000, and a voter that connects but lags costs its agents one more interval. A higher rate is what stopped the
writes in [congestion-collapse.md](congestion-collapse.md), so the budget stays. With 2,000 a second the model served 40,000 agents in time, but lagging voters
then got that rate too, above the 1,500 that `TestFleetInSearchOfMastersSparesTheVoters` allows. An agent cannot tell the two cases apart before it has connected.
`TestVotersWithoutWeightServeFortyThousandAgentsInTime` is an expected failure.

The two tests cannot both pass by a change of rate: five voters need 8,000 connections each in about 4.4 s, and the other test allows 6,000 in its first 4 s. A lagging non-voter could tell its agents that the voters are current, unless it is cut off from them. That was not built.
