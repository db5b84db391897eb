# An answer that crossed a claim displaced the new holder

**Symptom.** A guest announced a virtual IP once, and its floating IP did not follow. Its agent had asked for the holder just before. The former holder's agent answered from its learned flow, and the answer arrived after the claim. Each of the two hypervisors then took the other's guest for the holder. A third one that had asked could keep the former holder in the same way.

**Cause.** An answer to a probe was the same frame as the announcement of a claim.

| Option | Result |
|---|---|
| Probe the displaced local guest | Not built. It does not help the third hypervisor. After a real move, a former holder that still has the address would take it back. |
| A timestamp or a counter in each announcement | Not built. Hypervisors share no clock, and a restarted agent has no counter. |
| **Mark answers, and ignore one that contradicts a claim of the last 3 ticks** | Chosen. It needs nothing from the guest, and a later claim still counts at once. |

An answer has the agents' MAC as its Ethernet source, for both families. Release 4 reads only the ARP header, so it treats both frames as before, and its own answers count as claims.

The ignored answer can be right, if the announcement of a later claim was lost. The agent therefore probes its sender again when the 3 ticks have passed.

**Tests.** `TestAnswerThatCrossesAClaimDoesNotDisplaceTheLocalHolder` and `TestAnswerThatCrossesAnAnnouncementCountsOnlyIfItIsRepeated`.

**Limit.** Two real claims that cross still leave two opinions, until the next announcement or probe. So does an answer that arrives after the 3 ticks, which are 2 to 3 s. The differential test therefore keeps its one repeated announcement; it was not run without it.
