# A coalescing watch failed beside four listings

An independent tester (a model) found it: the watch got `out_of_range` although its listing's snapshot was still there.

The difference needs a second snapshot, which competed for the listings' four. Watches now have four more, which doubles the worst case of retained pages.

Test: `TestEachOfFourListingsCanCatchUpAtOnce`.
