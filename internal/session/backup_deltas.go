package session

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file sends what a late master has not sent. It shares no queue with the sessions' sender,
// so a controller's work as a backup never counts as its own lag. See journal/passive-backups.md.

const (
	// maxEarlierHistoryCount bounds the history IDs in one delta of a backup. Each election adds two.
	maxEarlierHistoryCount = 64
	// A delta repeats the master's last changes only if it then has at most maxOverlappingSize bytes.
	maxOverlappingSize = 2 << 10
	// A larger delta than maxBackupDeltaSize is left to the master, which packs it.
	maxBackupDeltaSize = 256 << 10
	// largeBackupRate bounds the bytes per second of the large deltas. A large change to many views would cost each backup as much as the masters.
	largeBackupRate, largeBackupBurst = 512 << 10, maxBackupDeltaSize
	// backupPacketRate is a fifth of what a controller sends at peak load. A wide change of one master fits the burst.
	backupPacketRate, backupPacketBurst = 14_000, 256
	// A write to a TLS connection takes 15 µs or more, so writeConcurrently gives each goroutine at least minWriteCount of them.
	minWriteCount, maxWriteConcurrency = 32, 4
)

// backupSender belongs to one goroutine.
type backupSender struct {
	server      *Server
	largeBudget *rate.Limiter
	chunks      []entry.Chunk
	blocks      []byte
	frames      []byte
	outputs     []backupOutput
}

// backupOutput is a connection's part of backupSender.frames.
type backupOutput struct {
	connection *connection
	start, end int
}

// sendBackupDeltas runs until ctx ends. It sleeps while no master is late.
func (srv *Server) sendBackupDeltas(ctx context.Context) {
	s := &backupSender{server: srv, largeBudget: rate.NewLimiter(largeBackupRate, largeBackupBurst)}
	packetLimiter := rate.NewLimiter(backupPacketRate, backupPacketBurst)
	for wait.SleepUntilSignal(ctx, time.Hour, srv.backups.deltaSignal) {
		srv.mutex.LockWithPriority()
		for _, b := range srv.backups.bindings {
			if gap := b.getGap(); gap != nil {
				s.appendDelta(b, gap)
			}
		}
		srv.mutex.Unlock()
		writeConcurrently(s.outputs, func(output backupOutput) {
			// A duplicate gets no tail loss probe, which would double its packets.
			output.connection.stream.WriteReliably(s.frames[output.start:output.end])
			phasetrace.RecordSwitch(phasetrace.Sent, output.connection.hypervisor, 0)
		})
		// The changes of this pause share packets.
		wait.SleepUntilSignal(ctx, s.chargeOutputs(packetLimiter, time.Now()), nil)
		clear(s.outputs)
		s.frames, s.outputs = s.frames[:0], s.outputs[:0]
	}
}

// chargeOutputs returns the pause after which packetLimiter has paid for s.outputs. Under a heavy load the sessions' budget pays too.
func (s *backupSender) chargeOutputs(packetLimiter *rate.Limiter, now time.Time) (pause time.Duration) {
	packetCount := 0
	for _, output := range s.outputs {
		packetCount += countPackets(output.end - output.start)
	}
	if s.server.sender.hasHeavyLoad.Load() {
		s.server.sender.pacer.ChargePackets(packetCount)
	}
	for ; packetCount > 0; packetCount -= backupPacketBurst {
		pause = packetLimiter.ReserveN(now, min(packetCount, backupPacketBurst)).DelayFrom(now)
	}
	return pause
}

// writeConcurrently returns when write has returned for each of items.
func writeConcurrently[T any](items []T, write func(T)) {
	writeAll := func(part []T) {
		for _, item := range part {
			write(item)
		}
	}
	partLength := max(minWriteCount, len(items)/maxWriteConcurrency+1)
	var writers sync.WaitGroup
	for part := range slices.Chunk(items[min(partLength, len(items)):], partLength) {
		writers.Go(func() { writeAll(part) })
	}
	writeAll(items[:min(partLength, len(items))])
	writers.Wait()
}

// getGap returns nil unless b serves the current epoch, and the controllers that precede it are late.
func (b *binding) getGap() *gap {
	request := b.getRequest()
	if request == nil || request.firstBackup != nil && request.firstBackup.isInTime.Load() {
		return nil
	}
	return request.master.gap.Load()
}

// appendDelta encodes a delta if b's agent lacks a change, or a wait its report. The caller holds Server.mutex.
func (s *backupSender) appendDelta(b *binding, gap *gap) {
	srv, c := s.server, b.connection
	version := srv.store.GetVersion()
	requestsProbe, hasChanges := c.needsProbe(version), srv.store.GetChangedVersion(b.subscriber) > max(gap.sentVersion, b.sentVersion)
	if !hasChanges && !requestsProbe || b.skippedVersion > gap.sentVersion || c.transport.isCongested() {
		return
	}
	history := srv.config.GetHistory()
	earlierHistories := protocol.ListEarlierHistories(history, b.agentVersion.Load(), version)
	changes, isComplete := s.replayChanges(b, gap)
	if !isComplete || len(earlierHistories) > maxEarlierHistoryCount {
		b.skippedVersion = version
		return
	}
	s.blocks = s.blocks[:0]
	for _, chunk := range changes.Chunks {
		s.blocks = append(s.blocks, chunk...)
	}
	clear(changes.Chunks)
	start := len(s.frames)
	s.frames = protocol.AppendMessage(s.frames, &protocol.BackupDelta{
		RequestsProbe: requestsProbe, ClusterHash: protocol.HashClusterID(srv.clusterID), Epoch: b.currentEpoch.Load(), Blocks: s.blocks,
		Delta: &protocol.Delta{
			Version: version, History: uint64(history.GetID(version)), EarlierHistories: earlierHistories,
			EntryCount: changes.Summary.Count, DigestHigh: changes.Summary.DigestHigh, DigestLow: changes.Summary.DigestLow,
		},
	})
	if requestsProbe {
		c.probedVersion = version
	}
	b.sentVersion, s.chunks, s.outputs = version, changes.Chunks[:0], append(s.outputs, backupOutput{c, start, len(s.frames)})
	srv.traffic.addMessage(causeBackupDelta, len(s.frames)-start)
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, version)
}

// replayChanges repeats the master's last changes if they are small, since they may have been lost, or held back.
func (s *backupSender) replayChanges(b *binding, gap *gap) (changes view.Changes, isComplete bool) {
	store := s.server.store
	if b.sentVersion < gap.sentVersion {
		if changes, isComplete = store.ReplayChanges(b.subscriber, max(b.sentVersion, gap.deliveredVersion), maxOverlappingSize, s.chunks); isComplete {
			return changes, true
		}
	}
	now := time.Now()
	maxSize := min(max(int(s.largeBudget.TokensAt(now)), view.MaxSmallQueueSize), maxBackupDeltaSize)
	changes, isComplete = store.ReplayChanges(b.subscriber, max(b.sentVersion, gap.sentVersion), maxSize, s.chunks)
	if !isComplete {
		s.largeBudget.AllowN(now, maxSize) // The search has taken its time too.
	} else if changes.Size > view.MaxSmallQueueSize {
		s.largeBudget.AllowN(now, changes.Size)
	}
	return changes, isComplete
}
