# An unusable checkpoint kept a member from catching up

**Found by** independent testers, models.

| Symptom | Cause | Fix |
|---|---|---|
| A flipped bit in the leader's checkpoint made it set its intact log aside, which ended a quorum of three. | A failed transfer with a corrupt file stopped the node. | The sender writes another checkpoint from memory. A leader hands over at every third such replacement. |
| With a read error there, the transfer repeated for ever. | Only a wrong checksum counted. | The same. A failure to remove the old file is only logged; it stopped the leader in the first version. |
| A full disk during a transfer caused neither an exit nor a true status. | The error was only logged, as for a member's own checkpoint. | Both exit with "no space left on device". |
| On btrfs, a flipped bit made a controller exit at every start. | A file system with checksums reports corruption as `EIO`. | The data is set aside if a seed reports a leader. Otherwise the controller still exits, because the error may be transient and the copy the only one. |

**Cost.** A controller whose disk has room for the log but not for a checkpoint now exits at once, instead of when the log has filled it. A single voter whose checkpoint is found damaged at a start still has no other copy.

**Tests.** `TestLeaderReplacesAnUnusableCheckpoint`, `TestFullDiskDuringACheckpointStopsTheMember`, `TestUnreadableDirectoryIsSetAsideOnlyBesideAQuorum`, `TestLeaderKeepsItsLogIfItsCheckpointIsDamaged`. `TestControllerRejoinsAfterCorruptionAtRunTime` required the former behavior, and now damages the log instead.
