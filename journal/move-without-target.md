# A move without `migration_target` loses the direction of connections

**Found by** an independent tester, a model; the documents listed it as a limit. **It is open.** No code was tried.

**Symptoms.** A download by a guest with only an egress rule stalls. If a server sends first after the move, deleting the ingress rule no longer cuts its connection. `TestConnectionsKeepTheirDirectionInAMoveWithoutATarget` shows both, and is expected to fail.

**Cause.** Only the former hypervisor's conntrack knows who opened a connection. The new one takes the first sender for the opener.

**No stateless fix exists.** A segment in mid-stream does not say who opened its connection. Admitting it whenever the rules admit either direction would let anyone send segments to a guest without an ingress rule. Requiring both directions would cut more connections than today.

**What a transfer would need.** If the port is the only one of its routing domain on both hypervisors, neither view names the other, and the former one cannot tell a move from a deletion. The intent would have to keep each port's previous hypervisor. Every agent would have to keep the zone of each departed port for some seconds instead of flushing it, and every arrival would turn off the userspace datapath's sequence check. The outcome would also depend on whether the former agent runs, so the differential test's oracle could no longer decide those packets. `migration_target` provides exactly that overlap, explicitly.
