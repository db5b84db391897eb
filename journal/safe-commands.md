# Commands that do only what was written

A review of the first release found three kinds of defect in the operator commands: an empty value that widens a selection, a dropped precondition, and exit code 0 for work that was not done. Each of the scripts `safety`, `wait`, `configuration`, `revocation` and `learned_controllers` in `internal/cli/e2e` fails on `263e271`, at its first such step.

## Empty values

One `PersistentPreRunE` rejects every empty flag and argument, with four exceptions by name. A check per flag would miss the next flag. It also found `--config ""`, `--endpoints ""` and an empty `$HOLDFAST_CONFIG`, which all fell back to the default configuration, that is, possibly to production.

In a request, protobuf cannot tell a blank field from an omitted one. Options:

| Option | Why not |
|---|---|
| `optional uint32 port_min` | It changes the Go type of a released field. |
| Reject `port_min` 0 with a `port_max` in every encoding | Stored rules for 0 to 65535 could not be exported and applied again. |
| Check the text of files and of JSON requests (chosen) | Binary requests stay unchecked. JSON is tokenized twice. |

Two things had to follow. JSON responses omit zero values, so a rule that was read could not be sent back: the codec now inserts `"port_min":0`. And `get -o json` has always written `"remote_cidr": "", "remote_group": ""` for a rule without a remote, as does any encoder that writes all fields. That pair stays valid in JSON requests, and in files within a resource that has a `version`. A template with both variables unset passes there.

## File versions

Making `version` an `expected_version` is one line, but every put raises the version, so the second `apply` of any exported file would fail, including the repeat after a `--wait` timeout. My first plan was to read the resources first and send fresh versions. That changes the operations between two runs with one `--request-id`, which the controller rejects. So the file is sent as it is, and only after a conflict are the resources read. If they all equal the file, nothing is written. `delete -f` then sends the resources that still exist under a derived request ID, and stays at-most-once through their preconditions.

`delete KIND ID --request-id` skipped the existence check, because an earlier attempt may have deleted the resource. It now sends a delete that cannot succeed under the same ID. "Used for a different payload" means that there was an earlier attempt. This needs no API change; its cost is that the ID is spent, as after any failed transaction.

## Waiting when nothing changes

| Option | Result |
|---|---|
| Wait for all hypervisors | Right, but one dead host among 4,000 fails every wait. |
| Wait for the tenant's hypervisors | A dead host in an unrelated network of the tenant fails it. It needs a scan of the tenant's ports. |
| Track each switch's confirmed version on every controller | Exact, but a restarted controller knows nothing about a host that died before, which then blocks for ever. |
| The current holders of the resources, plus a log of withdrawals (chosen) | Exact for what a switch needs now. |

The log covers what current holders miss: the host that a port has left, and the holders of a deleted rule. It is 8 MiB of (hash of the name, partition), appended in the publish stage and searched outside the hub's lock. A missing resource with no record waits for every hypervisor that has had an agent. One gap remains: a resource that still exists, left a lagging host before the log's start, and shares nothing with it any more. I did not measure the cost of the append.

## Revocation

"Ever seen" could be replicated, but then a reader's first call would commit a log entry. Each controller instead appends new callers to a file in its data directory, and `Revoke` asks all members. Agents are known from their masterships. An unseen identity is still revoked with exit code 0, because a key can leak before its first use.

## Alias expansion

The budget counted nodes, so one long scalar was free. It now counts estimated bytes, 128 per byte of input, and no scalar may exceed 4,096 bytes. I first wanted 32 per byte, which by my estimate refuses 40 routers that share one aliased list of routes.

## Variants

Of 145 variants of three intent files and two configuration files, 97 gave the expected result and 48 were rejected. None was misread or crashed. The rejections are changed values and invalid syntax.
