# Learned flows were never repaired

**Found by** an independent tester, a model.

**Symptom.** An address pair with its own MAC stayed unreachable after `ovs-ofctl del-flows`, and for 28 s after a restart of `ovs-vswitchd`. After
`ovs-ctl restart`, which restores the flows, a floating IP kept its gateway's old MAC. `verify` succeeded throughout.

**Cause.** The responder read the learned flows once per connection and then trusted its copy. The agent ignored their updates in the flow monitor, a missing delivery
flow sends no packet to the agent, and `ovs-ctl` restores its flows after the agent has connected.

**Fix.** The agent remembers the learned flows across connections and, in its runtime directory, across its own restarts. It compares them with the switch at the next tick after the flow monitor has shown any
change of one. A dump at every tick failed `TestControllerFailoverDumpsNoTable`. It writes those that are missing or
changed. If the switch has others, the responder starts again with them, and so confirms or deletes them. The three outages were then 0.2 s at most, in one run each.

The first version also remembered a flow that had been altered while the agent was down, and restored it for ever; a second tester found that.
A flow with the cookie that the agent would not write is now deleted.

A third tester found that a restored holder stayed for 30 s if its address had moved while the switch was down. After a restart, only the flows of local
ports are now restored, and holders are asked for again (`TestNewConnectionRestoresDeliveriesButNoHolders`).

**Test.** `TestLearnedFlowsAreRepaired`. It ends with a delivery flow whose guest has fallen silent, so that only the repair can restore it.

**Cost.** Up to one dump of the learned flows per second while they change, and fewer if it takes over 50 ms. Each second with a change also rewrites the file.
