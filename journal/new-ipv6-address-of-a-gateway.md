# A gateway did not announce a new IPv6 address

**Found** by an independent tester (a model).

**Symptom.** An IPv6 address that passed to an existing gateway was unreachable for 26 to 44 s, until the physical router's entry with the former MAC had failed.

**Cause.** A holder announces its IPv6 address in the first 2 s of its announcements, which restarted only for a new slot or mapping. A gateway whose IPv4 address stays keeps its slot.

**Fix.** Another IPv6 address restarts them too. On real switches the first reply then came 0.3 s after the wait.

**Test.** `TestHolderAnnouncesEachNewIPv6Address`.

**Cost.** Such a change also repeats the ARP announcements and the claim.
