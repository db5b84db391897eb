# The userspace datapath dropped short IPv6 fragments

**Found** by an independent tester (a model).

**Symptom.** None of 10 IPv6 datagrams arrived in fragments of 1,056 bytes, although the manual promised reassembly from 400 bytes.

**Cause.** The agent set and repaired only the IPv4 settings of the reassembly. Open vSwitch's minimum for IPv6 is 1,280 bytes by default.

**Fix.** It sets both families. All 10 datagrams then arrived.

**Test.** `TestDriftedSettingsAreRepaired`.

**Cost.** Shorter fragments can occupy the shared reassembly queue, as in IPv4.
