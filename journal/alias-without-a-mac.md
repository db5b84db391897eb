# No neighbor could resolve a link-local alias

An independent tester (a model) found it in the first form of feature version 6. A ping of an alias had no reply for 2 to 7 s after each miss of the neighbor cache.

The switch turned the solicitation into a unicast, which Linux answers without its MAC. The test passed because it repeated the ping until the guest solicited the sender. The switch now addresses the guest's own solicited-node group.

Test: `TestLinkLocalAlias`, whose guest no longer solicits the sender.
