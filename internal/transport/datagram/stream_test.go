package datagram

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

var (
	testSecrets       = Secrets{7, bytes.Repeat([]byte{1}, secretSize), bytes.Repeat([]byte{2}, secretSize)}
	controllerAddress = netip.MustParseAddr("192.0.2.1")
	agentAddress      = netip.MustParseAddrPort("192.0.2.2:40000")
	testPolicy        = NewRepairPolicy(true, 0, 800)
)

// pair is a sender and a receiver on a network with steps of 1 ms.
type pair struct {
	net.Conn // The receiver's socket. Only Write and SetReadDeadline are called.
	t        testing.TB
	now      time.Time
	sender   *Sender
	receiver *Receiver
	nextCall time.Time
	// getDelays returns the delay of each copy of a datagram.
	getDelays func(packet []byte, isDownstream bool) []time.Duration
	// segmentDelay is that of the connection.
	segmentDelay                          time.Duration
	datagrams, frames                     []delivery
	sent, received                        []byte
	policy                                RepairPolicy
	segmentCount, fallbackCount, sentSize int
	datagramCount                         int
	acknowledgedLosses                    int
	lostAt                                time.Time
}

type delivery struct {
	due     time.Time
	deliver func()
}

func deliverOnce([]byte, bool) []time.Duration { return []time.Duration{time.Millisecond} }

func newPair(t testing.TB) *pair {
	p := &pair{t: t, now: time.Unix(1e9, 0), getDelays: deliverOnce, policy: testPolicy}
	p.receiver = NewReceiver(testSecrets, p)
	p.sender = NewSender(testSecrets, controllerAddress, agentAddress.Addr(), func(frames []byte) bool {
		frame, err := protocol.NewReader(bytes.NewReader(frames), protocol.MaxControllerFrameSize).ReadFrame()
		require.NoError(t, err)
		p.segmentCount++
		p.frames = append(p.frames, delivery{p.now.Add(p.segmentDelay), func() { require.NoError(t, p.receiver.insertSegment(frame, p.now)) }})
		return true
	})
	p.sender.Start()
	return p
}

func newActivePair(t testing.TB) *pair {
	p := newPair(t)
	p.advance(10 * time.Millisecond)
	require.True(t, p.sender.IsActive())
	p.datagramCount, p.segmentCount, p.sentSize = 0, 0, 0
	return p
}

func (p *pair) SetReadDeadline(time.Time) error { return nil }

func (p *pair) Write(packet []byte) (int, error) {
	p.transmit(packet, false, func(packet []byte) {
		var batch Batch
		if feedback := p.sender.HandleDatagram(p.now, packet, agentAddress, &batch); feedback.LostCount > 0 {
			p.acknowledgedLosses, p.lostAt = p.acknowledgedLosses+feedback.LostCount, feedback.LostAt
		}
		p.transmitBatch(&batch)
	})
	return len(packet), nil
}

func (p *pair) transmit(packet []byte, isDownstream bool, handle func([]byte)) {
	require.LessOrEqual(p.t, len(packet), MaxSize)
	p.datagramCount++
	for _, delay := range p.getDelays(packet, isDownstream) {
		packet := slices.Clone(packet)
		p.datagrams = append(p.datagrams, delivery{p.now.Add(delay), func() { handle(packet) }})
	}
}

func (p *pair) transmitBatch(batch *Batch) {
	p.fallbackCount += batch.FallbackCount
	for _, packet := range batch.Packets {
		p.sentSize += len(packet.Data)
		p.transmit(packet.Data, true, p.receiver.handleDatagram)
	}
}

func (p *pair) send(size int, mode Delivery) {
	message := make([]byte, size)
	for index := range message {
		message[index] = byte((len(p.sent) + index) * 2654435761 >> 16)
	}
	var batch Batch
	p.sent, p.nextCall = append(p.sent, message...), p.sender.Send(p.now, message, mode, p.policy, &batch)
	p.transmitBatch(&batch)
}

func (p *pair) advance(duration time.Duration) {
	read := func() { p.received = append(p.received, p.receiver.stream.ready.Next(1<<30)...) }
	for end := p.now.Add(duration); p.now.Before(end); {
		p.now = p.now.Add(time.Millisecond)
		for len(p.frames) > 0 && !p.frames[0].due.After(p.now) {
			p.frames[0].deliver()
			p.frames = p.frames[1:]
			read()
		}
		inFlight := p.datagrams
		p.datagrams = nil
		for _, next := range inFlight {
			if next.due.After(p.now) {
				p.datagrams = append(p.datagrams, next)
			} else {
				next.deliver()
			}
		}
		if read(); !p.nextCall.IsZero() && !p.nextCall.After(p.now) {
			p.send(0, DeliveryDeferred)
		}
	}
}

