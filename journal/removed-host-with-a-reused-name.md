# A removed host displaced the member that had its name

An independent tester (a model) found it. After `member remove c2` and `member add c2` with another host, the former host booted with its old data. The new c2 became a suspect, and with one more voter stopped, commits were 2.5 to 8.3 s apart.

The transport keeps one inbound stream per name and lane, so the two processes closed each other's streams.

A hello now has the member ID of its disk. A stream with another ID does not replace one with the member's, unless it knows a later membership: the receiver may be the outdated one. A first fix compared the peer addresses. It passed its unit test and failed on real processes, because the former host learns the new membership from its seeds, and then advertises the new address. A former host with an empty disk or an earlier release sends no ID, and still displaces it. While the member is disconnected, the former host is still heard under its name, and Raft ignores its ID.

Test: `TestRemovedHostDoesNotDisplaceTheMemberWithItsName`.
