# Agents followed an obsolete incarnation

**Found by** an independent tester, a model.

**Symptom.** After `force-quorum` and `adopt`, two former voters returned and elected a leader. All agents left their healthy master for them and held their tables. No change arrived until an operator stopped those two.

**Cause.** A verdict names a controller, and both incarnations have the same names. An agent followed the verdict of any standby. Once held, it had no reason to leave.

**Fix.** A standby's `Status` has a hash of its cluster ID. An agent ignores the verdicts and the member list of another incarnation than its master's, and takes such a controller only as it takes a suspect: after 1 s without any other. While it is held for that reason, it goes on dialing the controllers that may be of the switch's incarnation, and moves to one that is current.

**Tests.** `incarnation_test.go` in `internal/agent`.

**Cost.** Nine bytes in a standby's `Status`. An agent reaches a restored cluster up to 1 s later, and not at all while a controller of its own incarnation is current. A controller of an earlier release sends no hash, so the agent learns its incarnation only from a session.

**A regression.** The agent kept what such a session had shown across connections, and so avoided that controller after a restore; another tester, a model, found that. It now forgets the incarnation at each handshake (`TestIncarnationOfAControllerIsForgottenWithItsConnection`).
