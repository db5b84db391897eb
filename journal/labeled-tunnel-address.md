# A labeled tunnel address passed no traffic, and was not reported

**Found by** an independent tester, a model.

**Symptom.** On `netdev`, with `tunnel_ip` added with `label br-phy:1`, no tunnel traffic passed, while `verify` and `trace` succeeded.

**Cause.** Open vSwitch finds a device's addresses by the name from `getifaddrs` (`netdev_get_addrs`), which is the label. The agent looked only at the device's index.

**Fix.** That is now a problem of scope `tunnel`, which names the label. The agent does not change the host's addresses.

**Test.** `TestTunnelIPWithALabelIsReported`, with real packets.

**An address that existed twice was then reported falsely**, found by reading. The agent kept one device for each address, the first that was up. A labeled /32 beside the plain address, or a copy on `lo`, hid the usable one. Now any usable device suffices (`TestTunnelIPWithOneUsableDeviceIsNoProblem`).
