package controller

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/monitor"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

func (c *controller) newMonitorHandler() http.Handler {
	return monitor.NewHandler(monitor.Config{
		Name: c.config.Name, Metrics: c.metrics, History: &c.history, CheckHealth: c.checkHealth,
		GetStatus:  func(ctx context.Context) *holdfastv1.GetStatusResponse { return c.getClusterStatus(ctx, math.MaxInt) },
		CheckReady: func() error { return c.checkReady(c.node.GetStatus()) },
	})
}

// checkHealth ignores a lost quorum, which a restart would not repair.
func (c *controller) checkHealth() error {
	if err := c.node.Err(); err != nil {
		return err
	}
	return c.progress.checkReplica(time.Now(), c.node.GetStatus().AppliedIndex)
}

func (c *controller) checkReady(status consensus.Status) error {
	switch difference := c.machine.Checker.CheckState(); {
	case c.stopping.Load():
		return errors.New("the controller is shutting down")
	case status.State != consensus.StateProven:
		return fmt.Errorf("the controller is %s: %s", status.State, status.Detail)
	case difference != nil:
		return fmt.Errorf("the controller does not serve, because %w", difference)
	case !c.hasCaughtUp() || protocol.IsLagging(c.node.GetReplicaLag().ExcessStaleness):
		return errors.New("the replica is not current with a majority")
	}
	return nil
}

// sampleCluster feeds the status page and the table of the switches. It also keeps the connections to the other members open.
func (c *controller) sampleCluster(ctx context.Context) {
	now, reports := time.Now(), map[string]*peerapi.Report{}
	var membersInOtherCluster []string
	results, _ := c.gatherReportsWithStates(ctx, false, peers.ReportTimeout)
	for _, result := range results {
		reports[result.Member.Name] = result.Report
		if other, isOther := errors.AsType[*peers.OtherClusterError](result.Err); isOther && other.Status.HasMajority() {
			membersInOtherCluster = append(membersInOtherCluster, result.Member.Name)
		}
	}
	c.membersInOtherCluster.Store(&membersInOtherCluster)
	// The calls of a non-member are denied, and those that a pause of this process has interrupted have expired.
	if c.node.IsPeer(c.config.Name) && time.Since(now) < 2*peers.ReportTimeout {
		c.history.Record(now, reports)
	}
	c.writes.Scheduler.SetClusterBacklogs(listBacklogAges(reports))
}

