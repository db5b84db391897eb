# A test sent its only datagram before its address had a route

**Found by** a full CI run, in which `TestSocketAnswersALinkLocalPeer` blocked in its first read until it was stopped after five minutes.

**Cause.** The test sent its datagram as soon as `ip address add ... nodad` had returned. Linux adds that address's local route later, in a work queue, so on a busy machine the datagram was lost.

**Fix.** The test waits for the route. Its assertions are unchanged. Beside a CI run, 5 of 60 batches of ten runs blocked without the wait, and none of 60 with it.
