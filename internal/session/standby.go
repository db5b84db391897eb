package session

import (
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// secondVerdictDelay is the time after which a second backup repeats a verdict. The failover is over by then.
const secondVerdictDelay = 40 * time.Millisecond

// standbyState is the part of a connection that serves an agent before its Hello. It does
// not use Server.mutex: when a master is unhealthy, all its agents probe at once, and must not delay the apply loop.
type standbyState struct {
	// mutex is held from computing a Status until it is written, so that an older list of suspects never follows a newer one.
	mutex sync.Mutex
	// master is from the last Probe. It is empty after a Hello.
	master string
}

// SetSuspects publishes the failure detector's verdicts, and at once tells the standby
// agents whose master has started or stopped failing. detectsFailures means that
// every controller is monitored and publishes verdicts. Calls must not overlap.
func (srv *Server) SetSuspects(suspects []*protocol.Suspect, detectsFailures bool) {
	current := &protocol.Status{Suspects: suspects, DetectsFailures: detectsFailures}
	previous := srv.verdicts.Swap(current)
	if slices.EqualFunc(suspects, previous.GetSuspects(), (*protocol.Suspect).EqualVT) {
		return
	}
	var standbys, secondBackups []*connection
	srv.mutex.LockWithPriority()
	for _, c := range srv.sender.connections {
		if c.state == stateStandby {
			if srv.isVerdictRedundant(c, current) {
				secondBackups = append(secondBackups, c)
				continue
			}
			standbys = append(standbys, c)
		}
	}
	srv.mutex.Unlock()
	if len(secondBackups) > 0 {
		time.AfterFunc(secondVerdictDelay, func() {
			for _, c := range secondBackups {
				if !c.transport.isCongested() {
					c.pushStandbyStatus()
				}
			}
		})
	}
	// A failover starts with these writes.
	writeConcurrently(standbys, func(c *connection) {
		c.standby.mutex.Lock()
		defer c.standby.mutex.Unlock()
		// An agent that stays with a failing master also needs the verdict on its backup.
		// A congested connection's agent reads nothing, and its queue must stay bounded.
		master := c.standby.master
		if (current.IsFailing(master) != previous.IsFailing(master) || current.IsFailing(master) && srv.offersBackup()) && !c.transport.isCongested() {
			c.write(srv.encodeStandbyStatus(c.getStandbyStatus()))
		}
	})
}

// isVerdictRedundant reports whether c is the second backup of a failing master whose first backup works, and so reports the verdict.
func (srv *Server) isVerdictRedundant(c *connection, verdicts *protocol.Status) bool {
	isFailing := func(master *backedUpMaster) bool {
		return slices.ContainsFunc(verdicts.Suspects, func(suspect *protocol.Suspect) bool {
			return !suspect.IsRecovering && srv.backups.findMaster(suspect.Name) == master
		})
	}
	request := c.binding.Load().getRequest()
	return request != nil && request.firstBackup != nil && request.firstBackup.isInTime.Load() && isFailing(request.master) && !isFailing(request.firstBackup)
}

// pushStandbyStatus tells the agent of a new binding, unless it has sent a Hello.
func (c *connection) pushStandbyStatus() {
	c.standby.mutex.Lock()
	defer c.standby.mutex.Unlock()
	if c.standby.master != "" {
		c.write(c.server.encodeStandbyStatus(c.getStandbyStatus()))
	}
}

// answerProbe serves a standby connection.
func (c *connection) answerProbe(probe *protocol.Probe) error {
	srv := c.server
	c.standby.mutex.Lock()
	c.standby.master = probe.Master
	status := c.getStandbyStatus()
	status.Nonce = probe.Nonce
	status.Diverged = probe.SwitchHistory != 0 && probe.SwitchHistory != uint64(srv.getHistoryID(probe.SwitchVersion))
	status.AcceptsReturn = probe.RequestsReturn && !status.Leaving && !status.IsFull && !status.Diverged && status.CurrentMs > 0 && !status.IsSuspected(srv.config.Name) &&
		srv.holdDown.getStableDuration(time.Now()) >= srv.config.Tuning.HoldDown && srv.load.admitsReturns.Load() && srv.returnLimiter.Allow()
	status.AcceptsTransfer = probe.RequestsTransfer && srv.admitTransfer(status)
	_, err := c.tls.Write(srv.encodeStandbyStatus(status))
	c.standby.mutex.Unlock()
	c.transport.waitUntilDrained()
	return err
}

func (srv *Server) encodeStandbyStatus(status *protocol.Status) []byte {
	frame := protocol.AppendMessage(nil, status)
	srv.traffic.addMessage(causeStandby, len(frame))
	return frame
}

func (c *connection) getStandbyStatus() *protocol.Status {
	srv := c.server
	status := srv.getStatus()
	status.OffersBackup, status.SendDelayMs = srv.offersBackup(), srv.getSendDelayMs()
	if status.GetLag() >= protocol.MinReportedLag {
		status.OtherLags = *srv.load.otherLags.Load()
	}
	if request := c.binding.Load().getRequest(); request != nil && request.master.IsReporting(time.Now()) && !srv.backups.lacksCapacity.Load() {
		status.BackupEpoch = request.epoch
	}
	status.Leaving, status.IsFull, status.IsOverloaded = srv.isLeaving(), srv.isFull.Load(), srv.isOverloaded.Load()
	status.AdmitsLateAgents = status.IsOverloaded
	if srv.hasState.Load() {
		status.ClusterHash = protocol.HashClusterID(srv.config.GetClusterID())
	}
	return status
}
