# Bounded reads, bodies and connections

## Problem

The first release counted calls and the encoded bytes of their requests. It did not count decoded requests, responses, CPU time or descriptors, and status calls had no limit. One reader could take a controller to several GiB and cause an election.

Reproduced on that release, besides the table below:

| Case | Result |
|---|---|
| One 16 MB body of empty operations | 904 MB allocated. It is now below 64 MB, the test's limit. |
| `flows` for 60,000 ports, 720,044 flows | Three sessions ended with "frame too large", and the call failed. |
| 60 readers that read no response | All 60 responses stayed in memory. |
| Idle connections with 256 descriptors | Its listeners failed with "too many open files", and the test timed out. |

## Measurements

`go test ./internal/testbed/overload -run '^$' -bench . -benchtime 1x` floods the leader of a `nalora` cluster at 2,000 changes/s, for 5 or 6 s per flood. A cell has the peak resident MiB of any controller; the slowest change of another tenant, from submission to its switch, in ms; and in bold the increase of the Raft term. Memory carries over from the flood before.

All runs shared 32 cores with other work, at load averages of 40 to 180. **No run was on a quiet machine.** The first release and run A had 1,000 of the 4,000 agents. A is `1f9979b`, B and C are `151e2a9`, and D and E are `ea7283a`.

| Flood | First release | A | B | C | D | E |
|---|---|---|---|---|---|---|
| `none` | 719; 37 | 727; 18 | 768; 82 | 760; 246 | 755; 193 | 759; 149 |
| `installed-flows` | 941; 30,020 |  | 949; 171 |  | 946; 380 |  |
| `streamed-flows` |  |  |  |  | 931; 346 |  |
| `trace` | 1,804; 16,691; **1** |  | 905; 126 |  | 876; 399 |  |
| `desired-flows` | 2,340; 5,132; **1** |  | 917; 153 |  | 885; 523 |  |
| `list` | 3,872; 9,520; **1** |  | 907; 132 |  | 878; 303 |  |
| `get` |  | 769; 237 | 860; 319 |  | 878; 657 |  |
| `verify-one` |  |  | 816; 280 |  | 878; 344 |  |
| `status` |  | 772; 112 | 809; 1,424 | 777; 158 | 817; 545 |  |
| `agents` |  |  | 901; 5,654 | 964; 108 | 950; 423 |  |
| `wait` | 1,566; 14,373; **2** | 882; 633 | 886; 1,245 | 928; 514 | 975; 742 |  |
| `backup` |  |  | 880; 412 |  | 875; 260 |  |
| `metrics` |  |  | 835; 405 |  | 880; 444 |  |
| `heap-profile` |  |  | 835; 343 |  | 862; 296 |  |
| `empty-operations` | 3,526; 267 |  | 958; 314 |  | 953; 531 |  |
| `empty-routes` |  |  | 937; 135 |  | 983; 807 |  |
| `empty-json-routes` |  | 1,047; 43 | 978; 133 |  | 968; 18,963 | 1,050; 91 |
| `largest-transactions` |  | 1,055; 201 | 1,093; 243 |  | 992; 3,190; **1** | 940; 195 |
| `dry-runs` |  | 970; 248 | 1,000; 750 |  | 945; 7,308 | 904; 293 |
| `small-transactions` |  | 870; 1,177 | 928; 7,643; **3** | 885; 290 | 916; 4,233; **1** | 865; 1,589 |
| `small-empty-operations` |  | 868; 203 | 879; 2,761; **2** | 887; 86 | 916; 2,256; **1** | 884; 3,032; **1** |
| `large-status` | 5,376; 3,711; **1** | 879; 421 | 925; 999 |  | 904; 1,163 | 888; 5,239; **1** |
| `large-transactions` |  |  | 998; 373 |  | 978; 473 |  |
| `stalled-uploads` | 5,229; 146 |  | 1,163; 138 |  | 1,094; 654 |  |
| `stalled-lists` | 3,471; 20,660; **2** |  | 1,115; 37 |  | 1,016; 425 |  |
| `stalled-streams` |  | 815; 205 | 1,054; 118 |  | 963; 367 |  |
| `verify-all` |  |  | 963; 318 |  | 941; 244 |  |
| `59000-ports/installed-flows` |  | 825; 194 | 896; 68 |  | 877; 287 |  |
| `59000-ports/streamed-flows` |  |  |  |  | 878; 467 |  |
| `59000-ports/trace` |  | 1,061; 1,179 | 1,287; 99 |  | 1,095; 336 |  |
| `59000-ports/desired-flows` |  | 1,107; 296 | 1,244; 83 |  | 1,127; 261 |  |
| `59000-ports/verify-one` |  | 1,070; 1,644 | 1,234; 444 |  | 1,060; 788 |  |

