package main

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// warmUpDuration passes between a change of the load and the next step.
	warmUpDuration = 3 * time.Second
	// megaflowIdleTimeout is the time after which the megaflows of first packets are gone.
	megaflowIdleTimeout = 11 * time.Second
)

func (h *hypervisor) fillCache(ctx context.Context, pairCount int) error {
	const firstPacketRate = 5000
	h.traffic.stop()
	h.pairs = h.listPairs(pairCount)
	// The limit starts at 10,000, and rises by only 1,000 in a round.
	if _, err := h.runCommand("ovs-appctl upcall/set-flow-limit 200000"); err != nil {
		return err
	}
	var requests, frames []frame
	for _, pair := range h.pairs {
		requests = append(requests, h.newFrame(pair[0], pair[1], 5000, 53))
		frames = append(frames, h.newFrame(pair[1], pair[0], 53, 5000), requests[len(requests)-1])
	}
	if len(frames) > 0 {
		h.startTask(ctx, &h.traffic, func(ctx context.Context) error {
			return errors.Join(h.packets.sendFrames(ctx, requests, firstPacketRate, len(requests), &h.packets.sentCount),
				h.packets.sendFrames(ctx, frames, firstPacketRate, len(frames), &h.packets.sentCount),
				h.packets.sendFrames(ctx, frames, *packetRate, math.MaxInt, &h.packets.sentCount))
		})
	}
	return wait.Sleep(ctx, megaflowIdleTimeout+time.Duration(3*len(requests))*time.Second/firstPacketRate)
}

// startChanges commits the results of getNext, at rate per second.
func (h *hypervisor) startChanges(ctx context.Context, t *task, rate int, getNext func() *holdfastv1.Operation) error {
	h.startTask(ctx, t, func(ctx context.Context) error {
		for due := time.Now(); rate > 0 && wait.Sleep(ctx, time.Until(due)) == nil; due = due.Add(time.Second / time.Duration(rate)) {
			if _, err := h.Commit(ctx, getNext()); err != nil {
				return err
			}
		}
		return nil
	})
	return wait.Sleep(ctx, warmUpDuration)
}

// startUpdates gives tenants remote ports and rules in proportion to their size. Each lasts for 2 to 4 s, and most ports
// migrate or join a group meanwhile. The mix is 48% port creation or deletion, 24% migration, 16% membership and 12% rules.
func (h *hypervisor) startUpdates(ctx context.Context, rate int) error {
	h.labels.updateRate = rate
	random := rand.New(rand.NewPCG(3, uint64(h.temporaryCount)))
	// Each element has the remaining operations of one resource.
	var resources [][]*holdfastv1.Operation
	return h.startChanges(ctx, &h.updates, rate, func() *holdfastv1.Operation {
		var operations []*holdfastv1.Operation
		if len(resources) > rate {
			operations, resources = resources[0], resources[1:]
		} else {
			operations = h.newTemporaryResource(random)
		}
		if len(operations) > 1 {
			resources = append(resources, operations[1:])
		}
		return operations[0]
	})
}

func (h *hypervisor) newTemporaryResource(random *rand.Rand) []*holdfastv1.Operation {
	h.temporaryCount++
	created := h.ports[random.IntN(len(h.ports)-h.shapes[len(h.shapes)-1].portCount)]
	created.host, created.hypervisor = firstTemporaryHost+h.temporaryCount%20000, 1+random.IntN(remoteHypervisorCount)
	if random.IntN(5) == 0 {
		return []*holdfastv1.Operation{newRulePut(created.tenant, created.host), intenttest.Delete(intent.KindSecurityRule, getRuleID(created.tenant, created.host))}
	}
	operations := []*holdfastv1.Operation{created.newPut()}
	created.hypervisor = 1 + created.hypervisor%remoteHypervisorCount
	operations = append(operations, created.newPut())
	if random.IntN(3) > 0 {
		operations = append(operations, created.newPut(getGroup(created.tenant)+"-admin"))
	}
	return append(operations, intenttest.Delete(intent.KindPort, created.getID()))
}

