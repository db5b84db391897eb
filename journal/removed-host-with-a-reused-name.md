# A removed host displaced the member that had its name

An independent tester (a model) found it. After `member remove c2` and `member add c2` with another host, the former host booted with its old data. The new c2 became a suspect, and with one more voter stopped, commits were 2.5 to 8.3 s apart.

The transport keeps one inbound stream per name and lane, so the two processes closed each other's streams.

A stream now does not replace one from the member's own peer address if its hello has another address and an earlier membership. A rejection by the address alone would strand a receiver whose own membership is the outdated one. While the member is disconnected, the former host is still heard under its name, and Raft ignores its ID.

Test: `TestRemovedHostDoesNotDisplaceTheMemberWithItsName`.
