package session

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// round is the output of one writer: first control frames, tail loss probes and heartbeats, then the changes with the earliest deadlines.
type round struct {
	*sender
	policies    [repairClassCount]datagram.RepairPolicy
	frames      []byte
	outputs     []output
	chunks      []entry.Chunk
	packetCount int
	batch       datagram.Batch
	status      protocol.Status
	// isActive means that the writer counts in sender.activeWriterCount.
	isActive bool
}

// repairClass selects a datagram.RepairPolicy.
type repairClass uint8

const (
	repairAsLink repairClass = iota
	repairAsLossyPath
	repairClassCount
)

// output is a connection's part of round.frames. An empty part stands for a tail loss probe.
type output struct {
	connection     *connection
	start, end     int
	delivery       datagram.Delivery
	class          repairClass
	needsLossProbe bool
}

// prepare ends the previous round, encodes the frames that are due, and reports whether the writer continues.
func (r *round) prepare() bool {
	srv := r.server
	srv.mutex.LockWithPriority()
	now := time.Now()
	r.finishOutputs(now)
	if r.isActive {
		r.activeWriterCount, r.isActive = r.activeWriterCount-1, false
	}
	srv.recordSentVersion(now)
	linkRate, isRedundant := srv.packetLimiter.AddSent(now, r.packetCount)
	r.frames, r.packetCount = r.frames[:0], 0
	if !r.needsWriter() {
		srv.mutex.Unlock()
		return false
	}
	loadLimit := r.getLoadLimit(now)
	r.pacer.SetLoadLimit(loadLimit)
	isRedundant = isRedundant && loadLimit == 0
	srv.packetLimiter.AddCharged(r.pacer.Refill(now, linkRate, len(srv.sessions)))
	r.policies[repairAsLink] = datagram.NewRepairPolicy(isRedundant, srv.GetSendDelay(), len(srv.sessions))
	r.policies[repairAsLossyPath] = datagram.NewRepairPolicy(srv.packetLimiter.HasRoomForRedundancy(), srv.GetSendDelay(), len(srv.sessions))
	status := srv.fillStatus(&r.status)
	r.observeHealth(now, status)
	for class := range r.policies {
		r.policies[class].IsCongested, r.policies[class].SamplesHeartbeats = r.mayOverflow, status.IsCongested || r.announcesHealth
	}
	startsScan := r.unscannedCount == 0 && !now.Before(r.nextScan)
	if startsScan {
		r.startScan(now, status)
	}
	for !r.urgent.isEmpty() && r.hasRoom() {
		c := r.urgent.pop().connection
		c.isUrgent = false
		r.appendOutput(c, now, status, r.pacer.HasBudget())
	}
	for class := range repairClassCount {
		r.appendLossProbes(class, now, status)
	}
	r.continueScan(now, status)
	r.appendChanges(now, status)
	if r.isActive = len(r.outputs) > 0 || r.unscannedCount > 0; r.isActive {
		r.activeWriterCount++
	}
	r.scheduleNextRound(now)
	srv.mutex.Unlock()
	if startsScan {
		srv.observeLink(now)
	}
	return r.isActive
}

func (r *round) hasRoom() bool { return r.packetCount < maxRoundSize }

// finishOutputs makes the connections of the written round available to all writers.
func (r *round) finishOutputs(now time.Time) {
	for _, output := range r.outputs {
		c := output.connection
		c.isWriting, c.lossProbeTime = false, now
		if output.needsLossProbe {
			r.lossProbes[output.class].push(c, now)
		}
		if c.isSkipped {
			c.isSkipped = false
			c.scheduleUrgently()
		}
	}
	clear(r.outputs)
	r.outputs = r.outputs[:0]
}

// appendLossProbes sends the probes that are due. A probe takes the connection's queued changes along.
func (r *round) appendLossProbes(class repairClass, now time.Time, status *protocol.Status) {
	for r.hasRoom() && r.pacer.HasBudget() {
		if sentAt, isFound := getFirstLossProbe(&r.lossProbes[class]); !isFound || now.Sub(sentAt) < r.policies[class].TailLossProbeDelay {
			return
		}
		c := r.lossProbes[class].pop().connection
		if c.isWriting { // That output renews the entry.
			continue
		}
		r.appendOutput(c, now, status, true)
		if !c.isWriting {
			r.pacer.AddPackets(1)
			r.addOutput(c, len(r.frames), datagram.DeliveryDeferred)
		}
	}
}

// continueScan goes backwards, so that the removal of a connection makes it miss no other.
func (r *round) continueScan(now time.Time, status *protocol.Status) {
	r.unscannedCount = min(r.unscannedCount, len(r.connections))
	for end := max(0, r.unscannedCount-maxScanStep); r.unscannedCount > end && r.hasRoom(); {
		r.unscannedCount--
		prefetch.Object(r.connections[max(0, r.unscannedCount-prefetchDistance)])
		switch c := r.connections[r.unscannedCount]; {
		case c.state == stateStandby && len(c.frames) == 0, c.isWriting:
		case c.job == nil:
			r.appendOutput(c, now, status, r.pacer.HasBudget())
		case isSilentTooLong(now.Sub(c.scheduledTime), now.Sub(c.lastStatus), c.needsFrequentHeartbeats(status)):
			// The heartbeat takes along changes that cost no further packet.
			c.hasPendingStatus = true
			r.appendOutput(c, now, status, c.subscriber != nil && c.subscriber.GetQueuedSize() < datagram.MaxSize)
		}
	}
}

