package session

import (
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
)

// cause is the reason for bytes to an agent. The values below causeDelta are those of datagram.Cause.
type cause uint8

const (
	causeDelta = cause(datagram.CauseCount) + iota
	causeLargeDelta
	causeSnapshot
	causeHeartbeat
	causeControl
	causeStandby
	causeBackupDelta
)

var causeNames = [...]string{
	datagram.CauseHeader: "datagram_header", datagram.CauseRedundancy: "redundancy", datagram.CauseTailLossProbe: "follow_up",
	datagram.CauseRetransmission: "retransmission", datagram.CausePathProbe: "path_probe",
	causeDelta: "delta", causeLargeDelta: "large_delta", causeSnapshot: "snapshot",
	causeHeartbeat: "heartbeat", causeControl: "control", causeStandby: "standby", causeBackupDelta: "backup_delta",
}

// trafficCounters count what is sent to agents, without the headers of TLS, TCP, UDP and IP.
type trafficCounters struct {
	messages, bytes                     [len(causeNames)]atomic.Uint64
	datagrams, fallbacks, snapshotBytes atomic.Uint64
}

func (t *trafficCounters) addMessage(reason cause, size int) {
	t.messages[reason].Add(1)
	t.bytes[reason].Add(uint64(size))
}

func (t *trafficCounters) addBatch(batch *datagram.Batch) {
	for index, count := range batch.ByCause {
		t.messages[index].Add(uint64(count.Messages))
		t.bytes[index].Add(uint64(count.Bytes))
	}
	t.datagrams.Add(uint64(len(batch.Packets)))
	t.fallbacks.Add(uint64(batch.FallbackCount))
}

func (t *trafficCounters) fillStatistics(statistics *Statistics) {
	statistics.MessagesByCause, statistics.BytesByCause = map[string]uint64{}, map[string]uint64{}
	for index, name := range causeNames {
		statistics.MessagesByCause[name], statistics.BytesByCause[name] = t.messages[index].Load(), t.bytes[index].Load()
		statistics.MessagesSent += statistics.MessagesByCause[name]
		statistics.BytesSent += statistics.BytesByCause[name]
	}
	statistics.DatagramsSent, statistics.DatagramFallbacks, statistics.SnapshotBytes = t.datagrams.Load(), t.fallbacks.Load(), t.snapshotBytes.Load()
}
