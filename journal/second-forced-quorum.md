# A quorum could be forced on two survivors

**Found by** an independent tester, a model.

**Symptom.** `force-quorum` on a second survivor succeeded while the first led. Both acknowledged writes, and about half were lost when one rejoined. `status` showed two leaders and exited with 0.

**Cause.** An answer from another incarnation counted as silence. Nothing compared the clusters of a client's endpoints, and with the same `--cluster-id` nothing could.

**Fix.** The command refuses if a member answers from any other incarnation. Its message advises no emptying, because either side may be the later one. It cannot ask a stopped one, so each forced quorum also has a random [origin](non-member-leader.md), which `LocalStatus` reports. `status` warns of a member in another cluster. While two endpoints have a majority in different clusters, the Go client sends only status calls, and `holdfast status` exits with 7.

**Cost.** A new client waits up to 250 ms for a silent endpoint that the first answer does not list as a voter. A client that reaches only one side, or that is not the Go client, still writes to it.

**Tests.** `TestSecondForcedQuorumIsRefusedAndALostVoterIsReplaced`, `TestStatusAndClientNoticeTwoForcedQuorums`.

## An obsolete majority

**Found by** another tester, a model. The two lost voters returned after a forced quorum and elected a leader. About half of all commands then succeeded against them, and those writes were lost. Watches ignored the conflict, and `status` with one endpoint warned but exited with 0.

**Cause.** The old majority still lists the forced controller as a voter, so a new client did not await its answer.

**Fix.** The first call also waits, for 250 ms, for a voter that the first answer suspects; that works with controllers of every release. A controller that has found a member in another cluster with a majority says so in `LocalStatus`, and the client then waits for 2 s, which covers a remote site. Watches are suspended during a conflict. Waiting for every endpoint would have added a distant site's three round trips to each command.

**Cost.** While a suspected controller neither answers nor refuses connections, each command starts 250 ms later.

**Tests.** `TestFirstCallAwaitsAVoterThatMayServeAnotherCluster`, `TestWatchIsSuspendedWhileTheEndpointsBelongToTwoClusters`, `TestObsoleteMajorityAndForcedQuorumReportEachOther`.
