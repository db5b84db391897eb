# Tests with real packets failed when a process stalled

**Found by** CI, in `TestGatewayFailsOverWithoutControllers`. Only the end of one switch's log was kept. Its times showed that the test had ended right after the fifth subtest, and a helper of that subtest failed the parent test.

**Method.** Each test ran in its own process, five to nine at once on five cores. At random times all of its processes, or a random 30% of them, got `SIGSTOP`. A stall lasted between 8% and 100% of a maximum of 0.5 to 2 s, and the mean time between two was 1 to 3 s.

**Cause.** The userspace datapath reads each device through a packet socket with the default buffer of 208 KiB, which holds about 250 small packets. The tests' streams sent 1,000 a second and required that none be lost, so a switch that did not run for 250 ms failed them. The product was right in every failure of this table. The same stalls found one [defect of the election](gateway-election.md#failures).

| Test | Cause | Replacement |
|---|---|---|
| All with a stream: gateway failover, controller and agent faults, upgrade, adoption, metadata | That buffer. The stream also counted a packet as lost 1 s after its end. | At most 64 packets follow the last one that has arrived, and then one in 100 ms. A packet is lost only if a later one has arrived. No loss is allowed, as before. |
| `TestGatewayFailsOverWithoutControllers` | By reading: a holder that misses three ARP probes or six probes of its switch rightly loses its gateway, and the test requires that none moves. | The userspace datapath runs in a QEMU guest too, where all processes stall together and the clock is 7.7 times slower. |
| `TestLiveMigration` | It allowed 20 lost packets, and lost up to 13. The guest's own bridge discarded them, from the move until the test's next statement. | The streams pause for that time, so no packet is in flight while the test switches that bridge. They then lost none in 15 runs. |
| All that run a command once | The cluster refused it during a stall of two controllers, or of one for a raise. | Only those two refusals are repeated. |
| All that run `trace` once, or read a master's metric once | An agent changes its master after a stall of 200 ms, and returns 7 s later. Meanwhile a trace rightly answers that no agent confirms the version: 5% of the traces did, with a stall every 2 s. `verify`, `wait` and `get` never failed. | That answer is repeated for up to 30 s, and the metric is polled. |
| `TestBandwidthLimitsAndDisabledPorts`, `TestLimitsApplyToIPv6AndGateways` | By reading: the buffer holds about 90 of their packets, and they waited 500 ms for the rest. | A window, and the usual 30 s for the amount that must arrive. |
| `TestHypervisorHolds2000Gateways` | It counted only the flows that the agent had written. If that agent was 100 ms late, its switch learned them, in another form: 1,288 of 2,001 after a pause. It also allowed 60 s for a hold-down that each stall restarts. | It counts both forms. The waits end with the test's timeout. |
| `TestLargeCache` | It hung in 1 of 9 runs. Its new port modifies one megaflow, so the agent [empties the cache](megaflow-bug.md) up to a second later. If the test had paused the revalidators by then, `ovs-vswitchd` waited for them forever. | Before a pause it waits until the counter is published, and the agent has polled it twice. |
| `TestLargeCache`, and the test with a virtual machine | On starved cores they needed more than the 4 minutes that every test had. | That timeout is no promise, and is 15 minutes. |
| All with a large cache | After one revalidation of 200 ms the agent raises `max-revalidator` to 4 s, and each of the tests' waits then takes 8 s. On a third of a core, the guest of `TestKernelDatapath/LargeCache` was in its fourth subtest after 11 minutes. | They set the default of 500 ms explicitly. That guest then passed in 10 minutes, and the others in 16 of 16 runs with stalls. |
| `TestLargeCacheWithIPv6` | By reading: an admitted packet had 500 ms. | It has 30 s. |
| `TestConnectivity` | By reading: one ping had 500 ms. | It has 30 s, and the router's error ends the wait. |
| All that count frames | By reading: frames that were still queued at the end did not count. | They count. |

| `TestGatewayFailsOverWithoutControllers` | Failed |
|---|---|
| Before, without stalls | 0 of 8 |
| Before, with stalls of up to 0.5 s | 6 of 20, each with lost packets, one in the subtest of the CI run |
| With the window, and the same stalls | 0 of 20 |
| In a guest, with stalls of the guest of up to 3 s | 0 of 2 |

**What can still fail.** These showed only under far more stress than CI has had.

| Stress | Failed | Cause |
|---|---|---|
| Stalls of up to 1.5 s, a third of the time, in the 14 tests with gateways | 8 of 84 before the election's fix, 0 of 28 after it | Besides that defect: a holder whose switch alone stalls for 500 ms loses its gateway, with the packets in flight. |
| Stalls of up to 5 s, half of the time, in all tests without a guest | 4 of 236 | One such failover. One trace, as above. After 3 s a guest's ARP fails, and a raise has an unknown outcome. |
| All processes of `TestHypervisorHolds2000Gateways` on one core, with 4 or 5 busy loops | 2 of 9 did not settle in 8 minutes | Each gateway had exactly one holder, but the first candidate took none back. In one run the loops were then ended, and it had all within 6 s, which suggests a hold-down that was restarted again and again. |

**Not chosen.** A larger buffer needs the machine's `net.core.rmem_default`, which no network namespace can set. Pinning the processes to one core makes a withheld core stall them together, but not a wait for a lock of the kernel. A longer failure timeout would be a setting of the product that only tests use.

**Cost.** The gateway's test takes a guest's slot for 6 minutes, most of it idle, instead of a cluster's for 40 s.
