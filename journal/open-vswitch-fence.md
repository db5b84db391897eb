# Where the Open vSwitch fence lives

**Problem.** Open vSwitch cannot store an epoch and a version atomically with a bundle. The fence must survive an agent restart, the identity must survive a reboot, and batches without flows raise the version 20 times a second.

| Option | Verdict |
|---|---|
| A flow that holds the version | Not built: a table write for every version, and lost with the table |
| All of it in OVSDB | Not built: a database log record for every version |
| Only the role generation | Holds no version, and is lost when `ovs-vswitchd` restarts |
| A file in the runtime directory, the identity in `external_ids`, and the role generation as a second fence | Chosen. An empty batch is one `pwrite`: 7 µs. |

The order is: claim the role, stage the bundle, pin the identity, save the fence, commit. A crash can leave the fence ahead of the table, never behind it. The agent saves its input before all of these, so it can always reinstall at the fence's version.

Adoption may lower the epoch, but a role generation cannot fall. The generation is therefore the epoch plus an offset, which a takeover chooses from the bridge's current generation. The offset is pinned in `external_ids`: were it only in the file, losing the runtime directory would lock the agent out until the switch restarts.

After `ovs-vswitchd` restarts, `Apply` fails until `Synchronize` has run. Otherwise a delta would land on an empty table and be acknowledged as the whole version.

Three defects appeared after the first version passed its tests. The flow count of an unpinned bridge dated from the agent's start, so flows that another program added before the first snapshot would have been swept without adoption. With the `system` datapath and no kernel module, the agent waited without logging anything. And the pin was read once per OpenFlow connection: on two cores a deleted bridge was recreated before `ovs-vswitchd` noticed, the connection survived, and the bridge stayed unpinned. The pin now follows OVSDB.

libovsdb's own reconnection is off, so that the bindings are never computed from a replica that is being refilled. Its disconnect notification is dropped when nobody is receiving, hence the 1 s probe.
