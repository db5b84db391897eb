# Status, waiting and restoring across controllers

## Gathering what only a master knows

Agents' acknowledgements stay out of the Raft log, so status, `WaitForVersion` and `Verify` must ask the masters. They use a small internal service on the API listener, not the replication connections: a 40,000-agent report must not delay a heartbeat. All members are asked in parallel with a 500 ms timeout, so a paused member costs that once and no quorum is needed.

`WaitForVersion` looks each affected hypervisor's master up in the replicated state and sends each master only its own names. Broadcasting the list would cost controllers × hypervisors. It works in rounds of 250 ms, so that an agent that moves is found under its new master.

## Wrong first versions

- **Changes per second as the sum of each controller's Apply calls.** In the first screenshot the rate dropped by 40% at a leader crash although no change was delayed by more than 25 ms: the dead leader's last second was never reported. It now comes from the state machine's own count, which every replica has. The latency and switch-write charts still lack that last second.
- **Readiness equal to currency.** A replica is current within 100 ms, which suits agents, but any election or 150 ms stall would fail `/readyz` on every controller at once and print "No quorum". Readiness now allows 500 ms.
- **`Verify` trusting the agent's comparison.** An agent compares its table with its own input, so a lagging switch matched. It must now also reach the version that the call read.
- **`ReplaceMember` returning with the consensus call,** which only registers the change. An operator could have stopped the old voter too early. It now waits for the promotion, and can be repeated.
- **One attempt per agent in `Verify` and `Adopt`.** The restore test under the race detector caught a held agent between two masters, and its preview failed. Failed queries are now repeated for 2 s.

## The name of a restored cluster

Each founding member is restored separately, and nothing in Raft notices if they start from different checkpoints at the same index. The incarnation's ID is therefore the operator's name plus a digest of the backup file: members restored from different files reject each other, and reusing the old name does not let agents sweep to an old intent.

## An entry from a later release

The state machine panics on a log entry that it cannot execute. Returning an error was considered, but the consensus node would go on advancing its applied index and could write a checkpoint of the wrong state.
