# A refused meter emptied the table, and a changed one stayed

**Found by** an independent tester, a model.

**Symptom.** With 1,020 ports on the kernel datapath, the table stayed empty after a restart of `ovs-vswitchd`. Separately, a meter that
another program had changed was neither repaired nor reported.

**Cause.** Open vSwitch 3.1 probes meters with two IDs that collide with those the kernel has kept, and then disables meters. The agent
failed the whole write if one meter was refused. It never read meters back.

**Fix.** A flow whose meter is refused is written without it, and that is a problem of scope `setup`. Leaving the flow out would have ended the
port's DHCP. Every 5 s the agent lists the meters, corrects them, and restores a flow's meter once it exists. The agent cannot prevent the
collision, because `ovs-vswitchd` chooses the kernel's IDs and probes before the agent can connect.

**Tests.** `TestRefusedMeterFailsNoWrite` and `TestChangedMeterIsRepaired`. In QEMU, all 9,341 flows returned.

**Cost.** Without meters, a guest's flood can delay other guests' requests, and `verify` fails. One more OpenFlow request every 5 s.
