# A voter stayed out if the founders ran both releases

**Found by** an independent tester, a model. It was a regression of [the origin](non-member-leader.md).

**Symptom.** `7c16761` had initialized one voter, and this release the others. While it was down, a member was added and removed again. It never rejoined, and `status` advised `force-quorum`.

**Cause.** The later membership had an origin, no recorded ancestor, and the founders' members. That was the test for "initialized again at a later feature version". A first fix had covered only an addition.

**Fix.** A membership whose origin names this disk's founders belongs to the cluster. A founding at a later feature version is recognized by its index instead: this log has committed another entry there, which is never so for a true successor.

**Cost.** None.

**Test.** `TestFounderWithoutAnOriginRecognizesItsCluster` now runs both sequences in the simulation.
