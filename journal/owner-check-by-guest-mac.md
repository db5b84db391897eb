# A next owner inherited a connection through the guest's own MAC

**Found by** an independent tester (a model). In a shared provider network, a new port with a deleted port's IPv4 address sent to another guest's own MAC instead of its alias. 20 of 20 datagrams passed as replies.

**Cause.** The sender's switch took that MAC for a physical machine's, and named no owner. The receiver keeps the stored owner for any packet from an alias, because established TCP names none.

**Fix,** at feature version 6. The receiver gives such a packet a source MAC that is no alias, so it counts as a physical machine's, which ends a connection that has an owner. Dropping it would have cut off guests with a static neighbor entry.

**Cost.** One flow for each IPv4 address of a local port with an alias. A guest that switches to such a static entry loses the connections that the peer has opened.

**Test.** `TestNextOwnerInheritsNoConnectionThroughTheGuestsOwnMAC`.