func (p *pair) requireDelivered() {
	p.t.Helper()
	require.True(p.t, bytes.Equal(p.sent, p.received), "sent %d bytes, received %d", len(p.sent), len(p.received))
}

// dropNext drops the next count datagrams to the agent.
func (p *pair) dropNext(count int) {
	p.getDelays = func(packet []byte, isDownstream bool) []time.Duration {
		if isDownstream && count > 0 {
			count--
			return nil
		}
		return deliverOnce(packet, isDownstream)
	}
}

func TestStreamSurvivesLossDuplicationAndReordering(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random, p := rand.New(rand.NewPCG(seed, 1)), newPair(t)
			loss, maxDelay := []float64{0.005, 0.1, 0.5}[seed%3], 1+random.IntN(60)
			p.policy = NewRepairPolicy(seed%2 == 0, 0, 800)
			p.segmentDelay = time.Duration(random.IntN(50)) * time.Millisecond
			p.getDelays = func([]byte, bool) (delays []time.Duration) {
				for range 1 + random.IntN(10)/9 {
					if random.Float64() >= loss {
						delays = append(delays, time.Duration(random.IntN(maxDelay))*time.Millisecond)
					}
				}
				return delays
			}
			for range 300 {
				p.send(1+random.IntN([]int{100, 100, 100, 2000, 2000, 20_000}[random.IntN(6)]), Delivery(random.IntN(21)/10))
				p.advance(time.Duration(random.IntN(30)) * time.Millisecond)
				require.LessOrEqual(t, len(p.sender.unacknowledged), maxUnacknowledgedSize)
			}
			p.send(1, DeliveryUrgent)
			p.advance(2 * time.Second)
			p.requireDelivered()
			require.True(t, p.nextCall.IsZero(), "tail loss probes continue")
		})
	}
}

func TestSteadyDeltasCostOnePacketEach(t *testing.T) {
	p := newActivePair(t)
	for range 1000 {
		p.send(130, DeliveryUrgent)
		p.advance(15 * time.Millisecond)
	}
	p.requireDelivered()
	require.Zero(t, p.segmentCount)
	require.InDelta(t, 1000+15*time.Second/maxRequestInterval, p.datagramCount, 5)
}

func TestNothingIsRepeatedWithoutRedundancy(t *testing.T) {
	const size, count = 130, 100
	p := newActivePair(t)
	p.policy = NewRepairPolicy(false, 0, 800)
	for range count {
		p.send(size, DeliveryUrgent)
		p.advance(15 * time.Millisecond)
	}
	require.Equal(t, count*(headerSize+1+offsetSize+size+tagSize), p.sentSize)
	p.dropNext(1)
	p.send(size, DeliveryUrgent)
	p.send(size, DeliveryUrgent)
	p.advance(3 * time.Millisecond)
	p.requireDelivered()
}

func TestNextMessageRepairsLossesWithoutRoundTrip(t *testing.T) {
	p := newActivePair(t)
	p.dropNext(repeatedMessageCount)
	for range repeatedMessageCount + 1 {
		p.send(130, DeliveryUrgent)
	}
	p.advance(time.Millisecond)
	p.requireDelivered()
	p.advance(time.Millisecond)
	require.Equal(t, repeatedMessageCount, p.acknowledgedLosses)
}

func TestProbeRepairsTailLoss(t *testing.T) {
	p := newActivePair(t)
	p.dropNext(1)
	p.send(130, DeliveryUrgent)
	p.advance(testPolicy.TailLossProbeDelay)
	require.Empty(t, p.received)
	p.advance(time.Millisecond)
	p.requireDelivered()
}

func TestLossIsDatedBeforeTheMessageThatRevealsIt(t *testing.T) {
	p := newActivePair(t)
	p.policy.IsRedundant = false
	p.dropNext(1)
	sentAt := p.now
	p.send(100, DeliveryDeferred)
	p.advance(300 * time.Millisecond)
	p.send(100, DeliveryUrgent)
	p.advance(3 * time.Millisecond)
	require.Equal(t, sentAt, p.lostAt)
}

