# Tests in QEMU failed when the host was slow

**Found by** CI.

**Symptom.** `TestKernelDatapath/ARPOfOnePortIsMetered` failed with "no route to host" on the connection that follows its flood of 5,000 ARP requests. In an earlier run on a loaded host, 15 other tests in QEMU failed with timeouts.

**Cause.** The guest's clock was the host's, while its emulated CPUs were 10 to 30 times slower, and slower still under load. Every timeout in the guest therefore measured the host's speed. In the failed run, the switch's log has upcall handlers that were busy for 1.5 to 1.9 s at a time, and the guest kernel ends an ARP resolution after 3 s. That every request was an upcall was a bug of its own, which `TestKernelDatapathMetersARPBeforeItsUpcall` covers.

**Fix.** The guest has one CPU, and its kernel is told that the time stamp counter runs at 20 GHz. On a host of 2.6 GHz its clock is then 7.7 times slower, which cancels most of the emulation's cost. No test's timeout, workload or assertion has changed, but a timeout now allows that much more of the host's time.

| That test, with two guests for each core | Failed | Duration on the guest's clock |
|---|---|---|
| Two CPUs, the host's clock | 8 of 8, with a transaction's deadline | 272 to 289 s |
| One CPU, `-icount shift=0` | 0 of 8 | 8.6 to 9.2 s |
| One CPU, the slow clock, and the fix of the upcalls | 0 of 4 | 22 to 25 s |

The error of the CI run itself did not recur in these runs.

**Failed attempts.**

- Fewer guests at once, one per three cores, only made failures rarer.
- `-icount shift=0` ties the clock to the instructions, and so is independent of the host. But in one of about 60 runs the guest's kernel died of a double fault, with reserved bits set in its flags register, which only an emulator's defect can do. A stress test of file access did not repeat it, and the defect was not located in QEMU 7.2's source.
- With two CPUs and the slow clock, or one CPU and 12 GHz, the test had not ended after 280 s under the load above.

**Cost.** The kernel datapath is no longer tested with two CPUs, so a race between its CPUs cannot show. Each sleep in a guest takes 7.7 times as long.
