# Late changes after a long partition of all agents

**Found by** the project's benchmark, and again by an independent tester, a model.

**Symptom.** With 4,000 agents on one machine, switches caught up 4.8 to 9.1 s after a partition of two minutes, and 8 s after one of five.

**Whose time it is.** That machine writes 155 million flows for all switches, which real hypervisors do in parallel. A lower `--agent-fraction` alone also relieves the controllers. So this run gives one controller its full share of 800 agents, with the whole intent and load:

```sh
holdfast bench --profile nalora --controllers 1 --agent-fraction 0.2 --scenario agent-partition --outage 4m --link-rate 1000
```

| Commit, alternately, on 32 idle cores | Convergence, ms | Violations |
|---|---|---|
| `7c16761` | 1,901; 1,797; 1,638 | 0 |
| `da4a8fb` | 1,511; 1,941; 1,576 | 0 |

Each run sent 21 million entries and wrote 32 million flows. A controller's share is thus within the bound, and nothing was changed. The run has no replication beside the snapshots, in-memory switches, and more than a controller's usual 8 cores.
