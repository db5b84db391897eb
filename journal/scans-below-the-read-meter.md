# Two scans still stalled writes for 2 s

An independent tester (a model) found both, in the first form of feature version 6. 

One port with 256 link-local pairs rescanned a network's 30,000 MACs for each pair, because prefixes that differ in the two middle bytes map to one range of MACs. The read meter ended that only after 8 million steps. Such a prefix now reads nothing, pairs are checked from the widest on, and a step counts 128 bytes instead of 32. The request takes 0.01 s.

15,000 ports of another tenant compared each of their 135,000 addresses with 6,400 next hops of a cached network, which the meter does not see. A transaction now builds a set of them once.

Tests: `TestLinkLocalPairsWithoutADerivedAddressReadNoPort`; `TestNextHopsAreListedOncePerTransaction`.
