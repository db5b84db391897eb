package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The UDP ports of three streams. The rule of the first comes and goes, and so does the receiver of the second.
const (
	ruleProbe = 9000 + iota
	portProbe
	referenceProbe
	// From firstSingleProbe on, each UDP port gets one packet.
	firstSingleProbe
)

const (
	probeRate = 1000
	// A stream has stopped if the reference stream has delivered silenceLength packets since its last one.
	silenceLength = 150
	// A stream has started once runLength packets in a row have arrived. The agent may pass on some earlier ones.
	runLength     = 20
	effectTimeout = time.Minute
	// A single packet is sent singlePacketDelay after the acknowledgement of its rule, and is lost after singlePacketTimeout.
	singlePacketDelay, singlePacketTimeout = 20 * time.Millisecond, time.Second
)

func (h *hypervisor) startProbes(ctx context.Context) {
	frames := []frame{h.newFrame(h.sender, h.receiver, 5000, ruleProbe), h.newFrame(h.sender, h.latecomer, 5000, portProbe), h.newFrame(h.sender, h.receiver, 5000, referenceProbe)}
	h.startTask(ctx, &h.probes, func(ctx context.Context) error {
		return h.packets.sendFrames(ctx, frames, len(frames)*probeRate, math.MaxInt, new(atomic.Uint64))
	})
}

// waitForEffect returns when the stream to udpPort has started, if isAdmitted, or else stopped. It was the opposite at start.
func (h *hypervisor) waitForEffect(ctx context.Context, udpPort int, isAdmitted bool, start time.Time) (time.Time, error) {
	for time.Since(start) < effectTimeout {
		arrivals, last := h.packets.listArrivals(udpPort, start), start
		for index := 0; isAdmitted && index+runLength < len(arrivals); index++ {
			if len(h.packets.listArrivals(referenceProbe, arrivals[index]))-len(h.packets.listArrivals(referenceProbe, arrivals[index+runLength])) <= runLength+1 {
				return arrivals[index], nil
			}
		}
		if len(arrivals) > 0 {
			last = arrivals[len(arrivals)-1]
		}
		if !isAdmitted && len(h.packets.listArrivals(referenceProbe, last)) > silenceLength {
			return last, nil
		}
		if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
			return start, err
		}
	}
	return start, fmt.Errorf("the stream to UDP port %d has not followed its change within %s", udpPort, effectTimeout)
}

// probeChange is an operation that starts or stops the stream to udpPort.
type probeChange struct {
	name       string
	operation  *holdfastv1.Operation
	udpPort    int
	isAdmitted bool
}

func (h *hypervisor) listProbeChanges() []probeChange {
	return []probeChange{
		{"rule_deleted_ms", intenttest.Delete(intent.KindSecurityRule, getRuleID(h.sender.tenant, ruleProbe)), ruleProbe, false},
		{"rule_added_ms", newRulePut(h.sender.tenant, ruleProbe), ruleProbe, true},
		{"port_deleted_ms", intenttest.Delete(intent.KindPort, h.latecomer.getID()), portProbe, false},
		{"port_added_ms", h.latecomer.newPut(), portProbe, true},
	}
}

// timeChange returns the milliseconds from the acknowledgement of change until packets follow it.
func (h *hypervisor) timeChange(ctx context.Context, change probeChange) (float64, error) {
	start := time.Now()
	if _, err := h.Commit(ctx, change.operation); err != nil {
		return 0, err
	}
	acknowledged := time.Now()
	effect, err := h.waitForEffect(ctx, change.udpPort, change.isAdmitted, start)
	return roundFigure(1000 * effect.Sub(acknowledged).Seconds()), err
}

// timeSinglePacket returns the milliseconds that the only packet for a new rule takes.
func (h *hypervisor) timeSinglePacket(ctx context.Context) (milliseconds float64, isDelivered bool, err error) {
	udpPort := firstSingleProbe + h.probeCount
	h.probeCount++
	if _, err := h.Commit(ctx, newRulePut(h.sender.tenant, udpPort)); err != nil {
		return 0, false, err
	}
	time.Sleep(singlePacketDelay)
	start := time.Now()
	err = h.packets.sendFrame(h.newFrame(h.sender, h.receiver, 5000, udpPort))
	for ; err == nil && time.Since(start) < singlePacketTimeout; err = wait.Sleep(ctx, 10*time.Millisecond) {
		if arrivals := h.packets.listArrivals(udpPort, start); len(arrivals) > 0 {
			return roundFigure(1000 * arrivals[0].Sub(start).Seconds()), true, nil
		}
	}
	return 0, false, err
}

// measureLatency makes about two changes per second, and reports the median and the maximum of each kind.
func (h *hypervisor) measureLatency(ctx context.Context, _ int) error {
	pause := func() { time.Sleep(300*time.Millisecond + rand.N(200*time.Millisecond)) }
	samples, lostCount := map[string][]float64{}, 0
	before, err := h.readCounters()
	if err != nil {
		return err
	}
	for range *trialCount {
		for _, change := range h.listProbeChanges() {
			pause()
			milliseconds, err := h.timeChange(ctx, change)
			if err != nil {
				return err
			}
			samples[change.name] = append(samples[change.name], milliseconds)
		}
		pause()
		milliseconds, isDelivered, err := h.timeSinglePacket(ctx)
		if err != nil {
			return err
		} else if isDelivered {
			samples["single_packet_ms"] = append(samples["single_packet_ms"], milliseconds)
		} else {
			lostCount++
		}
	}
	after, err := h.readCounters()
	if err != nil {
		return err
	}
	result := h.newResult("latency")
	result["megaflow_modifications"] = after["megaflow_modifications_per_s"] - before["megaflow_modifications_per_s"]
	result["single_packets_lost"] = lostCount
	for name, values := range samples {
		slices.Sort(values)
		result[name] = []float64{values[len(values)/2], values[len(values)-1]}
	}
	return h.output.Encode(result)
}

// measureReadBack deletes and adds the probe's rule from the start of each disturbance until its read-back
// is over. It reports the first and the longest of those times. After a restart, the first includes the agent's start.
func (h *hypervisor) measureReadBack(ctx context.Context, _ int) error {
	const readBackDuration = 5 * time.Second
	result, changes, agent := h.newResult("read-back"), h.listProbeChanges()[:2], h.Agents[0]
	for name, disturb := range map[string]func() error{
		"after_restart_ms": func() error {
			agent.Kill()
			<-agent.Done()
			return agent.Start()
		},
		"after_foreign_flow_ms": func() error {
			_, err := h.runCommand("ovs-ofctl -O OpenFlow14 add-flow br-int table=200,actions=drop")
			time.Sleep(50 * time.Millisecond)
			return err
		},
	} {
		if err := disturb(); err != nil {
			return err
		}
		var samples []float64
		for start := time.Now(); time.Since(start) < readBackDuration; {
			for _, change := range changes {
				milliseconds, err := h.timeChange(ctx, change)
				if err != nil {
					return err
				}
				samples = append(samples, milliseconds)
			}
		}
		result[name] = []float64{samples[0], slices.Max(samples)}
	}
	return h.output.Encode(result)
}
