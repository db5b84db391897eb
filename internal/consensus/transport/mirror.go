package transport

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// The copies at the start of a stall are the last historyLength messages, unless older than maxHistoryAge.
	// The age limit keeps a message for a process that has ended from reaching its successor much later.
	historyLength = 8
	maxHistoryAge = 100 * time.Millisecond
	// One stall copies at most maxMirroredBytes, so that a full link does not carry everything twice.
	maxMirroredBytes = 128 << 10
	// messageOverhead estimates the size of a message without its entries.
	messageOverhead = 64
)

// mirror selects the messages of a stalled stream that are sent again on the padded lane.
//
// Before Linux 6.15, TCP sends nothing for 200 ms after a lost retransmission, and no
// tail loss probe helps. With 0.5% loss that hits a busy stream every few seconds. Raft accepts
// an append or its acknowledgement twice and in any order, and the stream itself stays complete.
type mirror struct {
	// history is a ring of the last messages that have no copy. Its oldest is at nextIndex.
	history       [historyLength]timedMessage
	nextIndex     int
	mirroredBytes int
}

type timedMessage struct {
	schema.Message
	writtenAt time.Time
}

// recordWrite passes the messages to repeat to send. isStalled is the state of the stream after it has written messages.
func (m *mirror) recordWrite(now time.Time, messages []schema.Message, isStalled bool, send func(schema.Message)) {
	repeat := func(message schema.Message) {
		m.mirroredBytes += messageOverhead + message.GetPayloadSize()
		if m.mirroredBytes <= maxMirroredBytes {
			send(message)
		}
	}
	if isStalled {
		for offset := range historyLength {
			if earlier := m.history[(m.nextIndex+offset)%historyLength]; earlier.Raft != nil && now.Sub(earlier.writtenAt) <= maxHistoryAge {
				repeat(earlier.Message)
			}
		}
		clear(m.history[:])
	} else {
		m.mirroredBytes = 0
	}
	for _, message := range messages {
		switch messageType := message.Raft.GetType(); {
		case messageType != raftpb.MsgApp && messageType != raftpb.MsgAppResp:
		case isStalled:
			repeat(message)
		case message.GetPayloadSize() <= maxMirroredBytes/historyLength:
			m.history[m.nextIndex], m.nextIndex = timedMessage{message, now}, (m.nextIndex+1)%historyLength
		}
	}
}

// sendCopy drops message until the padded lane is connected. Between non-voters, the first stall dials it.
func (s *sender) sendCopy(message schema.Message) {
	t := s.transport
	t.mutex.Lock()
	padded := t.getSender(streamKey{s.key.name, paddedLane})
	t.mutex.Unlock()
	if padded != nil {
		padded.enqueue(message)
	}
}
