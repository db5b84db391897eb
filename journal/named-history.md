# Naming the log's history

## Problem

A switch stored a version, which is a bare Raft index. If restored disks elect a leader, the log forks. The agent held its table only while the fork's index was below its version. Once the fork had passed it, the fork looked like a newer log, and the agent deleted the flows of acknowledged changes. `forktest` shows that on `263e271`: it restores all disks with their runtime records, and lets the agents return 50 writes later.

The recovery rules (`disk-recovery.md`) are the first defense. They cannot see a restore of every disk, so the switches need one of their own.

## Options

| Option | Why not, or why |
|---|---|
| Compare terms | A restored disk reuses them. |
| A hash chain over all entries | Checking an old version needs the hash of every index, and hashing is on the apply loop. |
| Put an ID in `Acquire` | The log can fork after the epoch began. |
| A new command with a random ID, proposed by each leader | It is a second entry in every failover, and commands that Raft appends before it would have no name. |
| **Derive the ID from the first command of each term** | Chosen. Every command's header already has the leader's clock in nanoseconds, a random 64-bit process nonce and a sequence number. It costs one comparison per entry and no log entry. |

## The empty entry

My first design had one segment per term, from its first command. It is wrong: a term begins with an empty entry, which then belongs to the previous segment. If the original log has a command at index 10 and a fork has its new leader's empty entry there, both have the same ID at 10. So the empty entry starts a segment too, whose ID hashes the previous ID and its own index. `TestEqualIDsMeanEqualCommands` checks the property on 2,000 random forks.

## Who decides

The agent. `Hello` carries the switch's version, and `SnapshotBegin` the controller's ID at that version. A controller that knows nothing of histories sends 0, which is a mismatch, so the safe outcome is the default. The session goes on as a preview, which is what lets `status` report the fork and `adopt` accept it.

The older hold for a cluster that went back had to last until adoption, because the index would pass the version again. The new one is decided anew for every snapshot, so the agents resume by themselves when the right disks return.

A forked controller could rank first for an agent, and the agent would return to it for ever. Standby probes therefore carry the ID too: a controller that lacks it admits no return, and an agent under a fork leaves for a standby that has it. The agent asks only its best-ranked other controller. With two forked controllers at the top of its ranking it stays held, which is safe and reported.

## Limits

- The table starts at feature version 2. A checkpoint from a `263e271` leader would lack it, and replicas would disagree.
- It has two segments per leadership. It first kept only 16,384, [which held switches wrongly](forgotten-history.md).
- A hypervisor that reboots has no table and no history.

## Receipts

A heartbeat carries the master's version with an HMAC, if the version has changed. The key is a hash of the first named command's header, so all replicas have it and no agent does; a backup drops it. One HMAC serves all sessions at one version. Binding it to the hypervisor would cost one per heartbeat and prove nothing more, because TLS names the presenter.

The first plan had every agent without a master present its receipt to every controller each second. That is 20,000 connections or handshakes a second at 4,000 agents, and 1.8 million connections with 45 controllers. Instead an agent puts it in the probes that it sends anyway, and a voter without a leader gathers the members' lists four times a second.

Receipts were first kept only in memory, so a power cut that included the hypervisors made a recovery wait. Agents now save them: see [recovery-evidence.md](recovery-evidence.md).
