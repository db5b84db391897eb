# Final check of the promises

The tester is a model that wrote none of the product's code and changed none. At `82063cab` it found no lost write and no wrong answer in 335,957 transactions and 182 faults. Earlier it found one redundant flow write on Open vSwitch, which is fixed.

## Promises and checks

| Source | Promise | Check |
|---|---|---|
| P1 | No acknowledged change is lost | Each controller's final listing equals a model of the clients' transactions, in every field and version. |
| P1 | Writes and reads are linearizable | Versions agree with real time. `Get`, `BatchGet` and `List` equal the model at their version, which includes all that a client or switch had seen. |
| P1 | A change arrives within 5 s | No polled switch lacks an older change to its table. The bound restarts after an outage or a fault of that agent. |
| P2 | Only differing flows are written | No switch counts an identical write. One switch's writes stay within the differences between its expected tables, and another's stay at 0 between its changes. |
| P3 | No superseded epoch writes | Epoch and version never fall, no epoch reaches the next one's index, and no batch is rejected. |
| P4 | A table is exact, and never wiped | Sampled tables equal those compiled from scratch. They have their local ports' MACs and none of a deleted port. A flow count that halves must be the expected one. |
| P5 | No write without a majority | No call is sent and answered in such an interval. From 1 s on, writes are refused within 1 s. No refused write takes effect. |
| [Intent](../docs/intent.md#transactions) | Transactions are atomic and validated; `expected_version`; dry runs | Each commit is valid in the model, and each rejection is justified at some version during the call. |
| [Retries](../docs/intent.md#retries) | A `request_id` has one outcome | Retries, concurrent duplicates and later repeats agree. |
| [Watch](../docs/watch.md) | Pages have one version; a watch has each transaction once, in order | Pages from different controllers, and resumed and filtered watches, equal the model. |
| [Waits](../docs/api.md#waiting-for-switches), port status | Success means that the switches have the change | The switches are read after each wait, with their pending slices. An `active` status names a real version and binding. |
| [Maintenance calls](../docs/api.md#maintenance-calls) | None takes effect after a later one; a revoked identity cannot write | A quota and a revocation are checked as registers throughout; a weight, drains and a hypervisor's maintenance at the end. |
| [Operations](../docs/operations.md) | Recovery needs an operator only where the manual says so; a backup is consistent | All controllers are current after each fault. Up to three backups of a run are restored, and equal the model. |
| [Monitoring](../docs/monitoring.md#logs), [API](../docs/api.md) | Each acknowledged write is audited; `Trace` follows the intent | The audit logs have every such request. IPv4 verdicts equal those of a separate evaluation of the rules. |

## Method

The harness is a Go program outside the repository. Controllers and eight agents run as the real binary, each in its own network namespace, on three cores of a shared machine. Clients use the Go client, or call one controller directly however it lags. Random, skewed transactions write all seven kinds, with IPv6, gateways, a shared provider network, address pairs and migrations. A tenant of 1,600 ports causes slices, writes that bypass the ring, and transactions above 4 MiB. A transaction that may be abandoned also puts a unique resource, which shows whether it was applied.

Each controller has ext4 on a loop device. A power cut replaces the device with a copy of its backing file, so unsynced writes are really lost. A torn ring record is one that was written while the controller could send no packet, with some sectors reverted. Damage changes or removes synced bytes. In the hardest schedule only a bare majority has the latest writes; one of those gets the bad disk and meets the lagging voters while the others are down.

The model and the checks share no logic with the product. The expected tables do: they come from its state machine, `view.Compute` and the pipeline, so a wrong mapping from intent to flows shows only in the MACs and the traces.

## Runs at `82063cab`

| Seed | Voters + non-voters | Setup | Transactions | Faults | Result |
|---|---|---|---|---|---|
| 101 | 5 | 1 ms each way between controllers | 24,764 | 25 | Pass |
| 102 | 5 | Controllers and agents of `b605e35` beside this build, then the raise; two Open vSwitch instances | 24,548 | 19 | Pass |
| 103 | 5 | Two Open vSwitch instances, one with 2,000 megaflows, so that writes are held | 39,443 | 21 | Harness error 5 |
| 103 | 5 | The same, with that check corrected | 46,452 | 19 | Pass |
| 104 | 3 | 1 ms; mostly disk faults and `Resume` | 21,464 | 19 | Pass |
| 105 | 1 | Only power cuts | 33,457 | 11 | Pass |
| 106 | 5 + 1 | 2 ms; 168 short isolations during the faults | 22,937 | 21 | Pass |
| 107 | 3 + 4 | Cascaded replication | 17,571 | 21 | Pass |
| 108 | 5 | 1,000 transactions/s | 97,798 | 19 | Pass |
| 1 | 5 | With the planted faults in the record | 7,523 | 7 | Pass |

| Evidence | Count |
|---|---|
| Transactions | 162,949 acknowledged, 115,129 rejected, 220 abandoned and applied, 57,659 abandoned and not applied |
| Attempts | 162,199 refused, 56,283 with an unknown outcome, 4,538 denied; 1,203 that P5 required to be refused |
| Conditions | 31,828 held; 41,007 rejections of transactions and dry runs named one |
| Reads | 35,600 `Get`, 13,752 `BatchGet`, 14,346 `List`, 6,891 dry runs, 4,096 traces, 29 backups |
| Watches; waits | 353,332 transactions across 3,666 resumptions; 13,688 successful waits, and 1,415 that failed or timed out |
| Maintenance calls | 5,341, and 14,302 reads of their settings |
| Switches | 261,038 states, 1,103 changes of epoch, and 15,084 tables, 813 of them of Open vSwitch. Another 4,049 tables were skipped, because their version was too uncertain or `ovs-vswitchd` had just been killed. |
| Faults of disks | 29 power cuts of the cluster, 9 more followed by `Resume`, 18 bad disks in a minority, 11 in the last holder |
| Their effect on single disks | 167 power cuts, of which 85 lost unsynced bytes of the WAL; 27 torn ring records, 46 torn WAL tails, 29 damaged logs, 11 old snapshots, 4 old copies, 2 empty disks |
| Faults of controllers | 17 backups that lag or return from a pause as the master fails, 11 cuts, 11 losses of the majority, 8 series of short pauses, 7 kills, 6 periods of packet loss, 6 drains, 6 member changes, 5 pauses, 2 changes of release. Backups sent at least 10,014 deltas. |
| Faults of hypervisors | 12 of an agent, 6 kills of `ovs-vswitchd`, and 18 aimed at slices, of which 7 came right after a pending one was seen |

Another 23 runs, on `764c2ca3` and the commits between, had 667,761 transactions and 411 faults. Their only failures are the finding and the harness errors below.

## Runs at `8c6865c6`

That is the last commit with product code. It adds a fix of the audit log and one of the Neutron driver.

- The eight setups above ran again with seeds 901 to 908, and all passed. The slowest delivery took 1.1 s.
- 99 scripts that reproduce bugs of earlier releases ran on real processes, and 98 passed. The other damages a record in Pebble's WAL, and found none, because only the ring had it yet. It passed once it damaged the ring instead.

## Finding

At `764c2ca3`, a change of a floating IP's port IP within one network rewrote one flow of table 60 with its own value, against P2. It lost no data and gave no wrong answer. The flow's compact form held the port IP, which its text omits. The in-memory switch counts such a write as a modification, so only Open vSwitch showed it. A scan of the expected tables for two compact flows with one text found the same defect in a gateway's ARP flow. Both are fixed, `TestKeyIdentifiesMatch` checks for them, and neither the counter nor the scan shows one at `82063cab`.

## The checker can fail

It reported all 32 faults that were planted in a record, one at a time. Each row of the first table has at least one. They include a missing write, a retry with another version, an applied refusal, a stale read, a short page, a skipped and a repeated watch event, an earlier quota, a falling version, a deleted and re-added flow, an empty table and an early wait. The check of recovery failed for the first defect below.

Seven defects were planted in a copy of `764c2ca3`, and each was caught. Three needed another schedule, so one passing run says little about a rare defect.

| Defect | Reported as | Missed first |
|---|---|---|
| The ring is not synced | No recovery: the agents' receipts refuted the log | |
| A damaged ring record counts as torn | Lost change, wrong reads, held switches | Twice. The first run damaged no ring record; in the second, receipts blocked one loss. |
| Reads skip ReadIndex | Stale reads, answers without a majority | |
| Applied requests are not deduplicated | Two outcomes, wrong reads | |
| The switch drops a delete | Wrong tables | Once, at one version in 997. It was caught at one in 53. |
| A flow is deleted and added at each new epoch | Redundant writes | |
| The agent does not report inactive ports | Early waits | Once, on in-memory switches, whose slices end before the poll. It was caught on Open vSwitch. |

## Errors of the harness

1. The first expected tables came from a second cluster. Flows contain a hash of a port's creation version, so the replay must use the original versions.
2. The expected tables of Open vSwitch lacked the provider bridge's patch port.
3. It expected three voters to recover by themselves from a power cut that damaged one disk. The manual requires `resume`, which it now calls.
4. It expected a wait for a put that repeats a binding to await an earlier put's slices. Such a put alters no table, and the manual says so.
5. It expected `delivered` from a trace while it had killed `ovs-vswitchd` on the path. `dropped` with that cause is right.

A second reader, also a model, read this list but not the harness. The runs of 3 to 5 were repeated with their seeds, which fix the faults but not the timing.

## Not checked

- Real packets, the kernel datapath, DHCP and metadata answers, and the election of gateways. Open vSwitch ran on the dummy datapath, and was read through its agent.
- Scale and latency: there were eight hypervisors and at most 1,200 transactions/s.
- Every batch. States were polled about 40 times a second and tables at most 4 times, and write counts were bounded on two switches only.
- Slow or full disks, I/O errors, clock faults, and the [known issues](../docs/known-issues.md) that lose writes. The disks were backed by memory, so syncs were short.
- Audit records across a power cut, because the audit logs were not on the loop devices. [Another check](power-cuts.md) covers that.
- `force-quorum`, `adopt`, `ReplaceMember`, a restore under running agents, coalesced watches, exceeded quotas, fair admission, certificates, most of the command line, and the Neutron driver.
