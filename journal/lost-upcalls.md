# A datapath that lost every upcall was reported as healthy

**Found by** the [differential test](differential-test.md); the manual listed it as a limit.

**Symptom.** After a fast boot, Open vSwitch 3.1.0 forwarded nothing on the kernel datapath, while `verify` and `trace` succeeded and ports were `active`.

**Cause.** It counts 0 CPUs in the first 10 s of the monotonic clock. By `dpif_netlink_calculate_n_handlers`, a host with up to two CPUs then gets no upcall socket. The agent's checks pass no packet through the datapath.

**Fix.** Until the datapath has had a hit, the agent reads its counters every 5 s. If every miss was lost, and one of them since the agent connected, that is a problem of scope `switch`. The agent does not restart the daemon, and it sees the defect only once a guest has sent a packet.

**Test.** `TestDatapathThatLosesEveryUpcallIsReported` removes the kernel's upcall sockets through netlink. The fast boot itself was not repeated.
