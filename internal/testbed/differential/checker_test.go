package differential

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// maxWindowFrameCount frames fit in the receive buffer of any socket of ovs-vswitchd, so no queue overflows.
	maxWindowFrameCount = 64
	// maxReceiveAttemptCount is how often idle switches must lack a frame before it counts as lost. An
	// overloaded kernel can hold a frame in ksoftirqd. A count, unlike a deadline, is not used up by a stall.
	maxReceiveAttemptCount = 300
)

// statistics counts packets by their predicted outcome.
type statistics struct {
	deliveredCount, droppedCount, undeterminedCount int
	// The others are parts of deliveredCount.
	statefulCount, fragmentedCount, duringChangeCount, inboundCount, outboundCount, gatewayReplyCount, lengthErrorCount int
}

// checker sends probes and compares what all interfaces receive with the oracle's predictions.
type checker struct {
	*fabric
	*oracle
	statistics
	// permitted counts the copies of each delivery that may still arrive. Entries
	// outlive their window, because the userspace datapath releases fragments late.
	permitted map[delivery]int
	// sent describes the packets by IP identification.
	sent   map[uint16]sentProbe
	lastID uint16
	// phase names what the test is doing, for a failure's message.
	phase string
	// ignoresARP is set once ports receive the announcements of a provider network or of a virtual IP.
	ignoresARP bool
}

type sentProbe struct {
	probe
	phase      string
	outcome    string
	worlds     []world
	isReplayed bool
}

// checkProbes sends probes, whose order must not matter, and fails the test at the first window with a violation.
func (c *checker) checkProbes(probes []probe) {
	if c.worlds[0].isIPv6 {
		probes = selectIPv6Probes(probes)
	}
	for len(probes) > 0 {
		size, frameCount := 0, 0
		for ; size < len(probes) && frameCount+probes[size].getFrameCount() <= maxWindowFrameCount; size++ {
			// The userspace datapath can queue a datagram behind the rest of an oversized one, so there the order would matter.
			if c.oracle.isUserspace && size > 0 && probes[size-1].getFrameCount() > maxReleasedFragmentCount {
				break
			}
			frameCount += probes[size].getFrameCount()
		}
		c.checkWindow(probes[:size])
		probes = probes[size:]
	}
}