func (r *round) appendChanges(now time.Time, status *protocol.Status) {
	for r.hasRoom() && r.pacer.HasBudget() {
		c := r.changes.getNext(now)
		if c == nil {
			return
		}
		c.job.prefetchNext()
		r.changes.remove(c)
		if c.nextDelta.After(now) {
			r.changes.add(now, c.nextDelta, c.nextDelta, c)
		} else {
			r.appendOutput(c, now, status, true)
		}
	}
}

// scheduleNextRound wakes another writer if enough is left for it, and sets the timer.
func (r *round) scheduleNextRound(now time.Time) {
	hasChanges := r.changes.getNext(now) != nil
	r.isThrottled = hasChanges && !r.pacer.HasBudget()
	if !r.urgent.isEmpty() || hasChanges && !r.isThrottled && r.changes.connectionCount >= maxRoundSize/2 {
		r.wakeWriter()
	}
	wakeTime := r.nextScan
	for class, policy := range r.policies {
		if sentAt, isFound := getFirstLossProbe(&r.lossProbes[class]); isFound && wakeTime.Sub(sentAt) > policy.TailLossProbeDelay {
			wakeTime = sentAt.Add(policy.TailLossProbeDelay)
		}
	}
	if len(r.changes.held) > 0 && r.changes.held[0].release.Before(wakeTime) {
		wakeTime = r.changes.held[0].release
	}
	if earliest := now.Add(egress.RoundInterval); r.isThrottled || wakeTime.Before(earliest) {
		wakeTime = earliest
	}
	r.wakeAt(now, wakeTime)
}

// appendOutput encodes all that is due for c. Control frames and heartbeats never wait, and
// changes do unless hasBudget is set. The scan retries a connection whose socket is full.
func (r *round) appendOutput(c *connection, now time.Time, status *protocol.Status, hasBudget bool) {
	if c.isWriting { // Two outputs of one connection could be written in either order.
		c.isSkipped = true
		return
	}
	if c.transport.isCongested() {
		return
	}
	start, delivery, reason := len(r.frames), datagram.DeliveryDeferred, causeHeartbeat
	if c.awaitsSnapshot && c.state == stateSnapshot && c.subscriber != nil {
		if r.startSnapshot(c); c.awaitsSnapshot { // Its agent has waited longer than the others.
			defer r.changes.add(now, now, now.Add(-egress.OverloadQueueTime), c)
		}
	}
	snapshotEnd, probedVersion := len(r.frames), c.probedVersion
	hasChanges := r.appendSessionFrames(c, now, status, hasBudget)
	if hasChanges {
		delivery, reason = datagram.DeliveryUrgent, causeDelta
		r.pacer.AddPackets(countPackets(len(r.frames) - start))
		c.nextDelta = now.Add(time.Duration(c.interval.Load()))
		c.idle.recordDelta(now, c.acquireNonce)
	} else if status.IsIdle {
		delivery = datagram.DeliveryLast
	}
	if c.probedVersion != probedVersion || c.isStatusRequested {
		delivery, c.isStatusRequested = datagram.DeliveryUrgent, false
	}
	// On an overloaded link a request shows a loss, not a blocked path, and TCP would repeat the answer outside of the budget.
	c.needsReliableStatus = c.needsReliableStatus && (!r.mayOverflow || !c.probe.AcceptsRareHeartbeats)
	if len(c.frames) > 0 || c.needsReliableStatus {
		r.frames, c.frames, c.needsReliableStatus = append(r.frames, c.frames...), nil, false
		delivery, reason = datagram.DeliveryReliable, causeControl
	}
	if len(r.frames) > snapshotEnd {
		r.server.traffic.addMessage(reason, len(r.frames)-snapshotEnd)
	}
	if snapshotEnd > start {
		delivery = datagram.DeliveryReliable
	}
	if len(r.frames) > start {
		if !hasChanges {
			r.pacer.ChargePackets(countPackets(len(r.frames) - start))
		}
		r.addOutput(c, start, delivery)
	}
}

func (r *round) addOutput(c *connection, start int, delivery datagram.Delivery) {
	added := output{connection: c, start: start, end: len(r.frames), delivery: delivery}
	if c.isLossy.Load() {
		added.class = repairAsLossyPath
	}
	prefetch.Object(c.stream)
	r.outputs, c.isWriting = append(r.outputs, added), true
	r.packetCount += countPackets(len(r.frames) - start)
}

func countPackets(byteCount int) int { return 1 + byteCount/datagram.MaxSize }

