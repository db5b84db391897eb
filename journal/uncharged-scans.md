# One small request stopped all writes for tens of seconds

**Found by** independent testers (models).

**Symptom.** A put of eight ports took 26 s on every controller, a new MTU for a router's 4,096 networks 26 s, and a new tenant for a network on a full hypervisor over 30 s. All were far within `transaction_work`, and all other writes waited.

**Cause.** Each charge was a call written by hand, and later features added loops without one:

| Loop | For each |
|---|---|
| Decode a network and format its DNS servers | interface and shared network |
| Decode the whole router | changed network, or new DNS server |
| Decode a network, or list its next hops | foreign port, floating IP, gateway or interface |
| Scan 60,000 slots | port that gets a new tenant |

**Fix.** First, each path is cheap at every feature version, with the same charge as before. A transaction decodes each network, router or port that its checks read once (`findSharedResource`), lists a routing domain once, and keeps a bitmap of a hypervisor whose slots are dense. Remembering only that a hypervisor is full would not have been enough: with one free slot and ports in the opposite order, each allocation still scanned them all. Three quadratic functions of networks and routers became linear or logarithmic.

Second, from feature version 6 the tables count the bytes that they return, and the work is at least that count divided by 512. A read beyond the budget ends the transaction from within the table, so a loop needs no call to be bounded. The larger of both counts applies and not their sum, which leaves the documented cost of ordinary transactions. The version and the slots of a speculation change the sizes of stored forms, so a transaction beyond half of that limit gets no plan. The lookups of a request's own references are not counted, because another goroutine may have done them ahead. Each distinct target is decoded once.

**Tests.** `TestReadsAndAllocationsStayInProportionToTheChargedWork` applies 15 such requests at feature versions 5 and 6. `TestScanWithoutAChargeEndsAtTheBudget` plants an endless scan. Executed once by release 5, the 15 requests had the same cost and result there.

**Cost.** The migration of one port took 4.2 to 7.7 µs of CPU time, against 4.4 to 5.0 µs in release 5, in four alternating runs on a loaded machine.
