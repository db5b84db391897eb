# Journal

Why each design was chosen, what was measured, and how each bug was found and fixed. An entry describes the code at the time of its writing, and includes the attempts that failed. [Where the time goes](where-the-time-goes.md) is the place to start.

## Design decisions

- [A deleted rule that stays in the datapath cache](megaflow-bug.md)
- [A fleet's cost per packet](fleet-cost.md)
- [A floating IP that follows a virtual IP](virtual-floating-ips.md)
- [A large view enters a switch in slices](sliced-views.md)
- [A public network whose size does not reach every switch](public-addresses.md)
- [A region, and the loss of a zone](region.md)
- [A takeover with less work](cheaper-takeover.md)
- [A takeover without serial steps in the session server](concurrent-subscriptions.md)
- [Admission sees masters that fall behind](master-lag.md)
- [Admission that follows measured resources](work-conserving-admission.md)
- [An audit record for every acknowledged write](audit-before-answer.md)
- [An interface got the flows of a former port](interface-marks.md)
- [Audit records come from the log](audit-from-the-log.md)
- [Backups that cost little while their master is in time](passive-backups.md)
- [Backups: more than one source for each delta](two-sources.md)
- [Bandwidth limits are OpenFlow meters](bandwidth-limits.md)
- [Batching Apply calls](api-batching.md)
- [Bounded reads, bodies and connections](bounded-reads.md)
- [Cached streams that follow a write](cache-generations.md)
- [Cascading replication](cascading-replication.md)
- [Checker design](checker.md)
- [Checking that tunnel packets leave the host](tunnel-routes.md)
- [Checks that missed a defect](checks-that-missed.md)
- [Client routing, retries and hedging](client-hedging.md)
- [Clusters in virtual time](virtual-time-clusters.md)
- [Commands that check what they claim](checked-answers.md)
- [Commands that do only what was written](safe-commands.md)
- [Congestion collapse on a link that limits packets](congestion-collapse.md)
- [Conntrack state and its owners](connection-owners.md)
- [Corrupt and full disks, and a lost ReadIndex](storage-faults.md)
- [Counting each switch write once](switch-write-count.md)
- [Datagrams and pacing](datagrams.md)
- [Declared resource kinds](declared-kinds.md)
- [Entries, staging and the sweep](staging.md)
- [Epochs and handover](epochs.md)
- [Failover cascades under overload](overload.md)
- [Failure detection among the controllers](failure-detection.md)
- [Fair admission](fair-admission.md)
- [Fast election](fast-election.md)
- [Fault trials of the writer](writer-trials.md)
- [Fewer passes and lookups for a packet](cheaper-pipeline.md)
- [Flow pipeline and in-memory switch](flow-pipeline.md)
- [Flows that depend on the feature version, and tunnel input](tunnel-peers.md)
- [Garbage collector settings of the controller](controller-gc.md)
- [Guest networking](guest-networking.md)
- [How an agent chooses and leaves a controller](controller-selection.md)
- [How the state machine stores intent](intent-storage.md)
- [Huge pages](huge-pages.md)
- [Instance metadata](metadata.md)
- [Intent files and the speed of the operator commands](intent-files.md)
- [IPv6](ipv6.md)
- [Large transactions](large-transactions.md)
- [Live migration and shared networks](live-migration.md)
- [Loss per path](loss-per-path.md)
- [Measuring the phases, the floor and the parts of a run](phase-trace.md)
- [Naming the log's history](named-history.md)
- [No cliff in the sustained rate](sustained-rate.md)
- [Numbers across incarnations](incarnation-numbers.md)
- [One outcome per request](one-outcome-per-request.md)
- [One packet budget](packet-budget.md)
- [One sync per commit](one-sync-per-commit.md)
- [One table of the switches](switch-table.md)
- [Outcomes and cost of Apply](api-outcomes.md)
- [Raft library, log store and commit path](raft-and-log-store.md)
- [Reading an Open vSwitch table back without rewriting it](open-vswitch-read-back.md)
- [Recovery of an empty, old or corrupt disk](disk-recovery.md)
- [Repairing a loss on TCP](tcp-loss-repair.md)
- [Replacing a silent leader before any verdict](leader-timeout.md)
- [Reports of success against the switches' tables](reports-against-tables.md)
- [Request deduplication without a trusted clock](request-deduplication.md)
- [Restart time](restart-time.md)
- [Resuming without a leader, with any number of old disks](recovery-evidence.md)
- [Room in the formats, without changing an entry or a flow](room-in-the-formats.md)
- [Routed prefixes under Neutron](neutron-routed-prefixes.md)
- [Saturation: masters that lag because of their own work](saturation.md)
- [Send at once](send-at-once.md)
- [Sharing between tenants](sharing.md)
- [Sharing the conntrack table](connection-limits.md)
- [Snapshot encodings](snapshots.md)
- [Speed work that was left out](abandoned-speed-work.md)
- [Status, waiting and restoring across controllers](cluster-status.md)
- [Subnets and the MTU of a network](subnets-and-mtu.md)
- [The agent's reader and writer](switch-writer.md)
- [The benchmark's design](benchmark.md)
- [The convergence simulation](convergence.md)
- [The convoy at the session server's lock](lock-convoy.md)
- [The cost of executing the log](log-execution.md)
- [The differential test with real packets](differential-test.md)
- [The egress budget](egress-budget.md)
- [The Neutron driver](neutron-driver.md)
- [The packet limiter on starved hosts](packet-limiter-noise.md)
- [The schedule of the tests](test-schedule.md)
- [The single sync under real power cuts](power-cuts.md)
- [The tail after the hold was gone](tail-latency.md)
- [The view store](view-store.md)
- [Transaction budgets and quotas](transaction-budgets.md)
- [Transaction semantics that the interface leaves open](intent-semantics.md)
- [Transport and fan-out](fan-out.md)
- [Upgrades](upgrades.md)
- [Verdicts, rare heartbeats and early handover](handover.md)
- [Waits on the commit path](commit-path-waits.md)
- [Watch, port status and certificate expiry](watch.md)
- [What a checkpoint costs the changes](checkpoint-latency.md)
- [What the agent maintains besides flows, and how it reports the rest](switch-maintenance.md)
- [Where the Open vSwitch fence lives](open-vswitch-fence.md)
- [Who holds a gateway](gateway-election.md)
- [Source NAT delivered one tenant's datagrams to another](translation-owners.md)
- [A route change stalled its gateway's hypervisor for 30 s](translation-deletion-cost.md)
- [A port inherited the translations of a wide pair](wide-pair-translations.md)
- [A deleted port's late packet created its translation again](late-translations.md)
- [A next owner inherited a connection through the guest's own MAC](owner-check-by-guest-mac.md)
- [The next port with a public address inherited connections](ipv6-public-owners.md)
- [Who owns a routed prefix](routed-cidrs.md)
- [Workload shape](workload.md)
- [Writes that follow the cost of a revalidation](paced-writes.md)
- [Zones, and an agent that loses its master and its standby](zones.md)

## Measurements

- [20,000 changes per second on one machine](high-rates.md)
- [An independent check of the pipelined apply loop and the shared queues](check-of-pipelining-and-shared-queues.md)
- [Costs of single components](component-costs.md)
- [Fifty chaos seeds, and the one-hour soak](chaos-and-soak.md)
- [Figures of earlier commits](earlier-figures.md)
- [Final check of the promises](final-check.md)
- [Independent check of the promises](independent-check.md)
- [Measuring against OVN](ovn-comparison.md)
- [Nalora on separate machines](separate-machines.md)
- [Recovery at full size, against `abd0186`](recovery-series.md)
- [Roofline](roofline.md)
- [Scaling to ten times Nalora](scaling.md)
- [Separate machines, with the egress window and the relay tree](window-series.md)
- [Tempest against the Neutron driver](neutron-tempest.md)
- [Ten times Nalora](ten-times-nalora.md)
- [The baseline commit](baseline.md)
- [The release and this version on one machine](one-machine-series.md)
- [What each failover lever gains](failover-levers.md)
- [What the correctness fixes cost the main job](cost-of-the-correctness-fixes.md)
- [Where the time goes](where-the-time-goes.md)
- [Why a cluster, and what the main job is](why-a-cluster.md)

## Bug records

- [A backup replaced a symbolic link without a target](backup-replaces-a-dangling-link.md)
- [A coalescing watch failed beside four listings](coalescing-watch-beside-listings.md)
- [A controller reset the responses of stored writes after its own stall](reset-outcome-after-a-stall.md)
- [A copy over the existing files forked the cluster](copy-over-existing-files.md)
- [A delta above one frame lost its end](truncated-delta.md)
- [A dropped last write went unnoticed](dropped-last-write.md)
- [A gateway did not announce a new IPv6 address](new-ipv6-address-of-a-gateway.md)
- [A gateway missed the move of a virtual IP](virtual-ip-moves-at-a-gateway.md)
- [A large router made every checkpoint and backup unreadable](oversized-values.md)
- [A long report kept an agent from having a session](oversized-health-report.md)
- [A maintenance call took its fence after a pause](fence-read-across-a-pause.md)
- [A new client reported no majority beside a distant one](refusal-before-the-majority-connects.md)
- [A printed page token was not the token](escaped-page-token.md)
- [A refused Neutron request changed something, and defaults were refused](neutron-refusal-with-effects.md)
- [A removed host displaced the member that had its name](removed-host-with-a-reused-name.md)
- [A tenant took addresses through its MAC or its gateway](claimed-addresses.md)
- [A wait succeeded for a version that a lost leader had replaced](wait-for-a-replaced-version.md)
- [An adoption left the agent's saved input unreadable](input-after-an-adoption.md)
- [An interrupted `force-quorum` left a checkpoint for good](interrupted-force-quorum.md)
- [Late agents beside a healthy controller](late-agents.md)
- [`force-quorum` advised a `--lost` that it then refused](lost-member-beyond-the-log.md)
- [`force-quorum` split a cluster whose leader it could not reach](forced-quorum-beside-followers.md)
- [`import` failed with many changes and a few joint ones](joint-changes-in-every-batch.md)
- [A change was charged for what other tenants had](costs-of-other-tenants.md)
- [A read missed an acknowledged write while a voter rejoined](stale-read-across-a-rejoin.md)
- [An answer that crossed a claim displaced the new holder](crossed-claims.md)
- [An empty or half-loaded Neutron database deleted the intent](neutron-incomplete-database.md)
- [An import deleted ports that a quota did not let it create again](import-above-a-quota.md)
- [Audit records of acknowledged writes were dropped, or never written](audit-records-dropped-or-orphaned.md)
- [Intermittent failures of the tests with real controllers](stalls-in-cluster-tests.md)
- [`member remove` skipped its check in a star](removal-without-a-check.md)
- [`member replace` refused non-voters and accepted a mistyped name](replacement-roles.md)
- [A replay rejected a large transaction that a speculation had accepted](speculation-read-sets.md)
- [An upgrade dropped transactions that release 4 had acknowledged](disputed-entries.md)
- [Member commands reported what they had not done](member-calls-that-misreported.md)
- [No neighbor could resolve a link-local alias](alias-without-a-mac.md)
- [Nothing named the limit of open files](unreported-limit-of-open-files.md)
- [One silent address stopped all metadata](silent-address-of-the-metadata-api.md)
- [One small request stopped all writes for tens of seconds](uncharged-scans.md)
- [One tenant stopped DHCP for a whole hypervisor](responder-jobs.md)
- [One transaction stalled an agent for 23 s](quadratic-slice-plan.md)
- [Replicas could differ in silence](silent-replica-differences.md)
- [`restore` made a revoked identity a voter](restore-with-revoked-member.md)
- [A guest drove the BFD session of its interface mark](guest-drives-interface-mark.md)
- [A Neutron worker kept its lease without progress](neutron-lease-without-progress.md)
- [One Neutron resource stopped the writes of all projects](neutron-one-resource-stops-all.md)
- [Concurrent Neutron requests left a removed group in force](neutron-concurrent-requests.md)
- [IPv6 lacked guards that IPv4 has](ipv6-guards.md)
- [Guests reached shared meters before their own](sender-meters.md)
- [One tenant's announcements could hide the move of another's virtual IP](tenant-meters.md)
- [Single packets that a shared miss meter drops](shared-miss-meters.md)
- [`status` hid the surviving disk](status-of-an-empty-disk.md)
- [Tests with real packets failed when a process stalled](stalls-in-packet-tests.md)
- [The advised repetition of a command applied it twice](late-repetition-of-a-command.md)
- [The client reported a version as compacted too early](compacted-while-connecting.md)
- [The loss of both marker files hid damage in the log](both-marker-files.md)
- [The owner of a replayed connection](owner-of-a-replayed-connection.md)
- [The userspace datapath dropped short IPv6 fragments](short-ipv6-fragments.md)
- [`trace` assumed one location, a tunnel and a router](trace-locations-and-paths.md)
- [A `force-quorum` that failed had forced the quorum](failed-force-quorum.md)
- [A backup replaced a symbolic link](backup-replaces-a-link.md)
- [A call that took effect in part had no audit record](partial-call-without-audit-record.md)
- [A call waits for the first reconnection](client-reconnection.md)
- [A client erases no field that it does not know](erased-fields.md)
- [A connection reset before a maintenance call gave exit code 1](reset-before-a-maintenance-call.md)
- [A controller that could not run the feature version got a vote](promotion-of-an-earlier-release.md)
- [A controller that was no member became the leader](non-member-leader.md)
- [A copy made under an earlier release forked the cluster](copy-without-a-marker.md)
- [A corrected `member replace` removed two voters](pending-replacement.md)
- [A crashed daemon exits although its report fills the log sink](crash-report-fills-sink.md)
- [A damaged sync marker hid damage in the log](damaged-marker.md)
- [A datapath that lost every upcall was reported as healthy](lost-upcalls.md)
- [A delete has one outcome on controllers of an earlier release](deletes-on-earlier-controllers.md)
- [A DHCP renewal could not reach the agent](dhcp-renewal.md)
- [A DHCP reply above 576 bytes](dhcp-reply-size.md)
- [A directory that was moved during a downgrade counts as a copy](moved-while-downgraded.md)
- [A diverged voter with the longer log stayed current](longer-diverged-log.md)
- [A downgraded agent rewrote the table from an input that it misread](retained-input-after-a-downgrade.md)
- [A drain returned while its controller still had agents](drain-across-a-cut-link.md)
- [A drain took one missed report for a failure](drain-after-one-missed-report.md)
- [A duplicate agent address hid a healthy member](duplicate-member-address.md)
- [A failed log sink stops no daemon](failed-log-sink.md)
- [A flipped bit in a large entry delayed a start by minutes](damaged-large-entry.md)
- [A flipped bit in a table's footer caused a panic at every start](damaged-table-footer.md)
- [A floating IP altered fragmented datagrams](floating-ip-fragments.md)
- [A follower's clock rejected writes](follower-clock.md)
- [A foreign bridge was taken without an adoption](foreign-bridge-hold.md)
- [A foreign flow survived its deletion](foreign-flow-deletion.md)
- [A former holder kept a virtual IP in a provider network](former-holder-in-a-provider-network.md)
- [A full disk ended the controller without naming the cause](full-disk-at-the-next-wal.md)
- [A full disk left acknowledged writes without an audit record](full-disk-loses-audit-records.md)
- [A full runtime directory stopped all writes](full-runtime-directory.md)
- [A guest could not use its port's own IP from another MAC](own-ip-from-another-mac.md)
- [A guest with its own IP at a pair's MAC was unreachable after a move](own-ip-after-a-move.md)
- [A guest with thousands of connections lost the idle ones after a migration](many-connections-in-a-migration.md)
- [A guest's kernel fault in the migration test](qemu-dirty-pages.md)
- [A guest's payload was parsed as OpenFlow messages](oversized-packet-in.md)
- [A labeled tunnel address passed no traffic, and was not reported](labeled-tunnel-address.md)
- [A large delete expired before it was sent](large-delete-expires.md)
- [A late transfer replaced a live connection](late-transfer.md)
- [A lock that the process still held passed for corruption](held-lock-taken-for-corruption.md)
- [A maintenance command that timed out said that it had no effect](timed-out-maintenance-call.md)
- [A member that an earlier release initialized again stopped the cluster](initialized-again-by-an-earlier-release.md)
- [A migration lost its connections if the target's switch was late](late-migration-target.md)
- [A migration turned off the TCP sequence check for good](tcp-sequence-check.md)
- [A missing empty file made a controller delete its log](missing-marker.md)
- [A move without `migration_target` lost the direction of connections](move-without-target.md)
- [A new hypervisor inherited the maintenance of a deleted one](maintenance-outlives-hypervisor.md)
- [A new port without IPs inherited a deleted port's connections](transfer-to-a-port-without-ips.md)
- [A next hop was asked from a floating IP of another CIDR](next-hop-arp-source.md)
- [A pair could take a floating IP, and a floating IP had no owner](floating-ip-owners.md)
- [A paused leader undid an acknowledged revocation](delayed-maintenance-call.md)
- [A paused watch ended without trying to reconnect](paused-watch-gives-up.md)
- [A port from before the raise could keep a physical machine's MAC](alias-at-the-raise.md)
- [A port range from 0 admitted packets of other ports](port-range-from-zero.md)
- [A port stayed active when its link went down without ovsdb-server](link-state-without-the-database.md)
- [A port that migrated right after a move lost its connections](migration-after-a-move.md)
- [A port that moved during its former agent's restart could lose the direction of its connections](move-during-agent-restart.md)
- [A port that moved while `ovs-vswitchd` restarted lost its connections](move-during-switch-restart.md)
- [A port that returned to its hypervisor lost the direction of its connections](returning-port.md)
- [A port was active while it could not forward](port-active-without-flows.md)
- [A port whose MAC was another port's alias could not be put again](alias-conflict-order.md)
- [A queued fragment followed a port to another tenant](queued-fragment.md)
- [A quorum could be forced on two survivors](second-forced-quorum.md)
- [A raise cut off the floating IP of a migrating port](floating-ip-migration-at-the-raise.md)
- [A raise preserved quotas that break the 5 s bound](preserved-quotas.md)
- [A refused meter emptied the table, and a changed one stayed](refused-and-changed-meters.md)
- [A rejected request could apply on another release](rejection-across-an-upgrade.md)
- [A renewed certificate loads after a read error](certificate-reload-error.md)
- [A renewed certificate with the same size and modification time was never loaded](renewal-with-equal-file-times.md)
- [A repeated apply failed if a port named a group twice](repeated-group-is-a-conflict.md)
- [A repeated command keeps its first outcome](repeated-command-outcomes.md)
- [A repeated wait succeeded while a switch lacked the result](repeated-wait.md)
- [A request that was rejected for its time was applied later](rejected-request-applied-later.md)
- [A restart of a migration's source agent reversed a UDP connection](restart-during-a-migration.md)
- [A restart of the agent lost the connections of an unbound port](restart-while-a-port-is-unbound.md)
- [A restarted `ovs-vswitchd` got flows with the former port numbers](renumbered-ports.md)
- [A restarted agent asked only once for a virtual IP's holder](single-probe-for-a-holder.md)
- [A restore forgot which hypervisors have agents](restore-forgets-agents.md)
- [A restored cluster reused the lost versions](restore-reuses-versions.md)
- [A restored first controller forked a cluster that had grown](restored-first-controller.md)
- [A resumed status watch reported new ports as removed](resumed-status-watch.md)
- [A returned port lost the connections with a new owner in its next move](merged-connection-of-a-new-owner.md)
- [A revoked identity wrote through a follower that lagged](revoked-write-through-follower.md)
- [A router forwarded link-local addresses](unroutable-addresses.md)
- [A slow disk without a verdict delayed its controller's clients](slow-audit-disk.md)
- [A slow leader stayed beside a cut link](masked-leader-fault.md)
- [A snapshot could not resume within a partition](resume-within-a-partition.md)
- [A source from outside passed for a member of a remote group](outside-source-as-member.md)
- [A starting controller gave its status to a revoked identity](status-for-revoked-caller.md)
- [A stop or a crash during a change of voters ended the quorum](stop-after-member-change.md)
- [A switch that returned after an outage was current for 5 s](returning-switch-reported-current.md)
- [A switch without changes stayed current while its agent changed masters](stalled-switch-reported-current.md)
- [A tenant's addresses attracted the traffic and the access of others](shared-network-addresses.md)
- [A test of the status page depended on the browser's start](status-page-test-clock.md)
- [A test sent its only datagram before its address had a route](link-local-test-race.md)
- [A transfer packet at the end of a migration made resets invalid](late-transfer-packet-blocks-resets.md)
- [A transient read error discarded a log that the quorum needed](read-error-after-a-quick-restart.md)
- [A truncated CA file closed established connections](truncated-ca-file.md)
- [A voter stayed out if the founders ran both releases](founders-of-two-releases.md)
- [A wait lasts until its timeout](waits-across-restarts.md)
- [A wait took a recreated resource for a new one](recreated-resource-wait.md)
- [A zone limit in the database disabled the agent's limits](limits-in-the-database.md)
- [Acknowledged writes had no audit record](lost-audit-records.md)
- [Addresses that moved without being announced](address-announcements.md)
- [Adopt just after a restore left most agents held](adopt-omits-agents.md)
- [After a power cut during `member add`, the cluster waited for a running member](power-cut-during-member-add.md)
- [Agents followed an obsolete incarnation](obsolete-incarnation.md)
- [Agents might never return to a distant controller](return-to-a-distant-controller.md)
- [Agents stayed with a cut-off master](last-choice-controllers.md)
- [All pages of a listing have one version](paged-list.md)
- [An abandoned replacement removed a member after later calls](abandoned-replacement.md)
- [An adoption during a delta corrupted the saved input](adoption-during-a-delta.md)
- [An agent never reached renamed controllers](renamed-controllers.md)
- [An agent that missed 8,192 elections was held as a fork](forgotten-history.md)
- [An agent that the role generation had fenced out](fenced-agent.md)
- [An export with a conflict in a shared network does not import](shared-addresses-in-an-export.md)
- [An I/O error while the log was opened caused a panic](io-error-while-opening-the-log.md)
- [An idle pair with its own MAC became unreachable after ten minutes](delivery-without-holder.md)
- [An import never completed on a slow link](import-on-a-slow-link.md)
- [An incremental copy passed for a directory that had been run](incremental-copy.md)
- [An invalid JSON call fails alone](json-stream-calls.md)
- [An outside destination or a physical machine passed for a member of a remote group](outside-destination-as-member.md)
- [An overlong agent name flooded the log](overlong-agent-name.md)
- [An unusable checkpoint kept a member from catching up](unusable-checkpoint.md)
- [An upgrade rejected an acknowledged transaction](ungated-view-budget.md)
- [Broadcasts that grew with the cloud](background-broadcasts.md)
- [Clock skew ended a request's retention early](skew-shortens-retention.md)
- [Connections of a removed CA kept writing](removed-ca-connections.md)
- [Conntrack flushes delayed changes](zone-flush-delay.md)
- [Damage in a deleted entry set a single voter's intact log aside](damaged-last-deleted-entry.md)
- [Damage in the log silently dropped acknowledged writes](damaged-log-tail.md)
- [Damage to the last writes before a power cut went unnoticed](damage-before-the-marker-sync.md)
- [Denied calls erased the audit log, or were not logged](denied-call-records.md)
- [Distant controllers never became ready](long-round-trips.md)
- [Each rotation under load lost audit records](logrotate-loses-audit-records.md)
- [Enabling port security did not cut an inbound connection](enabled-port-security.md)
- [Every invalid setting exits with 78](invalid-settings.md)
- [Four of five voters resumed on two old disks](resumption-on-receipts.md)
- [Fragments on the kernel datapath](kernel-fragments.md)
- [Guests that are not one device on the bridge, and health from the switch](guest-attachments.md)
- [Guests' MACs, broadcasts and ARP at the edge of a network](guest-macs-and-broadcasts.md)
- [Idle watches counted as a flood](watches-count-as-a-flood.md)
- [Large settings made every checkpoint and backup unreadable](checkpoint-block-limit.md)
- [Late changes after a long partition of all agents](late-changes-after-a-long-partition.md)
- [Learned flows were lost or kept at the wrong time](learned-flow-lifetime.md)
- [Learned flows were never repaired](learned-flow-repair.md)
- [Maintenance commands starved beside unrelated ones](maintenance-call-starvation.md)
- [Many light tenants grew the recorded outcomes without a bound](light-tenants-outcomes.md)
- [Nine floods at once cause an election (partly fixed)](combined-floods.md)
- [Non-voters that reached only the leader stopped replicating](non-voters-behind-the-leader.md)
- [One lost upcall kept an idle host reported as broken](stuck-upcall-alarm.md)
- [One port's ARP flood hid the moves of other tenants' addresses](arp-flood-of-one-port.md)
- [One tenant could stall a hypervisor within its quota](costly-tenant-shapes.md)
- [Path MTU discovery failed for the side that accepted a connection](path-mtu-for-servers.md)
- [Plugging an interface delayed other changes](incremental-bindings.md)
- [Port status when a master cannot be asked directly](relayed-port-status.md)
- [Ports that moved together lost their connections](ports-that-move-together.md)
- [Ports without port security displaced a VRRP peer](vrrp-peers-displaced.md)
- [Rejected writes ran the controllers out of memory](rejected-writes-memory.md)
- [Repeated signals stopped the crash watchdog during a report](repeated-signals-during-a-crash-report.md)
- [Resume admitted an admin whom another member knew to be revoked](resume-by-a-revoked-admin.md)
- [Scenarios missed their deadlines on an overloaded test machine](overloaded-test-stages.md)
- [Some identities could not be revoked](unrevocable-names.md)
- [Tests in QEMU failed when the host was slow](qemu-clock-follows-the-host.md)
- [The audit's load deleted nothing](audit-deletions.md)
- [The command line's scripts failed after a stall](scripts-after-a-stall.md)
- [The expiry of a CA was not announced while its certificates ended before it](ca-expiry-behind-a-short-leaf.md)
- [The history of a watch covered less than a minute](watch-retention.md)
- [The kernel datapath applied no meter to ARP before its upcall](arp-meters-before-the-slow-path.md)
- [The largest command caused an election in its test](first-writes-to-memory.md)
- [The link model's offered load depended on goroutine order](link-model-offered-load.md)
- [The manual's rollback emptied a bridge without OpenFlow 1.4](rollback-without-openflow-14.md)
- [The order of an import](import-order.md)
- [The outcomes of delete, and of an apply without changes](delete-outcomes.md)
- [The raise cut off a port of a held switch](raise-with-a-held-switch.md)
- [The removal of a controller could cut off its own call](removal-cuts-its-own-call.md)
- [The second corruption in a process's life ended it](repeated-corruption.md)
- [The status page says what it knows](status-page-gaps.md)
- [The stub repeated the calls of an ApplyStream](stub-stream-applied-twice.md)
- [The test of Diff's allocations failed by chance under the race detector](diff-allocation-test.md)
- [The warning about a client's certificate outlasted its renewal](renewed-client-certificate.md)
- [Trials of the backups](backup-trials.md)
- [Two blank remotes in a JSON request](blank-remote.md)
- [Two bugs in state that Open vSwitch keeps or loses](switch-state-without-a-remedy.md)
- [Two histories with the same term were taken for one](reused-terms.md)
- [Two scans still stalled writes for 2 s](scans-below-the-read-meter.md)
- [Two tenants shared a network between a held and an adopted switch](network-tenant-change.md)
- [Two tests depended on the machine's speed](client-and-page-test-races.md)
- [Unreachable agents delayed the others](silent-sessions.md)
- [Unread watches ran a controller out of memory](unread-watches.md)
- [Verdicts alternated with every round trip](alternating-verdicts.md)
- [Verdicts on the documented limits of the agent and its switch](verdicts-agent.md)
- [Verdicts on the documented limits of the controller and its API](verdicts-controller.md)
- [Verdicts on the limits and contradictions of the clients](verdicts-client.md)
- [Verdicts on the limits at scale](verdicts-scale.md)
- [Verdicts on the limits of consensus and recovery](verdicts-consensus.md)
- [Verdicts on the limits of the flow pipeline](verdicts-flows.md)
- [Verify and adopt could not finish at 4,000 hypervisors](fleet-query-timeout.md)
- [`verify` and `flows` held up changes and failovers](reads-that-blocked-writes.md)
- [Waits, verifications and adoptions crossed incarnations](peer-calls-across-incarnations.md)
- [What the fixes after release 5 cost the main job](cost-of-the-fixes.md)
- [Wrong verdicts of `trace`](trace-verdicts.md)
- [Young connections did not survive a migration](young-connections-in-a-migration.md)
