# A restarted agent asked only once for a virtual IP's holder

**Found by** an independent tester, a model.

**Symptom.** On `netdev`, an address that had moved while the client's agent was down stayed unreachable for 31 s after its start.

**Cause.** The agent sent one probe for each adopted flow, and the next after 30 s. The userspace datapath drops the first frame to a hypervisor whose MAC it has to resolve. The periodic probe had the same fault.

**Fix.** An unanswered probe is repeated after 1, 2 and 4 s, in the first two periods without a confirmation.

**Test.** `TestUnansweredProbeForAnAdoptedHolderIsRepeated`.

**Cost.** Up to six more probes for a holder that has stopped answering.
