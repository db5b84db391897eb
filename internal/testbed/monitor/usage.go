package monitor

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const usageInterval = 500 * time.Millisecond

// Usage is a controller's resource use, across its restarts.
type Usage struct {
	CPUSeconds  float64
	MaxRSSBytes uint64
	// HasSnapshotFallback says that holdfast_snapshot_fallbacks_total has been above 0.
	HasSnapshotFallback bool
}

// GetUsage returns each controller's resource use since Start.
func (m *Monitor) GetUsage() []Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := make([]Usage, len(m.controllers))
	for index := range usage {
		usage[index] = m.controllers[index].usage
	}
	return usage
}

func (m *Monitor) pollUsage(ctx context.Context, index int, metricsAddress string) {
	var lastCPUSeconds float64
	repeatCall(ctx, usageInterval, func(ctx context.Context) {
		current, err := scrapeUsage(ctx, metricsAddress)
		if err != nil {
			return // The controller is down; the status poll reports that.
		}
		if current.CPUSeconds < lastCPUSeconds {
			lastCPUSeconds = 0 // The process is new.
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		usage := &m.controllers[index].usage
		usage.CPUSeconds += current.CPUSeconds - lastCPUSeconds
		usage.MaxRSSBytes = max(usage.MaxRSSBytes, current.MaxRSSBytes)
		usage.HasSnapshotFallback = usage.HasSnapshotFallback || current.HasSnapshotFallback
		lastCPUSeconds = current.CPUSeconds
	})
}

func scrapeUsage(ctx context.Context, metricsAddress string) (usage Usage, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+metricsAddress+"/metrics", nil)
	if err != nil {
		return usage, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return usage, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, metric := range families["process_cpu_seconds_total"].GetMetric() {
		usage.CPUSeconds = metric.GetCounter().GetValue()
	}
	for _, metric := range families["holdfast_snapshot_fallbacks_total"].GetMetric() {
		usage.HasSnapshotFallback = metric.GetCounter().GetValue() > 0
	}
	for _, metric := range families["process_resident_memory_bytes"].GetMetric() {
		usage.MaxRSSBytes = uint64(metric.GetGauge().GetValue())
	}
	return usage, err
}
