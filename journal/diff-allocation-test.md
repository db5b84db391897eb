# The test of Diff's allocations failed by chance under the race detector

**Found by** a model that repeated the package's tests. `TestDiffDoesNotAllocate` failed 28 of 300 times with `-race`.

**Cause.** Under the race detector a `sync.Pool` drops a random quarter of its items. A few such drops in ten calls raised the average to one allocation. The product was right.

**Fix.** The test takes the lowest of 50 such averages, which an allocation in every call still fails. It passed 100 of 100 times with `-race`.
