# A repeated wait succeeded while a switch lacked the result

**Found by** an independent tester, a model.

**Symptom.** With one hypervisor cut off, `apply --wait` exited with 7, and its repetition with 0: for a moved floating IP, a new CIDR of a routed network, a changed tunnel IP, and a rule whose group had just lost its port there. After a restart of the controllers, so for any resource.

**Cause.** The search for a resource's holders took missing records for proof. It had none for floating IPs, for entries that another resource derives, for edges that a view had lost, and for anything before the controller's start or beyond the log's capacity.

**Fix.** The withdrawal log also records lost edges and a floating IP's former port, and the search alternates between the current views and the log. A network includes its own partition. The log knows the version from which it is complete, also for a hypervisor that was registered again. A switch that is not known to have reached that version, or the last change of a named hypervisor's tunnel IP, is awaited for it, and counts as affected only if it does not confirm it. Its last master also answers for a session that has ended.

The first attempt awaited every switch for any hypervisor resource. A file with unchanged hypervisors then failed whenever one host was down, which an existing test caught.

The log also records creations, and a wait for resources whose first record is their creation asks no such switch. The first version did, so one host that was down failed the wait for every new port after a restart (`TestWaitForANewResourceIgnoresAHostFromBeforeTheControllersStart`). A change or deletion of an older resource has no such exception, even the first time: a host whose ports were evacuated before the restart still has their rules.

[recreated-resource-wait.md](recreated-resource-wait.md) tells a first creation from a repeated one.

**Cost.** A hypervisor that is down and not in maintenance fails a `--wait` for any older resource once the log no longer reaches back to its last confirmed version: after a controller's restart, or after minutes at peak load. The first wait after that asks every switch. Waits without `resources`, and for ports' status, are unchanged.

**Tests.** `TestSwitchesAgreeWheneverAWaitSucceeds` pauses real agents under seeded transactions of every kind, with controller restarts, and compares the table of each switch that a wait omits. All three seeds failed before, in rounds 7, 12 and 35. `TestRepeatedWaitAwaitsEveryFormerHolder` has the reported cases, and `TestWithdrawalLogExplainsOnlySwitchesThatHaveReachedIt` the log's capacity.
