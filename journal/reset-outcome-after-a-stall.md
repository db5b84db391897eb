# A controller reset the responses of stored writes after its own stall

An independent tester (a model) found it. With a full pool of writes and a pause of 0.3 s of the controller, 40 stored writes returned `internal`. The outcome was unknown, as documented. The same setup had made `TestLoadAboveCapacityIsRefusedAndAcknowledgedWritesSurvive` fail now and then; that failure's text was not kept.

A full pool evicts a response after 250 ms of wall time, so the controller's stall looked like a client that does not read.

The response of a change still loses its share at once, but is reset only 1 s later, like an evicted upload's refusal.

Test: `TestEvictionResetsTheOutcomeOfAChangeOnlyIfItsClientDoesNotRead`.