func (c *controller) collectMetrics(scrape monitor.Scrape) {
	node := c.node.GetStatus()
	scrape.AddFlag("ready", "Whether the controller is proven, current and not shutting down.", c.checkReady(node) == nil)
	scrape.AddFlag("is_leader", "Whether this controller leads.", node.Leader == node.Name)
	scrape.AddFlag("recovering", "Whether the disk is unproven or the controller is rejoining.", node.State != consensus.StateProven)
	scrape.AddFlag("state_differs", "Whether the controller has stopped serving because its state differs from another's, or from its own before a restart.", c.machine.Checker.CheckState() != nil)
	scrape.AddGauge("differing_state_files", "Files in the data directory with a state that differed.", float64(len(*c.states.keptFiles.Load())))
	c.collectSuspectMetrics(scrape, node.Members)
	scrape.AddCounter("leader_changes", "Leaders that this process has seen.", node.LeaderChanges)
	scrape.AddGauge("queued_transactions", "Transactions that wait because their tenant is above its share.", float64(c.writes.Scheduler.GetQueuedCount()))
	scrape.AddFlag("limited_by_master_lag", "Whether admission delays the busiest tenants because most masters are behind the log.", c.writes.Scheduler.IsLimitedByMasterLag())
	scrape.AddGauge("raft_term", "The Raft term.", float64(node.Term))
	scrape.AddGauge("commit_index", "The last log index known to be committed.", float64(node.CommitIndex))
	scrape.AddGauge("applied_index", "The intent version of this replica.", float64(node.AppliedIndex))
	scrape.AddGauge("checkpoint_index", "The log index of the last checkpoint.", float64(node.CheckpointIndex))
	scrape.AddGauge("staleness_seconds", "Time since the replica was last known to be current.",
		min(c.node.GetReplicaLag().Staleness, time.Since(c.startedAt)).Seconds())
	applied := c.machine.GetStatistics()
	scrape.AddCounter("transactions", "Successful transactions that this replica has applied, log replay included.", applied.TransactionCount)
	scrape.AddGauge("pending_uploads", "Large transactions that this replica has received whole, and whose commit it expects.", float64(applied.UploadCount))
	scrape.AddCounter("speculation_hits", "Large transactions that this replica executed beside other changes.", applied.SpeculationHitCount)
	scrape.AddCounter("speculation_misses", "Large transactions that this replica executed while other changes waited.", applied.SpeculationMissCount)
	scrape.AddGauge("concurrent_writes", "Apply calls in progress.", float64(c.limits.writePool.GetCallCount()))
	scrape.AddCounter("connections_dropped", "Connections that a listener at its limit has closed.", c.sockets.countDropped())
	scrape.AddCounter("log_records_dropped", "Log and audit records dropped because their sink was slow or failed.", c.config.GetDroppedLogCount())
	sessions := c.sessionServer.ListSessions()
	c.collectCertificateMetrics(scrape, sessions)

	snapshot := c.machine.GetHypervisorSnapshot()
	local, settings := c.listLocalAgents(sessions), snapshot.GetSettings()
	isExpected := func(hypervisor string) bool {
		return snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil && !settings.IsInMaintenance(hypervisor)
	}
	expectedCount, expectedSessionCount := float64(snapshot.CountResources(intent.KindHypervisor)), 0.0
	for _, hypervisor := range settings.MaintenanceHypervisors {
		if snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil {
			expectedCount--
		}
	}
	for _, agent := range local {
		if agent.State != agentOutdated && isExpected(agent.Hypervisor) {
			expectedSessionCount++
		}
	}
	scrape.AddGauge("registered_hypervisors", "Hypervisors in the intent.", float64(snapshot.CountResources(intent.KindHypervisor)))
	scrape.AddGauge("expected_agents", "Hypervisors in the intent that are not in maintenance.", expectedCount)
	scrape.AddGauge("expected_agent_sessions", "Agents of those hypervisors that this controller masters.", expectedSessionCount)
	agents, sessionServer := summarizeAgents(markMaintenance(local, settings), 0), c.sessionServer.GetStatistics()
	scrape.AddGauge("agent_sessions", "Agents that this controller masters.", float64(sessionServer.Sessions))
	scrape.AddGauge("agent_connections", "Agent connections, standby connections included.", float64(sessionServer.Connections))
	scrape.AddGauge("congestion_slowdown", "The factor by which congestion has lowered the limit on packets to agents.", sessionServer.Slowdown)
	scrape.AddGauge("stale_agents", "Mastered agents whose switch may lack a change older than 5 s.", float64(agents.StaleCount))
	scrape.AddGauge("degraded_agents", "Mastered agents that report a problem of their switch, its interfaces or its host.", float64(agents.DegradedCount))
	scrape.AddGauge("connection_limited_ports", "Ports of mastered agents that are at their connection limit.", float64(countLimitedPorts(sessions, settings)))
	scrape.AddGauge("held_agents", "Mastered agents that hold their table until they are adopted.", float64(agents.HeldCount))
	scrape.AddGauge("outdated_agents", "Agents that this controller refuses because they lack the active feature version.", float64(agents.OutdatedCount))
	scrape.AddGauge("feature_version", "The active feature version.", float64(c.machine.GetSettings().FeatureVersion))
	scrape.AddGauge("duplicate_agents", "Mastered agents whose identity another agent also uses.", float64(agents.DuplicateCount))
	scrape.AddCounter("sessions_started", "Epochs granted to agents by this controller.", sessionServer.SessionsStarted)
	scrape.AddCounter("hellos_refused", "Agents' requests for an epoch that were refused.", sessionServer.HellosRefused)
	scrape.AddCounter("agent_messages_sent", "Messages sent to agents.", sessionServer.MessagesSent)
	for cause, count := range sessionServer.MessagesByCause {
		scrape.WithLabels(map[string]string{"cause": cause}).AddCounter("agent_messages_by_cause", "Messages sent to agents, by cause.", count)
	}
	for cause, size := range sessionServer.BytesByCause {
		scrape.WithLabels(map[string]string{"cause": cause}).AddCounter("agent_sent_bytes_by_cause", "Bytes sent to agents, by cause.", size)
	}
	scrape.AddGauge("bulk_window_bytes", "The unacknowledged bytes that snapshots, large deltas and checkpoints may have.", float64(sessionServer.Bulk.WindowSize))
	scrape.AddGauge("bulk_in_flight_bytes", "The unacknowledged bytes of bulk transfers.", float64(sessionServer.Bulk.InFlightSize))
	scrape.AddGauge("bulk_delivery_rate_bytes", "The highest recent rate at which bulk transfers were acknowledged, per second.", sessionServer.Bulk.Rate)
	scrape.AddGauge("bulk_base_delay_seconds", "The delay on the link that bulk transfers do not cause.", sessionServer.Bulk.BaseDelay.Seconds())
	scrape.AddCounter("bulk_wait_milliseconds", "The time that bulk transfers have waited for their turns.", uint64(sessionServer.Bulk.WaitTime.Milliseconds()))
	scrape.AddGauge("waiting_transfers", "Snapshots, large deltas and checkpoints that wait for their turn.", float64(sessionServer.Bulk.WaitingCount))
	scrape.AddGauge("session_backlog_seconds", "The 90th percentile over the sessions of the age of their oldest unsent or unapplied change.", c.sessionServer.GetBacklogAge().Seconds())
	scrape.AddFlag("saturated", "Whether this controller lags because of its own work.", c.sessionServer.IsSaturated())
	scrape.AddGauge("served_weight_ratio", "Always 1. Only release 5 served a part of its weight.", 1)
	scrape.AddGauge("backed_up_agents", "Other controllers' agents whose changes this one holds as a backup.", float64(sessionServer.BackupCount))
	scrape.AddGauge("backup_threshold_seconds", "The lag of a master at which this controller sends in its place.", sessionServer.BackupThreshold.Seconds())
	scrape.AddGauge("datagram_sessions", "Mastered agents whose deltas are sent over UDP. The others use TCP.", float64(sessionServer.DatagramSessions))
	scrape.AddCounter("datagrams_sent", "UDP datagrams sent to agents.", sessionServer.DatagramsSent)
	scrape.AddCounter("datagram_fallbacks", "Times that a session has moved from UDP to TCP.", sessionServer.DatagramFallbacks)
	scrape.AddCounter("agent_sent_bytes", "Bytes sent to agents.", sessionServer.BytesSent)
	scrape.AddCounter("snapshot_sent_bytes", "Bytes of snapshots sent to agents.", sessionServer.SnapshotBytes)
	scrape.AddCounter("snapshot_fallbacks", "Snapshots that should have been patches: the history lacked a change, or an agent rejected a digest.", sessionServer.SnapshotFallbacks)
	scrape.AddCounter("switch_writes", "Flow adds, modifies and deletes that mastered switches reported.", sessionServer.SwitchWrites)
}

// listBacklogAges omits the controllers without sessions.
func listBacklogAges(reports map[string]*peerapi.Report) (ages []time.Duration) {
	for _, report := range reports {
		if report != nil && report.BacklogAgeMs != nil {
			ages = append(ages, time.Duration(*report.BacklogAgeMs)*time.Millisecond)
		}
	}
	return ages
}
