package session

import (
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/datagram"
)

// cause is the reason for a message to an agent.
type cause uint8

const (
	causeDelta cause = iota
	causeHeartbeat
	causeControl
	causeStandby
	causeFollowUp
	causeRetransmission
	causePathProbe
)

var causeNames = [...]string{
	causeDelta: "delta", causeHeartbeat: "heartbeat", causeControl: "control", causeStandby: "standby",
	causeFollowUp: "follow_up", causeRetransmission: "retransmission", causePathProbe: "path_probe",
}

// messageCounters count the messages to agents.
type messageCounters struct {
	byCause              [len(causeNames)]atomic.Uint64
	datagrams, fallbacks atomic.Uint64
}

func (m *messageCounters) addBatch(batch *datagram.Batch) {
	m.byCause[causeFollowUp].Add(batch.Counts.FollowUps)
	m.byCause[causeRetransmission].Add(batch.Counts.Retransmissions)
	m.byCause[causePathProbe].Add(batch.Counts.PathProbes)
	m.datagrams.Add(uint64(len(batch.Packets)))
	m.fallbacks.Add(batch.Counts.Fallbacks)
}

func (m *messageCounters) fillStatistics(statistics *Statistics) {
	statistics.MessagesByCause = make(map[string]uint64, len(causeNames))
	for index, name := range causeNames {
		statistics.MessagesByCause[name] = m.byCause[index].Load()
		statistics.MessagesSent += statistics.MessagesByCause[name]
	}
	statistics.DatagramsSent, statistics.DatagramFallbacks = m.datagrams.Load(), m.fallbacks.Load()
}
