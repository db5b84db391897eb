# A long report kept an agent from having a session

**Found by** an independent tester (a model).

**Symptom.** With ports in 48,000 provider networks that its `--bridge-mappings` lacked, an agent reconnected without end, and every wait that concerned it failed.

**Cause.** Its probe listed all of those networks, and a controller closes the connection at 128 KiB. The text of a switch's error, of a hold and of a port's ID had no bound either. Each such network was also a problem with a log line, and each update of the health compared every problem with every earlier one.

**Fix.** A probe lists 8,192 networks, and reports the ports of the others as unusable, so that they are still `down`. The texts are truncated. Eight networks are named as problems, and problems are compared as sets. No controller needs an upgrade.

**Test.** `TestLargestReportFitsIntoAProbe` fills every list and text. The tester's case now ends with a `degraded` agent that keeps its session.

**What remains.** Beyond the first 8,192 networks, a port's status gives a missing interface as its reason, and `trace` does not know that the network of a floating IP or a gateway is unmapped.