func (h *hypervisor) startMigrations(ctx context.Context, rate int) error {
	if len(h.pairs) == 0 {
		return errors.New("the step migrations needs an earlier step cache with at least 1 pair")
	}
	h.labels.migrationRate = rate
	peer := h.pairs[0][1]
	return h.startChanges(ctx, &h.movement, rate, func() *holdfastv1.Operation {
		peer.hypervisor = 1 + peer.hypervisor%remoteHypervisorCount
		return peer.newPut()
	})
}

// readCounters returns CPU seconds and event counts by name.
func (h *hypervisor) readCounters() (counters map[string]float64, err error) {
	counters = map[string]float64{}
	for name, counter := range map[string]string{"revalidations_per_s": "rev_flow_table", "megaflow_modifications_per_s": "dpif_flow_put"} {
		if counters[name], err = h.readNumber("ovs-appctl coverage/read-counter "+counter, `(\d+)`); err != nil {
			return nil, err
		}
	}
	if counters["upcalls_per_s"], err = h.readNumber("ovs-appctl dpif/show", `missed:(\d+)`); err != nil {
		return nil, err
	}
	pid := h.host.GetSwitchPID()
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	threads, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	mainThread, err := threads.Thread(pid, pid)
	if err != nil {
		return nil, err
	}
	agent, err := procfs.NewProc(h.Agents[0].GetPID())
	if err != nil {
		return nil, err
	}
	for name, measured := range map[string]procfs.Proc{"revalidator_cores": process, "main_thread_cores": mainThread, "agent_cores": agent} {
		status, err := measured.Stat()
		if err != nil {
			return nil, err
		}
		counters[name] = status.CPUTime()
	}
	// The process's total includes the revalidators that a flush of the cache has ended.
	counters["revalidator_cores"] -= counters["main_thread_cores"]
	return counters, nil
}

// countPackets returns the numbers of the pairs' packets that were sent, and that have reached their guest or the underlay.
func (h *hypervisor) countPackets() (sentCount, deliveredCount float64, err error) {
	process, err := procfs.NewProc(h.host.GetSwitchPID())
	if err != nil {
		return 0, 0, err
	}
	devices, err := process.NetDev()
	for name, device := range devices {
		if strings.HasPrefix(name, getPeerDevice("")) && name != getPeerDevice(h.receiver.getID()) && name != getPeerDevice(h.latecomer.getID()) {
			deliveredCount += float64(device.RxPackets)
		}
	}
	return float64(h.packets.sentCount.Load()), deliveredCount, err
}

func (h *hypervisor) countMegaflows() (float64, error) {
	return h.readNumber("ovs-appctl upcall/show", `current (\d+)`)
}

func (h *hypervisor) measureLoad(ctx context.Context, _ int) error {
	before, err := h.readCounters()
	if err != nil {
		return err
	}
	start := time.Now()
	initialSent, initialDelivered, err := h.countPackets()
	var megaflowCounts []float64
	for err == nil && time.Since(start) < *duration {
		var count float64
		count, err = h.countMegaflows()
		megaflowCounts, err = append(megaflowCounts, count), errors.Join(err, wait.Sleep(ctx, 500*time.Millisecond))
	}
	if err != nil {
		return err
	}
	sent, delivered, countError := h.countPackets()
	seconds := time.Since(start).Seconds()
	after, err := h.readCounters()
	if err := errors.Join(countError, err); err != nil {
		return err
	}
	result := h.newResult("load")
	for name, value := range after {
		result[name] = roundFigure((value - before[name]) / seconds)
	}
	result["megaflows_min_max"] = []float64{slices.Min(megaflowCounts), slices.Max(megaflowCounts)}
	result["packets_per_s"] = math.Round((sent - initialSent) / seconds)
	result["loss_percent"] = roundFigure(100 * max(0, sent-initialSent-delivered+initialDelivered) / max(1, sent-initialSent))
	return h.output.Encode(result)
}

func (h *hypervisor) newResult(step string) map[string]any {
	return map[string]any{"step": step, "updates": h.labels.updateRate, "migrations": h.labels.migrationRate}
}

func roundFigure(value float64) float64 { return math.Round(100*value) / 100 }
