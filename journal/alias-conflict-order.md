# A port whose MAC was another port's alias could not be put again

**Found by** an independent tester, a model. It was a regression of the [aliases](shared-network-addresses.md). One tenant's port stated the MAC that later became the alias of another tenant's port. Both were accepted, but the first could not be put again, and the export could not be applied or imported. A port to which the raise had given a substitute alias could not be put either.

**Cause.** A foreign port's stated MAC was checked against the aliases, but a new alias was not checked against those MACs. Each put also computed the alias again.

**Fix.** A foreign port's stated MAC conflicts only with stated MACs, because the network never sees it. A put keeps the stored alias while the network and the first IP stay the same.

**Open.** A port of the network's own tenant and an alias with the same MAC conflict in either order, and so do two ports without IPs whose IDs have the same 32-bit hash. Only the raise admits such a pair, so a new cluster at feature version 4 refuses its export. A substitute at every put was not chosen: it works only if the owner's port comes first, and the other order would have to rewrite a port that the transaction does not name.

**Tests.** `TestAliasConflictDoesNotDependOnOrder` and `TestPutKeepsTheAliasThatTheRaiseSubstituted`. `TestNewClusterAcceptsAnIntentWithASubstituteAlias` is expected to fail.

**Cost.** None in format or availability.