func (c *checker) checkWindow(probes []probe) {
	missing := map[delivery]uint16{}
	probes = slices.Clone(probes)
	for index := range probes {
		c.lastID = max(c.lastID+1, 1)
		probes[index].id = c.lastID
		expected := c.predict(probes[index].vif, probes[index].packet)
		c.sent[c.lastID] = sentProbe{probes[index], c.phase, c.countPrediction(probes[index].packet, expected), c.worlds, false}
		for _, frame := range expected.deliveries {
			c.permitted[frame]++
			if expected.isRequired {
				missing[frame] = c.lastID
			}
		}
	}
	for _, next := range probes {
		require.NoError(c.t, c.sendPacket(next.vif, next.packet))
	}
	violations := map[uint16]string{}
	for attempt := 1; ; attempt++ {
		c.waitUntilIdle()
		for _, received := range c.receiveFrames() {
			received.frame = summarizeOffer(received.frame)
			if c.worlds[0].isIPv6 {
				received.frame = normalizeIPv6Frame(received.frame)
			}
			delete(missing, received)
			if c.announcements[received] || received.frame == "" || c.ignoresARP && received.frame[12:14] == string(encodeFields(uint16(ethTypeARP))) {
				continue
			}
			if c.permitted[received] == 0 && c.takeReplayedReply(received) {
				continue
			}
			if c.permitted[received] == 0 {
				violations[decodePacketID([]byte(received.frame))] = fmt.Sprintf("UNEXPECTED at %s: %x", c.describeInterface(received.vif), received.frame[:min(len(received.frame), 80)])
				continue
			}
			c.permitted[received]--
			if c.permitted[received] == 0 {
				delete(c.permitted, received)
			}
		}
		if len(missing) == 0 || attempt == maxReceiveAttemptCount {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	for frame, id := range missing {
		if _, exists := violations[id]; !exists {
			violations[id] = "MISSING at " + c.describeInterface(frame.vif)
		}
	}
	for id, violation := range violations {
		c.t.Errorf("%s: %s\n%s", c.phase, violation, c.describeHistory(id))
	}
	if len(violations) > 0 {
		c.t.FailNow()
	}
}

// takeReplayedReply reports, once for each packet, whether received was denied during a change and has since become a reply.
// An agent holds a denied packet until its pending write, and no thread of the switch shows that. If the receiver has
// opened the connection from its side meanwhile, the rules admit the replayed packet.
func (c *checker) takeReplayedReply(received delivery) bool {
	id := decodePacketID([]byte(received.frame))
	held, exists := c.sent[id]
	if !exists || len(held.worlds) == 1 || held.isReplayed || held.outcome != outcomeDropped ||
		c.phase != held.phase && c.phase != strings.Replace(held.phase, "during", "after", 1) ||
		!slices.ContainsFunc(listPaths(held.worlds, held.vif, held.packet), func(p path) bool { return slices.Contains(p.listDeliveries(), received) }) {
		return false
	}
	for laterID := id + 1; laterID <= c.lastID && laterID > id; laterID++ {
		if later := c.sent[laterID]; later.phase == held.phase && later.vif == received.vif && later.tuple == held.reverse() && later.outcome != outcomeDropped &&
			slices.ContainsFunc(listPaths(later.worlds, later.vif, later.packet), func(p path) bool { return p.receiver.vif == held.vif }) {
			held.isReplayed = true
			c.sent[id] = held
			return true
		}
	}
	return false
}

const outcomeDropped = "must be dropped"

func (c *checker) countPrediction(p packet, expected prediction) (outcome string) {
	switch {
	case len(expected.deliveries) == 0:
		c.droppedCount++
		return outcomeDropped
	case !expected.isRequired:
		c.undeterminedCount++
		return fmt.Sprint("may reach ", expected.deliveries[0].vif)
	}
	c.deliveredCount++
	if expected.needsState {
		c.statefulCount++
	}
	if p.getFrameCount() > 1 {
		c.fragmentedCount++
	}
	if slices.Contains(floatingAddresses, p.server.Addr()) {
		c.inboundCount++
	}
	if slices.Contains(gatewayAddresses, p.server.Addr()) || p.isIPv6 && p.client.Addr() == remoteAddress {
		c.gatewayReplyCount++
	}
	if expected.deliveries[0].index == uplinkIndex {
		c.outboundCount++
	}
	if p.isUnfragmentable && len(expected.deliveries[0].frame) != 14+p.getIPLength() {
		c.lengthErrorCount++
	}
	if len(c.worlds) > 1 {
		c.duringChangeCount++
	}
	return fmt.Sprint("must reach ", expected.deliveries[0].vif)
}

func (c *checker) describeInterface(v vif) string {
	w := c.worlds[len(c.worlds)-1]
	return fmt.Sprintf("%s (iface-id %q: %v)", v, w.bindings[v], w.ports[w.bindings[v]])
}

// describeHistory lists the packet id and the other packets of its connection, in all tenants, without repetitions.
func (c *checker) describeHistory(id uint16) string {
	failed, exists := c.sent[id]
	if !exists {
		return "no such IP packet was sent"
	}
	var lines []string
	for earlierID := range max(id, c.lastID) + 1 {
		earlier := c.sent[earlierID]
		if earlier.tuple != failed.tuple && earlier.tuple != failed.reverse() {
			continue
		}
		w := earlier.worlds[0]
		line := fmt.Sprintf("  %s: %s from %s (%s, %s) %s", earlier.phase, earlier.kind, earlier.client, earlier.vif,
			w.bindings[earlier.vif]+" in "+w.ports[w.bindings[earlier.vif]].GetNetwork(), earlier.outcome)
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	return fmt.Sprintf("packet from %s: %s, which %s\n%s", failed.vif, failed.packet, failed.outcome, strings.Join(lines, "\n"))
}
