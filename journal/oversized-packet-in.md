# A guest's payload was parsed as OpenFlow messages

**Found by** an independent tester, a model, on the kernel datapath.

**Symptom.** A guest sent a fragmented UDP datagram of 65,380 bytes or more with TTL 1. The agent's packet connection was reset for all tenants. A packet-in inside the payload was executed, and a port of another tenant received the sender's bytes.

**Cause.** Conntrack reassembles the datagram, and the frame and its match exceed an OpenFlow message. `ofputil_encode_packet_in_private` (read in 3.1.0 and 3.7.2) appends the whole frame, ignores `max_len` and lets the 16-bit length wrap. The reader took the rest of the frame for further messages, and skipped any hello before it checked the version.

**Fix.** The reader takes a packet-in's length from `total_len` and the match length, which precede the frame, and requires the header to agree modulo 65,536. It discards exactly the bytes of a frame that does not fit, so the connection stays. A second hello or an inconsistent length ends the connection. This needs no feature version.

**Not chosen.** Closing the connection on an oversized message would let any guest reset it. A `check_pkt_larger` action before the output would protect only after a raise, and the reader would need the same logic until then. It was not tried.

**Tests.** `TestOversizedPacketInIsDiscarded` (every frame length from 65,400 to 65,549), `TestReaderNeverResynchronizes`, and `TestKernelDatapath/LargeDatagram` with real packets.

**Cost.** Such a datagram gets no ICMP error. `ovs-vswitchd` still copies it to the agent's socket, within the port's meter.
