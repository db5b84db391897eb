# A queued fragment followed a port to another tenant

**Found by** reading, by a model, and reproduced on the userspace datapath of Open vSwitch 3.1.

**Symptom.** A port received the last fragment of a datagram, and was put into another tenant's network. That fragment then completed a datagram of the new tenant with the same addresses and IP ID, and the guest received both.

**Cause.** Both datapaths queue fragments by zone, for 15 s (`netdev`) or 30 s (the kernel's default), and a conntrack flush leaves that queue. The port kept its slot, and so its zone. No command empties the queue, and a write that waits for it would break P1.

**Fix,** at feature version 4. A put that changes a port's tenant gives it a new slot, on its migration target too. Slots are allocated in rotation, so another port gets the former one only after about 60,000 bindings on that hypervisor, or an adoption.

Two other places had to follow:

- A speculation's plan cannot repeat that allocation, so such a transaction has none, and it makes other plans allocate that hypervisor's slots again. Without either rule, replicas differed.
- The agent took the former slot for a departure, and would have given the connections back to a port that regained its tenant within 48 s.

**Tests.** `TestQueuedFragmentDoesNotFollowAPortToAnotherTenant`, `slot_renewal_test.go` in `internal/intent`, and `TestPortThatRegainsItsTenantGetsNoConnectionBack`.

**Cost.** Such a put rewrites all flows of the port. A large transaction that has one executes at its commit, like one with a migration; that delay was not measured.

**A port that inherits a new tenant from its network** gets a new slot from feature version 5. Its version does not change, so port status could not tell whether a switch's report is about the former slot or the new one, and would call a port without an interface active. Raising the port's version would break the rule that referrers keep theirs, and waiting for the network's version would make every put of a network turn its ports pending. The port therefore stores the version of the renewal, `SlotVersion`, which the next put clears. The test is `TestQueuedFragmentDoesNotFollowANetworkToAnotherTenant`.

**Left open.** A port on a hypervisor with 60,000 ports has no free slot, and keeps its own.

An independent tester, a model, showed that a port still gets its connections back if it has its other tenant on another hypervisor or while unbound. Its owner is then the same again, and its former agent has seen only an absence. It would take a count of tenant changes in the owner; no code was tried. `TestConnectionEndsWithARoundTripThroughAnotherTenant` is an expected failure.