// write does not hold Server.mutex.
func (r *round) write() {
	// A round trip starts here, after the wait for the lock.
	now := time.Now()
	for _, output := range r.outputs {
		output.connection.stream.PrefetchState()
	}
	for index := range r.outputs {
		output := &r.outputs[index]
		c := output.connection
		output.needsLossProbe = !c.stream.Send(now, r.frames[output.start:output.end], output.delivery, r.policies[output.class], &r.batch).IsZero()
		// Datagrams repair their own stream, and on TCP the next delta reveals the loss of one.
		if output.delivery == datagram.DeliveryReliable && !c.stream.IsActive() {
			c.scheduleTailLossProbe()
		}
	}
	r.server.flushBatch(&r.batch)
	phasetrace.RecordSwitches(phasetrace.Sent, len(r.outputs), func(index int) string { return r.outputs[index].connection.hypervisor })
}

// appendSessionFrames appends c's delta and heartbeat, as far as they are due.
func (r *round) appendSessionFrames(c *connection, now time.Time, status *protocol.Status, hasBudget bool) (hasChanges bool) {
	status.IsIdle = false
	if c.state == stateStandby || c.state == stateEnded {
		r.changes.remove(c)
		return false
	}
	srv := r.server
	statusDue := c.isHeartbeatDue(now, status)
	status.SendDelayMs = uint32(c.getSendDelay(now).Milliseconds())
	if !srv.isLeaving() {
		c.leaving = false
	} else if !c.leaving && srv.leaveLimiter.AllowN(now, 1) {
		c.leaving, c.leavingSince, statusDue = true, now, true
	}
	c.announcesLeaving = c.leaving && now.Sub(c.leavingSince) < leavingAnnouncementDuration
	status.RequestsProbe, status.IsSample, status.Receipt, status.SessionCount = false, false, nil, 0
	if c.admitChanges(now, hasBudget) {
		hasChanges = c.subscriber.HasChanges()
		probeDue := c.needsProbe(srv.store.GetVersion())
		if !hasChanges && hasBudget && c.idle.isNoticeDue(now) && c.probe.AcceptsRareHeartbeats {
			status.IsIdle, statusDue, c.idle.noticeDelay = true, true, 0
		}
		// A heartbeat that joins a delta costs no packet, and keeps the agent's receipt current.
		statusDue = statusDue || probeDue || hasChanges && now.Sub(c.lastStatus) >= c.getHeartbeatInterval(status)/2
		if hasChanges || probeDue || statusDue && c.sentVersion < srv.store.GetVersion() {
			r.appendDelta(c)
		}
		if probeDue {
			c.probedVersion, status.RequestsProbe = c.sentVersion, true
		}
		if statusDue {
			c.fillReceipt(status)
		}
	}
	if statusDue {
		status.IsSample = c.startSample(now) && !status.RequestsProbe
		status.RequestsProbe = status.RequestsProbe || status.IsSample
		r.frames = c.appendStatus(r.frames, status, now)
	}
	return hasChanges
}

// admitChanges reports whether the sender writes c's queued changes, if any, itself and now.
// Otherwise they stay in line, or become a bulk transfer if they are large.
func (c *connection) admitChanges(now time.Time, hasBudget bool) bool {
	switch {
	case c.state != stateStreaming || c.transferring:
	case c.server.sender.heavyLoad.isLimiting(now) && c.isSilent(now): // A scan finds it once it is heard again.
		c.server.sender.changes.remove(c)
		return false
	case c.subscriber.IsLarge():
		c.transferring, c.lag.transferStart = true, now
		go c.server.transfer(c, causeLargeDelta, c.subscriber.GetQueuedSize(), 1, c.server.takeLargeDelta)
	case !hasBudget && c.subscriber.HasChanges():
		c.schedule()
		return false
	}
	c.server.sender.changes.remove(c)
	return c.state == stateStreaming && !c.transferring
}

func (r *round) appendDelta(c *connection) {
	changes := r.server.store.TakeChanges(c.subscriber, r.chunks[:0])
	for rest := changes.Chunks; len(rest) > 0; {
		r.frames, rest = protocol.AppendBlocks(r.frames, rest)
	}
	r.frames = c.appendDeltaFrame(r.frames, c.sentVersion, changes)
	c.sentVersion, r.chunks = changes.Version, changes.Chunks
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, changes.Version)
}

func (c *connection) appendDeltaFrame(buffer []byte, baseVersion uint64, changes view.Changes) []byte {
	table, summary := c.server.config.GetHistory(), changes.Summary
	history := table.GetID(changes.Version)
	if table.GetID(baseVersion) == history || !c.server.backups.isOffered.Load() {
		return protocol.AppendDelta(buffer, baseVersion, changes.Version, history, summary)
	}
	return protocol.AppendMessage(buffer, &protocol.Delta{
		BaseVersion: baseVersion, Version: changes.Version, History: uint64(history), EarlierHistories: protocol.ListEarlierHistories(table, baseVersion, changes.Version),
		EntryCount: summary.Count, DigestHigh: summary.DigestHigh, DigestLow: summary.DigestLow,
	})
}
