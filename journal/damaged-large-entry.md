# A flipped bit in a large entry delayed a start by minutes

**Found by** an independent tester, a model.

**Symptom.** With one flipped bit in an entry of 1.8 MB, a controller used 78 s of CPU time before it logged anything.

**Cause.** After a checksum mismatch, Pebble looks for the flipped bit, only to name it in the error. It computes the block's checksum up to 327,680 times, and a block is as large as its entry. No option turns that off.

**Fix.** The file system that Pebble gets verifies each read of 64 KiB or more from a table, and returns a corruption error first. That covers the start, the reads for other members and the compactions. The tester's controller then rejoined in 0.3 s. Splitting entries into small values would have changed the format, and left the existing tables as they are.

**Cost.** A second CRC of each large block. The check relies on Pebble's block trailer and on its reading single blocks, so `TestIntactLargeEntriesAreCompacted` guards an update of that library.

**Test.** `TestDamageInALargeEntryIsFoundWithoutASearch`.
