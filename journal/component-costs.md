# Costs of single components

Microbenchmarks, each from the time at which its component was last tuned. They were not repeated for later changes, so run the command for a current figure. [docs/performance.md](../docs/performance.md) has the figures of the whole system.

## The state machine

Decoding and executing the workload of `holdfast bench`, without consensus and views, on 6 of the 32 vCPUs of a busy 2.6 GHz AMD EPYC virtual machine. The ranges cover three runs.

```sh
go test ./internal/controller/statemachine -run '^$' -bench Apply -benchtime 1x -publish=false    # add -profile nalora-10x
```

| | 220,000 ports, 2,000 requests/s | Ten times both |
|---|---|---|
| One change, alone | 9–12 µs | 14–18 µs |
| One change in a batch of 500 | 7–11 µs | 8.5–11 µs |
| The same during a checkpoint | 8.5–11 µs | 13–19 µs |
| A transaction that migrates 10,000 ports | 54–65 ms | 52–89 ms |
| Checkpoint size | 69 MiB | 683 MiB |
| Encode a checkpoint | 54–83 ms | 0.65–0.91 s |
| Decode a checkpoint | 59–114 ms | 0.75–0.83 s |

One run of `GOMAXPROCS=4 go test ./internal/intent -run '^$' -bench LargeState`, and one with `-scale 10`:

| | 220,000 ports | Ten times that |
|---|---|---|
| Heap, request records included | 149 MiB | 1,378 MiB |
| List all ports | 0.4 s | 8.6 s |

The most expensive transactions that the default limits admit, at 220,000 ports, on a controller that masters 800 hypervisors. One run on the same kind of machine, with a load average of 30 to 37:

```sh
go test ./internal/view -run '^$' -bench WorstTransactions -benchtime 1x
```

| Transaction | Execute and publish | Allocated | Sent to agents |
|---|---|---|---|
| 14 ports of 256 IPs and 32 groups | 96 ms | 69 MiB | |
| 15 routers of 16,384 routes | 120 ms | 92 MiB | |
| 5,300 new ports of one network, on 4,000 hypervisors | 73 ms | 31 MiB | 194 MiB |
| 16,000 migrations in a network of 50,000 ports | 275 ms | 74 MiB | 195 MiB |
| 20,000 rules for ports 1 to 65534 | 356 ms | 206 MiB | |
| 2,380 ports of 32 groups, with IDs of 250 bytes | 411 ms | 353 MiB | |
| The deletion of a router of 4,000 networks that every hypervisor has (load average above 200) | 239 ms | 233 MiB | 152 MiB |

## The pipeline and the in-memory switch

One core of a shared 32-core AMD EPYC machine, with `go test -run '^$' -bench . -benchmem ./internal/pipeline ./internal/vswitch/memory ./internal/trace`:

| Operation | Time | Allocations |
|---|---|---|
| `Diff`, 3 entries added | 44 ns | 0 |
| `Diff`, 3 entries replaced | 134 ns | 0 |
| `Diff`, 30,000 entries added | 0.3 ms | 0 |
| `Diff`, 30,000 entries replaced | 4.5–5.1 ms | 0 |
| `Compile`, 30,000 entries | 1.2 ms | 5 |
| In-memory `Apply`, 3 flows, across 1,000 tables of 30,000 | 1.4–1.7 µs | 0 |
| In-memory `Synchronize`, 30,000 flows into an empty table | 4.2–5.3 ms | 2 (38 B per flow) |
| In-memory `Synchronize`, 30,000 unchanged flows | 1.6–2.0 ms | 0 |
| Index 30,000 flows for tracing | 16 ms | 90,000 |
| Trace a routed packet through one switch | 24 µs | 83 |

At the `nalora` size, feature version 2 adds about 400 flows to a switch. The raise delays other changes by about 0.6 s. It stops writes for 0.5 s (`go test -run '^$' -bench Raise ./internal/view`) and sends a switch about 190 KB.

## Packet loss on Open vSwitch

Two hypervisors on the `netdev` datapath hold 30,052 flows each. A UDP stream of one packet per millisecond crosses the tunnel in each direction while the intent changes, and `ovs-ofctl monitor` counts the writes. The ranges cover both directions in three runs on 12 cores of a busy AMD EPYC machine.

| Event | Packets lost | Longest gap (ms) | Writes to unchanged flows |
|---|---|---|---|
| SIGKILL of the switch's master | 0 | 4–21 | 0 |
| 10 s pause of the master | 0 | 17–64 | 0 |
| Majority lost for 3 s | 0 | 3–26 | 0 |
| Agent restart after SIGKILL | 0 | 11–40 | 0 |
| Agent restart after SIGTERM | 0 | 11–33 | 0 |
| Agent restart without its runtime directory | 0 | 11–34 | 0 |
| For comparison: flush and reinstall | 260–341 | 327–356 | 60,104 |

The last row is the best case of a flush: the agent reinstalls at once from its own input, with no snapshot to fetch.

```sh
go test ./internal/testbed/ovscluster -v -count 3 -run 'TestFaults|TestFlush'
```

## Write speed of Open vSwitch

With 30,000 flows on the `dummy` datapath, on the same machine (`go test ./internal/vswitch/ovs -run '^$' -bench . -count 3`):

| Operation | Time |
|---|---|
| Batch without flows (saves the version) | 7 µs |
| Bundle of 1 flow | 0.27–0.28 ms |
| Bundle of 100 flows | 1.5–1.6 ms |
| First install | 240–271 ms |
| Read back and compare, with no write | 163–176 ms |
