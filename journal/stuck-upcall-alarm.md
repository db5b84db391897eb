# One lost upcall kept an idle host reported as broken

**Found by** reading, by a model. It was a defect of the [check for lost upcalls](lost-upcalls.md), and was not reproduced on a kernel.

**Symptom.** If a datapath lost its only packet, as while `ovs-vswitchd` starts, the switch had the problem "loses every upcall" until a guest sent another.

**Cause.** The check used only the kernel's counters, which do not change without traffic.

**Fix.** Before it reports the problem, the agent sends a packet of its own through a conntrack action. The recirculation is a miss in the kernel, and the problem needs that upcall to be lost too.

**Tests.** `TestLostUpcallOfAnIdleHostIsReportedOnlyIfAProbeIsLostToo`. `TestDatapathThatLosesEveryUpcallIsReported` shows on the kernel datapath that the probe is counted.

**Cost.** One packet and one more command every 5 s, only while the counters show nothing but losses.
