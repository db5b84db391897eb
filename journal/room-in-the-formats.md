# Room in the formats, without changing an entry or a flow

**Problem.** IPv6 and NAT had nowhere to go. `b605e35` used 29 of 30 entry kinds, all 7 block operations, all 16 registers, all of `ct_mark`, and 31 of 32 intent tables, and a match had 64 bits. Any new room must leave the existing entries and flows bit for bit: an entry that differs fails the digests between releases, and a flow that differs is rewritten by an upgrade. So the first step was golden entries, tables and OpenFlow bytes that `b605e35` wrote (`pipeline/golden_test.go`).

All times below are from one core of a machine that other builds kept busy, old and new alternately, three runs each. Differences under about 15% are noise.

## Wide flows

The compact flow grew from 24 to 56 bytes: a key of four words, and a value of three. The in-memory switch stores a flow without IPv6 operands in the old 24-byte slots. The shape alone says which table a flow is in. Deciding by zero words would need two lookups, because the route `::/0` has a narrow key and a wide value.

| ns per call | `b605e35`'s code | Only widened | Final |
|---|---|---|---|
| Compile 30,000 entries | 1,079,000 to 1,146,000 | 1,307,000 to 1,514,000 | 823,000 to 1,164,000 |
| Diff, 3 entries added | 68 to 77 | 85 to 89 | 53 to 72 |
| Synchronize an empty switch, 30,000 flows | 1,943,000 to 2,467,000 | 2,707,000 to 2,726,000 | 1,475,000 to 1,839,000 |
| Apply 3 writes to a cold switch | 696 to 934 | 1,076 to 1,138 | 744 to 817 |

Widening alone cost 15 to 35%. My guess was the volume of copies, but passing pointers gained only in Synchronize (to 2,121,000 to 2,365,000 ns). Two changes to how the words are written recovered the rest, probably because a 16-byte load after two 8-byte stores waits for them:

- Converting the key's first half as a slice, instead of building it from two words, took Synchronize to 1,633,000 to 1,746,000 ns.
- Writing the three frequent shapes in place, instead of returning and appending them, gave the figures for Compile and Diff.

Rejected without a build: a process-wide table of IPv6 addresses keeps a flow at 24 bytes, but is never freed, and a fleet's agents would share it.

## How a flow changes at a raise

Feature version 4 put a flag into each entry whose flows changed, in six kinds. That changes IPv4 entries, and each later version would need another flag. Now a view has one `PipelineOptions` entry, whose bits are named after behaviors, and the compiler converts the flows of the other entries. The cost is that a change of this entry needs a whole compile and a read-back of the switch, once per raise. The write is still one exact batch.

The first option packs five flags into `reg10`, which frees `xxreg3`. It changes 142 of the golden table's 584 flows, and no neighbor, location, member or rule. A flow whose match is unchanged keeps its key, so it is one modification and not a deletion and an addition.

**Learned flows** were the difficulty. The agent writes them outside any batch, so they cannot change with the table, and a table of one layout with learned flows of the other drops the packets of virtual IPs. Rewriting them in the raise's bundle would race with the responder. They stay as they are instead, and three static flows copy the two flags that they use. A packet for the agent shows its own layout, so the responder needs no option.

By reading: a packet that is inside conntrack's recirculation during the raise's commit continues with the old registers, and so loses its origin. For one packet from a physical network to a provider port, that skips the mark that keeps its source from passing for a private member. Dropping such packets would lose traffic at every raise, so this stays.

Rejected without a build: borrowing `xxreg3` with push and pop needs no packing, but a request to the agent needs the flags and the next hop together.

## Wide entries

| Option | Why not |
|---|---|
| Several 16-byte cells under a hash of the address | Tenants choose IPv6 addresses, and a key has room for a hash of only 48 bits |
| Six words in every `Entry` | A record would have 56 bytes instead of 24, in every sort and copy of IPv4 entries |
| A second list and iterator for wide entries | Every reader of a view would have to remember both |
| **A `unique.Handle` in `Entry`** | Chosen. A record has 32 bytes, and still compares with `==` |

The tables of the controller and of the agent stay at 64 bits. An `Interner` gives each wide key and value a local number, so marks, patches, sketches and resumed transfers have no second form. On the wire, block operation 0 has only a columnar form: 10,000 consecutive neighbors with 40 random bits each take less than 7 bytes each.

Cost for IPv4, at profile `small`, before a fast path was added to the comparison of keys: deriving a 10,000-operation transaction took 27 to 36 ms against 24 to 30, and storing it 22 to 29 ms against 19 to 21. A single change took 4.7 to 5.2 µs against 4.6 to 5.1, the store's heap 42.2 MiB against 42.1, and an agent's first snapshot 5.5 to 9.2 ms against 5.3 to 9.4. A view with many wide entries has not been timed, because none exists yet.

## Intent

The set of tables has 64 bits. A kind refers to a router or a port by a `link`, which generalizes what the floating IP did for its port, with the same keys and errors. Making those kinds targets would resolve them before execution, and every write of a port would then invalidate all resolved references.

`view.Compute` had its own derivation of entries from the indexes. It now selects resources and derives them with the incremental code, so it checks the dependencies and the store, and the checker's model alone checks the entries. The counts in `intent/view_changes.go` remain separate: they decide rejections, so they are fixed for each released feature version.
