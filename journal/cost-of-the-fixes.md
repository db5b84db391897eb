# What the fixes after release 5 cost the main job

`holdfast bench --profile nalora --scenario crash-leader`, release 5 against `dda5549e`, in three alternating runs on one 32-core AMD EPYC virtual machine whose host has other tenants. The candidate has the log's mirror, the comparison of states, the rule for late agents and feature version 6. No run had a violation, a false failover or a false election.

| In ms | Release 5 | `dda5549e` |
|---|---|---|
| Fault window, p99 | 24.9; 18.5; 24.7 | 17.8; 121.6; 16.4 |
| Steady, p99 | 29.4; 15.6; 33.9 | 18.6; 113.1; 21.0 |
| Steady, median | 6.0; 5.7; 7.9 | 6.7; 16.6; 7.5 |
| Acknowledgement, median | 4.6; 4.3; 5.4 | 4.7; 10.3; 5.0 |
| Seconds that the CPUs waited for the host | 38; 21; 67 | 20; 124; 18 |

The runs vary with the host more than with the build, so they show no difference in the p99. Among the three runs with a wait of about 20 s, the steady median rose from 5.7 ms to 6.7 and 7.5 ms. That may be the [mirror's second sync](dropped-last-write.md); it was not measured alone. [Late agents](late-agents.md) has the other scenarios.