func TestGapIsRepairedInOneRoundTrip(t *testing.T) {
	p := newActivePair(t)
	p.dropNext(1)
	p.send(10_000, DeliveryUrgent)
	p.advance(3 * time.Millisecond)
	p.requireDelivered()
	require.LessOrEqual(t, p.sender.sealer.lastNumber, uint64(1+9+1), "expected one path probe and one retransmission")
}

func TestDatagramsRepairADelayedSegment(t *testing.T) {
	p := newActivePair(t)
	p.segmentDelay = 200 * time.Millisecond
	p.send(100, DeliveryReliable)
	p.advance(testPolicy.TailLossProbeDelay + time.Millisecond)
	p.requireDelivered()
}

func TestStreamFallsBackAndReturns(t *testing.T) {
	filters := map[string]func(packet []byte, isDownstream bool) (isDropped bool){
		"downstream": func(_ []byte, isDownstream bool) bool { return isDownstream },
		"upstream":   func(_ []byte, isDownstream bool) bool { return !isDownstream },
		"large":      func(packet []byte, _ bool) bool { return len(packet) > 1000 },
	}
	for name, isDropped := range filters {
		for when, create := range map[string]func(testing.TB) *pair{"at the start": newPair, "later": newActivePair} {
			t.Run(name+" "+when, func(t *testing.T) {
				p := create(t)
				p.getDelays = func(packet []byte, isDownstream bool) []time.Duration {
					if isDropped(packet, isDownstream) {
						return nil
					}
					return deliverOnce(packet, isDownstream)
				}
				p.send(2000, DeliveryUrgent)
				p.advance(200 * time.Millisecond)
				p.requireDelivered()
				sendHeartbeats := func(isActive bool) {
					for range 100 {
						p.send(20, DeliveryDeferred)
						p.advance(50 * time.Millisecond)
						p.requireDelivered()
					}
					require.Equal(t, isActive, p.sender.IsActive())
				}
				sendHeartbeats(false)
				require.LessOrEqual(t, p.fallbackCount, 1)
				p.getDelays = deliverOnce
				sendHeartbeats(true)
			})
		}
	}
}

func TestSenderAnswersOnlyTheConnectionsPeer(t *testing.T) {
	p := newPair(t)
	offer := func(source netip.AddrPort) []Packet {
		var batch Batch
		agent := &p.receiver.sealer
		p.sender.HandleDatagram(p.now, agent.sealPacket(acknowledgement{}.appendTo(agent.appendHeader(nil)), 0), source, &batch)
		return batch.Packets
	}
	require.Empty(t, offer(netip.MustParseAddrPort("192.0.2.3:40000")))
	require.Len(t, offer(agentAddress), 1)
	require.False(t, p.sender.IsActive())
}

// FuzzDatagrams passes body to both ends: as it is, and sealed as by a peer that has the keys.
func FuzzDatagrams(f *testing.F) {
	f.Add([]byte{})
	f.Add(acknowledgement{100, 2000, 3, 1, 0}.appendTo(nil))
	f.Add(acknowledgement{0, 1 << 63, 3, 1 << 63, 1 << 63}.appendTo(nil))
	f.Add(append(bytes.Repeat([]byte{0xfc}, 1+offsetSize), "data"...))
	f.Fuzz(func(t *testing.T, body []byte) {
		p := newActivePair(t)
		p.send(3000, DeliveryUrgent)
		var batch Batch
		p.receiver.handleDatagram(slices.Clone(body))
		p.sender.HandleDatagram(p.now, slices.Clone(body), agentAddress, &batch)
		require.Empty(t, batch.Packets)
		require.Equal(t, acknowledgement{}, acknowledgement{offset: p.receiver.stream.offset, gapEnd: p.receiver.stream.getGapEnd()})

		seal := func(s *sealer) []byte { return s.sealPacket(append(s.appendHeader(nil), body...), 0) }
		p.receiver.handleDatagram(seal(&p.sender.sealer))
		p.sender.HandleDatagram(p.now, seal(&p.receiver.sealer), agentAddress, &batch)
		require.LessOrEqual(t, p.receiver.stream.offset, uint64(len(body)))
		require.Equal(t, uint64(3000), p.sender.getEnd())
		require.LessOrEqual(t, len(batch.Packets), 3)
	})
}

func TestSmallFleetGivesAsManySamplesAsALargeOne(t *testing.T) {
	getSampleRate := func(sessionCount int) float64 {
		return float64(sessionCount) / NewRepairPolicy(false, 0, sessionCount).RequestInterval.Seconds()
	}
	require.InEpsilon(t, getSampleRate(800), getSampleRate(30), 0.01)
}
