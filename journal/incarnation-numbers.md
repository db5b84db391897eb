# Numbers across incarnations

## Problem

Back up, create the tenants red and then blue with equal addresses, restore, create blue and then red, and adopt one of two switches: red's packets reached blue's VM. The restored allocator gave blue the VNI that the held switch still used for red. A forced quorum that loses a part of the log does the same. `TestStagedAdoptionAfterRestores` and `TestStagedAdoptionAfterForcedQuorum` show it with real packets when the two calls that begin an incarnation are removed.

Only the VNI leaves a hypervisor. Slots and the numbers of tenants, groups and routers are local to a table, which an adoption replaces in one batch. They matter only for conntrack state, which is tied to the port's owner.

## Options

| Option | Why not, or why |
|---|---|
| Skip a fixed distance after the backup's cursor | Two restores of one backup skip to the same numbers, and so can the restore of an older backup. |
| Derive the distance from the cluster ID | A runbook repeats the same `--cluster-id`, and the ID is then equal. The founding members run `restore` separately, so none of them can draw a random number either. |
| Map the time of the restore to a position | Disjoint only while fewer networks are created than the position advances. At 64 numbers a second, importing 60,000 networks and restoring again after ten minutes collides for certain. |
| A random position | Safe against the discarded log, if it keeps a quarter of the range away from the old cursor. Between two restores that create a and b networks, it collides with a probability of (a + b) / 2^23: 1.4% for two imports of 60,000. |
| Reserve the VNIs that held agents list in `Hello` | A switch whose agent is down keeps forwarding and reports nothing, so either allocation waits for it or the guarantee is gone. |
| The incarnation ID in a Geneve option | It costs 8 bytes of MTU, which a running fleet does not have. It would also cut held switches off from adopted ones in the networks that both have. |
| A tag for each network in the inner destination MAC | No byte is added, and the released flows already match that field. |

No allocation rule can give a guarantee with 24 bits: incarnations that start from one backup know nothing of each other. The first five were rejected by reasoning, not built.

## Decision

Use the random position and the tag.

- `restore` marks the checkpoint, and `force-quorum` appends a command. The next transaction's log time, in nanoseconds, is the first replicated value that differs between two restores. Its hash moves the five cursors and becomes the incarnation's 32-bit tag.
- A network keeps the tag of the incarnation that created it; the first incarnation's is 0. The networks of the backup therefore work between held and adopted switches.
- The sender of a tagged network XORs the destination MAC with the tag and the multicast bit, and the receiver restores it. No port has a multicast MAC, so a tagged and an untagged network never exchange a packet, whatever their VNIs and also with the released flows. Two tagged networks need equal VNIs, and MACs whose difference equals that of the tags.

It costs two more flows for each local port of a tagged network, and nothing in a cluster that was never restored.

All this is replicated state, so a new incarnation starts at feature version 2 or above. The price is that agents of the first release must be upgraded before they are adopted. Keeping version 1 would have needed an offline rewrite of the cursors, which has no randomness and no tag.

A held switch still forwards by its old intent within the networks that both incarnations have. If such a network changed its ports in one of them, the two disagree until the adoption, as with any switch that lags. For a changed tenant, see [network-tenant-change.md](network-tenant-change.md).
