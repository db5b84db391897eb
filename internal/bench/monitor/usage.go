package monitor

import (
	"context"
	"maps"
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
	// NetworkBytes counts the IP bytes that the controller's network namespace sent.
	NetworkBytes float64
	// SnapshotBytes is holdfast_snapshot_sent_bytes_total.
	SnapshotBytes float64
	// SentBytes is holdfast_agent_sent_bytes_by_cause_total, by cause.
	SentBytes map[string]float64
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
		usage[index].SentBytes = maps.Clone(usage[index].SentBytes)
	}
	return usage
}

// addScrape adds the increase from the scrape previous to the scrape current.
func (u *Usage) addScrape(previous, current Usage) {
	u.CPUSeconds += getIncrease(previous.CPUSeconds, current.CPUSeconds)
	u.NetworkBytes += getIncrease(previous.NetworkBytes, current.NetworkBytes)
	u.SnapshotBytes += getIncrease(previous.SnapshotBytes, current.SnapshotBytes)
	for cause, byteCount := range current.SentBytes {
		u.SentBytes[cause] += getIncrease(previous.SentBytes[cause], byteCount)
	}
	u.MaxRSSBytes = max(u.MaxRSSBytes, current.MaxRSSBytes)
	u.HasSnapshotFallback = u.HasSnapshotFallback || current.HasSnapshotFallback
}

// getIncrease takes a counter that fell for that of a new process.
func getIncrease(previous, current float64) float64 {
	if current < previous {
		return current
	}
	return current - previous
}

func (m *Monitor) pollUsage(ctx context.Context, index int, metricsAddress string) {
	var previous Usage
	repeatCall(ctx, usageInterval, func(ctx context.Context) {
		current, err := scrapeUsage(ctx, metricsAddress)
		if err != nil {
			return // The controller is down; the status poll reports that.
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.controllers[index].usage.addScrape(previous, current)
		previous = current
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
	sumCounters := func(name string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetCounter().GetValue()
		}
		return sum
	}
	usage.CPUSeconds, usage.NetworkBytes = sumCounters("process_cpu_seconds_total"), sumCounters("process_network_transmit_bytes_total")
	usage.SnapshotBytes, usage.HasSnapshotFallback = sumCounters("holdfast_snapshot_sent_bytes_total"), sumCounters("holdfast_snapshot_fallbacks_total") > 0
	for _, metric := range families["process_resident_memory_bytes"].GetMetric() {
		usage.MaxRSSBytes = uint64(metric.GetGauge().GetValue())
	}
	usage.SentBytes = map[string]float64{}
	for _, metric := range families["holdfast_agent_sent_bytes_by_cause_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetName() == "cause" {
				usage.SentBytes[label.GetValue()] += metric.GetCounter().GetValue()
			}
		}
	}
	return usage, err
}
