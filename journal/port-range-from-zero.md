# A port range from 0 admitted packets of other ports

**Found by** reading, and reproduced by an independent tester, a model. After a UDP connection to port 5000 was cut, its later fragments still passed a rule for ports 0 to 1023.

**Cause.** The userspace datapath of Open vSwitch 3.1 reports `ct_tp_dst=0` for a later fragment. It does the same for all SCTP, so by reading such a range admitted every SCTP port, and a rule for ICMP type 0 the later fragments of any type.

**Fix,** at feature version 4. Table 34 marks those packets in a register, and the block of a range that includes 0 matches only unmarked ones. Matching `nw_frag` in the rule would also have dropped later fragments where the datapath reports their port.

**Test.** `TestPortRangeFromZeroAdmitsNoFragmentOfAnotherPort`.

**Cost.** On that datapath, fragments and SCTP no longer pass a range from 0, as they never passed any other. Each port's rules need one more lookup in the slow path.
