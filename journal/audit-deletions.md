# The audit's load deleted nothing

**Found by** a review of the tests, by a model.

**Change.** The load now deletes one in six of the ports that it writes, also in the large transactions. The checker expects each deletion in tables, lists, watches and the final intent, and accepts `not_found` or the status `removed` only for a port that can have been deleted by then. Three new checks each have a corrupted record that they must reject. The status `removed` is not checked within 5 s of the deliberate fork, whose history the model lacks.

**Result.** With seed 1 on four cores, 21 of the 22 schedules passed, in 16 to 104 s each. No bug of the product showed.

**Failures from overload.** `non-voters` failed while other tests shared its cores, and passed alone. `relays` has not passed on four cores. Its 17 controllers, whose peer traffic all passes through the test's process, kept them 90 to 98% busy, and the harness itself stalled for 33 s or more. It fails there at a quarter of the write rate too, and so do the build and the load from before this change. It was not run on more cores. In such a run thousands of writes stay unresolved, and the model lacks them, so its other checks tell nothing.