- Memory stayed at or below 1,287 MiB, and 1,127 MiB once compiled views were reserved. The first release reached 5,376 MiB.
- On the first release, 101 of the other tenant's changes failed during `stalled-uploads`, and one each in two other floods. None failed in runs A to E.
- No flood of reads caused an election. Some took a change past 1 s in one run and not in the next.
- **Floods of writes and large bodies were inconclusive on this machine.** Run C, at a load average of about 44, had no election and at most 514 ms. B, D and E had elections. In D the load average was 150 to 180 during those floods, and in E the host had 155 to 228 runnable threads. The host is the likely cause, but that is not proved: `small-empty-operations` had an election in three of five runs. Repeat these on a quiet machine. The suspects are the wake-up of thousands of unary handlers after one commit, and the TLS and HTTP/2 reading of bodies, which no gate covers.

### On a quiet machine

`e680bb6`, 32 cores, 3 s per flood, three runs. **No flood caused an election or a failed change**, so the elections above came from the host. Without a flood the median change took 12 ms and the slowest 44.

| Flood | Runs | Peak MiB | Median change, ms | Slowest change, ms |
|---|---|---|---|---|
| `small-transactions` | 3 | 1,069 | 41 to 67 | 333 |
| `small-empty-operations` | 3 | 894 | 14 to 27 | 85 |
| `largest-transactions` | 3 | 1,139 | 29 to 41 | 143 |
| `large-status` | 3 | 907 | 12 to 25 | 120 |
| `large-transactions`; `dry-runs`; `empty-json-routes` | 1 | 895; 941; 1,000 | 58; 15; 13 | 116; 57; 45 |
| `wait`; `get`; `status`; `agents` | 1 | 901; 774; 775; 959 | 33; 23; 21; 18 | 434; 253; 111; 47 |
| `list`; `backup` | 1 | 872; 898 | 15; 17 | 36; 30 |

## Design

| Resource | Bound | Why this way |
|---|---|---|
| Request memory | Reserved as bytes arrive; elements are counted before decoding | `Content-Length` let four stalled uploads hold the pool. A limit on `operations` alone misses 60 routers of 16,384 empty routes. |
| Response memory | Reserved before encoding | Failing in `Write` is too late: an empty body is a valid protobuf message. For the same reason an aborted response resets its stream. |
| All pools together | Above 192 MiB, each pool but that of writes has a quarter of its limits | Their sum passed the target. One shared pool would let a flood of one class deny the others. |
| Stalled transfers | Evicted when their pool is full | A short timeout breaks slow links, and a long one lets a client hold the pool. Eviction costs a slow client nothing until another call needs the memory. |
| CPU time | Gates, held until the response is encoded | Encoding a page as JSON happens after the handler returns. |
| The log | 256 KiB each of medium and of large commands | Every change waits for those before it, and the write pool alone admits 64 MiB. |
| Snapshots | Shared and released | A frozen snapshot made Apply copy each page once, long after the `List` had ended. The gain was not measured by itself. |
| Status | Callers share the next round, at most 20 a second | A cached result could predate the caller's own change. |
| Descriptors | A share per listener; the oldest idle connection is closed | Closing only new connections would let idle ones lock out peers, which also call the API listener. |

## A wrong guess

The first version gated only requests above 4 KiB, because a smaller one decodes quickly. Memory was then fine, but 4,000 callers with 3.9 KB of empty operations caused an election and a median change of 1,163 ms. 5,000 callers of `Get` gave 2,137 ms at worst, and 1,000 stalled streams 1,135 ms. What delays Raft is the length of the run queue, not the cost of one call. Every write now passes a gate, reads are paced, and rejections slow down above 1,000 a second. These went in together (run A), so their separate gains are not known.

## Flows: a stream, not page tokens

A table changes about 90 times a second, so pages read at different times would describe no table that ever existed. A token would have to name a copy on one controller, which a client's failover leaves. `StreamFlows` is one call, and the agent keeps one copy and sends it in pages of 512 KiB. `ListFlows` still returns the whole table, up to 64 MiB: a default page size would silently truncate the tables of existing clients.

## What is left

- On Open vSwitch a delta waits for a read-back in progress, and on any switch for a `Verify` in progress. Queries run one at a time, with a pause, so it waits for one at most.
- `view.Compute` runs before its result is counted.
- Floods of the peer service were not measured.
