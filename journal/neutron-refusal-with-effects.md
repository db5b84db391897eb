# A refused Neutron request changed something, and defaults were refused

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A gateway with two IPv4 addresses got 400, and the router lost its former gateway | Neutron commits the routes, `enable_snat`, the removal and the new port separately. The plugin predicted only conflicts of prefixes beforehand. | `update_router` is one transaction, and the prediction is deleted. That also covers Neutron's own refusals, such as an address in use. |
| A second SLAAC subnet of an external network got 400 but was saved, and no router got a gateway after that | Neutron adds the addresses to the gateways after the subnet's commit. | The subnet's own transaction is refused, as is one that makes such a network external. Writing only one of a gateway's addresses would have left the others dead on an `ACTIVE` port. |
| `stateful: true`, `extra_dhcp_opts: []` and `availability_zone_hints: []` got 400 | Their extensions are hidden, so the fields were unknown. | The fields are registered without their extensions, and other values are refused. |

**Cost.** Neutron logs a warning with a stack for each change of a gateway's port, because its notifier for Open vSwitch agents runs inside the transaction. No such agent exists with Holdfast. An external network without any gateway can no longer get a second IPv6 subnet beside a SLAAC one either; one that has them keeps them.

**Tests.** The last three of `tests/system/test_states.py`.
