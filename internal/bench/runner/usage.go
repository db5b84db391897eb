package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/benchfleet"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/monitor"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// usage holds the cumulative counters of all processes at one time.
type usage struct {
	time             time.Time
	controllers      []monitor.Usage
	fleets           benchfleet.Progress
	driverCPUSeconds float64
	traffic          map[string]underlay.Traffic
}

func (r *run) measureUsage(ctx context.Context) (usage, error) {
	measured := usage{time: time.Now(), controllers: r.monitor.GetUsage()}
	self, err := procfs.Self()
	if err != nil {
		return measured, err
	}
	stat, err := self.Stat()
	if err != nil {
		return measured, err
	}
	measured.driverCPUSeconds = stat.CPUTime()
	measured.traffic, err = r.countTraffic(self)
	if err != nil {
		return measured, err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	measured.fleets, err = r.fleets.GetProgress(ctx)
	if err != nil || r.cluster == nil {
		return measured, err
	}
	// The fleets of another build may not report it.
	machine, err := benchfleet.ReadMachineCPU()
	measured.fleets.Machines = slices.Repeat([]*procfs.CPUStat{machine}, len(r.topology.Fleets))
	return measured, err
}

// countTraffic returns the traffic so far by class. Without an underlay, it
// knows only the total on loopback, which other programs share.
func (r *run) countTraffic(self procfs.Proc) (map[string]underlay.Traffic, error) {
	switch {
	case r.cluster == nil:
		return nil, nil
	case r.Local.Underlay != nil:
		return underlay.CountTraffic()
	}
	devices, err := self.NetDev()
	return map[string]underlay.Traffic{"loopback": {Packets: devices["lo"].TxPackets, Bytes: devices["lo"].TxBytes}}, err
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

func (r *run) recordUsage(before, after usage) {
	seconds := after.time.Sub(before.time).Seconds()
	toCores := func(cpuSeconds float64) float64 { return roundToHundredths(cpuSeconds / seconds) }
	result := &r.report
	var totalCPUSeconds float64
	for index, controller := range after.controllers {
		cpuSeconds := controller.CPUSeconds - before.controllers[index].CPUSeconds
		totalCPUSeconds += cpuSeconds
		if controller.HasSnapshotFallback {
			r.addWarning("snapshot fallback: " + r.topology.Controllers[index].Name + " sent whole partitions instead of patches; its log has the reason")
		}
		result.Controllers = append(result.Controllers, report.Controller{
			Name: r.topology.Controllers[index].Name, CPUCores: toCores(cpuSeconds), RSSBytesMax: controller.MaxRSSBytes,
		})
		result.ControllerCPUCoresMax = max(result.ControllerCPUCoresMax, toCores(cpuSeconds))
		result.ControllerRSSBytesMax = max(result.ControllerRSSBytesMax, controller.MaxRSSBytes)
	}
	result.ControllerCPUCoresMean = toCores(totalCPUSeconds / float64(len(after.controllers)))
	result.DriverCPUCores = toCores(after.driverCPUSeconds - before.driverCPUSeconds)
	result.FleetCPUCores = toCores(after.fleets.CPUSeconds - before.fleets.CPUSeconds)
	result.FleetRSSBytes = after.fleets.MaxRSSBytes
	result.FleetBytesPerFlow = roundToHundredths(float64(after.fleets.MaxRSSBytes) / float64(max(1, after.fleets.FlowCount)))
	result.SwitchWrites = after.fleets.WriteCount - before.fleets.WriteCount
	for index, fleet := range r.topology.Fleets {
		cores := report.NewMachineCores(before.fleets.Machines[index], after.fleets.Machines[index], seconds)
		result.LatencyMsByFleet = append(result.LatencyMsByFleet, report.FleetLatency{Name: fleet.Name, MachineCores: cores})
	}
	r.recordTraffic(before, after)
	r.recordSnapshotBytes(before, after)
}

// recordSnapshotBytes counts as wasted what the agents discarded, and what was sent and never arrived.
func (r *run) recordSnapshotBytes(before, after usage) {
	for index, controller := range after.controllers {
		r.report.SentSnapshotBytes += uint64(controller.SnapshotBytes - before.controllers[index].SnapshotBytes)
	}
	if earlier, later := before.fleets.Snapshots, after.fleets.Snapshots; earlier != nil && later != nil {
		receivedBytes := later.ReceivedBytes - earlier.ReceivedBytes
		// A killed controller's last bytes were never scraped.
		r.report.SentSnapshotBytes = max(r.report.SentSnapshotBytes, receivedBytes)
		r.report.WastedSnapshotBytes = new(r.report.SentSnapshotBytes - receivedBytes + later.DiscardedBytes - earlier.DiscardedBytes)
	}
}

func (r *run) recordTraffic(before, after usage) {
	seconds := after.time.Sub(before.time).Seconds()
	result := &r.report
	result.PacketsPerSecondByCause, result.WireBytesPerSecondByCause, result.BytesPerSecondByCause = map[string]int{}, map[string]int{}, map[string]int{}
	for class, traffic := range after.traffic {
		result.PacketsPerSecondByCause[class] = int(float64(traffic.Packets-before.traffic[class].Packets) / seconds)
		result.WireBytesPerSecondByCause[class] = int(float64(traffic.Bytes-before.traffic[class].Bytes) / seconds)
		result.PacketsPerSecond += result.PacketsPerSecondByCause[class]
	}
	var totalMbit float64
	for index, controller := range after.controllers {
		for cause, byteCount := range controller.SentBytes {
			result.BytesPerSecondByCause[cause] += int((byteCount - before.controllers[index].SentBytes[cause]) / seconds)
		}
		// On loopback, a controller shares its network namespace with everything else.
		if r.cluster == nil || r.hosts != nil {
			mbit := (controller.NetworkBytes - before.controllers[index].NetworkBytes) * 8 / 1e6 / seconds
			result.Controllers[index].Mbit = roundToHundredths(mbit)
			result.ControllerMbitMax = max(result.ControllerMbitMax, roundToHundredths(mbit))
			totalMbit += mbit
		}
	}
	result.ControllerMbitMean = roundToHundredths(totalMbit / float64(len(after.controllers)))
}

// captureProfiles writes a CPU profile of every process. A controller that is killed meanwhile yields none.
func (r *run) captureProfiles(ctx context.Context) {
	if wait.Sleep(ctx, r.ProfileDelay) != nil {
		return
	}
	seconds := max(1, int(r.ProfileDuration.Seconds()))
	var group errgroup.Group
	capture := func(name string, write func(io.Writer) error) {
		group.Go(func() error {
			path := filepath.Join(r.ProfileDirectory, name+".pprof")
			if err := writeFile(path, write); err != nil {
				os.Remove(path)
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	download := func(name, baseURL string) {
		capture(name, func(file io.Writer) error {
			return r.downloadURL(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", baseURL, seconds), file)
		})
	}
	for _, controller := range r.topology.Controllers {
		download(controller.Name, "http://"+controller.MetricsAddress)
	}
	for _, fleet := range r.topology.Fleets {
		download(fleet.Name, "https://"+fleet.Address)
	}
	capture("driver", func(file io.Writer) error {
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return wait.Sleep(ctx, time.Duration(seconds)*time.Second)
	})
	if err := group.Wait(); err != nil {
		r.Logger.Warn("a CPU profile is missing", "error", err)
	}
}

func writeFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func (r *run) downloadURL(ctx context.Context, url string, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, r.ProfileDuration+time.Minute)
	defer cancel()
	return cluster.DownloadURL(ctx, r.httpClient, url, output)
}
