# A restarted `ovs-vswitchd` got flows with the former port numbers

**Found by** an independent tester, a model. The previous release has the bug too.

**Symptom.** An interface was added while `ovs-vswitchd` was down, and `ovsdb-server` stalled for 2 s during its start. The new VM received about 1,700 datagrams of another tenant, in 3 of 6 rounds.

**Cause.** The new process often gives a new interface the number of an existing one, and renumbers that. The agent reinstalled its table as soon as it was connected, with the numbers that the database had reported last.

**Fix.** The agent compares its bindings with the names in the switch's port descriptions, and does not use a new connection while a number has another name.

A second tester, a model, then replaced an interface by one of the same name and another `iface-id`, and the new VM received 513 to 775 datagrams. The bindings stay while a new row has no number, and the names were equal. The check now also compares each binding's `iface-id` with the database's.

**Tests.** `TestRestartedSwitchAcceptsNoWriteWhileItsPortNumbersAreOutdated` and `TestRestartedSwitchAcceptsNoWriteWithTheBindingOfAReplacedInterface`.

**Cost.** One request for each connection. After such a conflict the whole table stays empty for as long as the database stalls.

**A table that was compiled just before the new numbers arrived** could still be written once. If a binding ends while there is no connection, the next write of a whole table is now refused, and the agent compiles again (`TestTableThatWasCompiledBeforeARenumberingIsRefused`). A replacement of the same name that the agent has not yet received lacks its [mark](interface-marks.md).

**Limit.** OpenFlow truncates names to 15 characters, so two names that differ only later are not told apart. Linux has no such device names.
