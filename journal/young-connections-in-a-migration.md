# Young connections did not survive a migration

**Found by** an independent tester, a model, on the kernel datapath.

**A TCP connection that opened during the migration stalled for 215 s.** The target got a copy of the SYN and never the guest's answer, so its entry stayed in `SYN_SENT`. Linux finds the transfer's bare ACKs invalid in that state, and `force` replaces only an entry of the other direction.

The target's agent now makes such entries established and liberal, through netlink, in each pass. A handshake that does continue there still passes, and the rules apply as before. Deleting the entries instead would break a handshake that the guest starts after the move, if its round trip exceeds a pass.

**A UDP request without a reply did not move.** The source skipped unanswered entries, because after the move the copy of a reply creates one with the wrong direction there. It now skips only those that can stem from a copy: opened by the other side, during the migration. The target has its own entry for these.

**Test.** `TestKernelDatapath/YoungConnectionsMigrate`.

**Cost.** On the kernel datapath the target lists the conntrack table in each pass too, as the source does, with at most a fifth of a core. Both work from feature version 3.

## Resets were dropped after a migration

**Found by** a second independent tester, a model: 15 and 20 of 40 connections never saw their reset. A transfer packet acknowledges sequence number 1, and Linux finds a reset before the highest acknowledgment invalid. The same netlink update now clears that state in each pass, and once more after the migration has ended. The same test covers it.
