# A restart of the agent lost the connections of an unbound port

**Found by** a second reader of [returning-port.md](returning-port.md), a model.

**Symptom.** A port was unbound, its agent restarted, and the port was bound to another hypervisor. No connection arrived there, so each took its next sender for the opener.

**Cause.** The agent lists the zone of a port that leaves, and flushes it. The list was only in memory.

**Fix.** The agent writes the lists to `departures-BRIDGE.json` in its runtime directory whenever one is added or completed, and reads them when it connects to the switch. The file has the frames of the transfer, so the receiver's [filter](late-transfer.md) applies as before. A list that is older than 48 s is discarded, as a running agent would do.

**Tests.** `TestConnectionsOfAnUnboundPortSurviveARestartOfItsAgent`, with real packets, timed out without the fix. `saved_departures_test.go` in `internal/vswitch/responder` has the return to the same hypervisor, the expiry and malformed frames.

**Cost.** About 26 bytes for each connection in the runtime directory, by the format; the time was not measured. Batches that were acknowledged since the last save are sent again after a restart. If the file cannot be written, the agent warns and goes on without it.

**Limit.** The connections are still lost if the agent stops between saving the view without the port and saving the list, which it starts right after the switch's write.
