# Tests in QEMU failed when the host was slow

**Found by** CI.

**Symptom.** `TestKernelDatapath/ARPOfOnePortIsMetered` failed with "no route to host" on the connection that follows its flood of 5,000 ARP requests. In an earlier run on a loaded host, 15 other tests in QEMU failed with timeouts.

**Cause.** The guest's clock was the host's, while its emulated CPUs were 10 to 30 times slower, and slower still under load. Every timeout in the guest therefore measured the host's speed. In the failed run, the switch's log has upcall handlers that were busy for 1.5 to 1.9 s at a time, and the guest kernel ends an ARP resolution after 3 s. That the requests are upcalls at all is a bug with a test of its own, `TestKernelDatapathMetersARPBeforeItsUpcall`.

**Fix.** `qemutest` starts QEMU with `-icount shift=0`: the clock advances by 1 ns for each instruction, and in real time while the CPU is idle. No test's timeout, workload or assertion has changed.

| That test, eight guests at once on four cores | Failed | Duration on the guest's clock |
|---|---|---|
| Two CPUs, the host's clock | 8 of 8, with a transaction's deadline | 272 to 289 s |
| One CPU, `-icount shift=0` | 0 of 8 | 8.6 to 9.2 s |

Alone on its core, the second takes 8.4 s. The error of the CI run itself did not recur in these runs.

**Failed attempts.** Fewer guests at once, one per three cores, only made failures rarer. With `-icount` and two CPUs, the test had not ended after four minutes.

**Cost.** The kernel datapath is no longer tested with two CPUs, so a race between its CPUs cannot show.
