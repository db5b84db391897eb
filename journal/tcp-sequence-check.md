# A migration turned off the TCP sequence check for good

**Found by** reading: the manual listed it as a limit.

**Symptom.** On `netdev`, after one port had migrated to a host, conntrack there accepted any sequence number for all tenants, until Open vSwitch restarted. Whoever could send a segment with a connection's addresses and ports could then close its entry.

**Cause.** A transferred entry has arbitrary sequence numbers, and that datapath has only one flag for the check. The kernel datapath has a flag for each entry, and is not affected.

**Fix.** The agent records the zones that have had a transfer, in its runtime directory. It lists their TCP entries once the transfers have ended, and turns the check on when none of those remains. A check that was off before, by the operator or an earlier release, stays off.

**Test.** `TestSequenceCheckReturnsWhenTheMigratedConnectionsHaveEnded`.

**Cost.** One walk of the conntrack table for each such zone, and then one at intervals that double from 2 s to a minute.

**Left open.** The check stays off while a transferred connection lasts. By `lib/conntrack-tcp.c`, no packet can make an entry accept every number: each of its two comparisons admits at most half of them. No command reads or sets an entry's numbers, and an entry follows real traffic only forward. An entry whose guest was restarted instead of moved looks like an idle one, and lasts until its timeout of 24 hours. `TestMigratedConnectionLeavesTheSequenceCheckOn` is an expected failure.
