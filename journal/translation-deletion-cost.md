# A route change stalled its gateway's hypervisor for 30 s

**Found by** an independent tester (a model), as a regression of [the fix that ends translations](translation-owners.md). A new next hop for a route with 30,000 translated sources kept another tenant's deleted rule in effect for 28 to 32 s on `netdev`.

**Cause.** The write waited for one or two commands for each entry, without a bound, and for the pending deletions of all other gateways too.

**Fix.** A deletion has a budget of about 2,000 commands, divided among its zones so that no gateway uses another's share. A write waits only for the addresses that it gives a new owner. If those exceed the budget, it flushes that gateway's zone. Other deletions continue in the background, one budget at a time. The tester's delay is now 0.4 s.

**Cost.** That flush also ends the gateway's other connections, which `TestBusyRouteChangeKeepsTheOtherTranslationsOfItsGateway` shows. Finishing in the background instead would deliver the former owner's replies meanwhile. Batching the deletions over OpenFlow would raise the budget, and was not tried. The kernel datapath deletes any number of entries in one walk.

**Test.** `TestRouteChangeDeletesItsTranslationsWithBoundedWork`.
