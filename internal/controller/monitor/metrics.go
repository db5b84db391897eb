// Package monitor is a controller's plain HTTP endpoint: Prometheus metrics,
// health checks, profiles and the status page. All of it is read-only.
package monitor

import (
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/nalora-cloud/holdfast/internal/buildinfo"
)

const namespace = "holdfast"

// latencyBounds are the bucket bounds of Apply latency, in seconds. Controllers
// exchange counts per bucket, so a change needs a new field in peerapi.Report.
var latencyBounds = []float64{
	0.0005, 0.001, 0.0015, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.4, 0.6, 1, 2.5, 5,
}

// Metrics is one controller's private registry.
type Metrics struct {
	registry     *prometheus.Registry
	calls        *prometheus.CounterVec
	appliedCalls prometheus.Counter
	applyLatency prometheus.Histogram
	syncLatency  prometheus.Histogram
}

// NewMetrics returns a registry that calls collect at each scrape.
func NewMetrics(collect func(Scrape)) *Metrics {
	m := &Metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), scrapeCollector(collect))
	factory := promauto.With(m.registry)
	m.calls = factory.NewCounterVec(prometheus.CounterOpts{
		Namespace: namespace, Name: "api_calls_total",
		Help: "API calls by method and outcome: ok, the reason of a refusal, or an error code.",
	}, []string{"method", "outcome"})
	m.appliedCalls = m.calls.WithLabelValues("Apply", "ok")
	m.applyLatency = factory.NewHistogram(prometheus.HistogramOpts{
		Namespace: namespace, Name: "apply_duration_seconds", Buckets: latencyBounds,
		Help: "Time from receiving a transaction until it is committed and applied on this controller.",
	})
	m.syncLatency = factory.NewHistogram(prometheus.HistogramOpts{
		Namespace: namespace, Name: "log_sync_duration_seconds", Buckets: latencyBounds,
		Help: "Time to write and sync one batch of the log.",
	})
	factory.NewGauge(prometheus.GaugeOpts{
		Namespace: namespace, Name: "build_info", Help: "The release of the binary.",
		ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	return m
}

// CountCall counts one finished call of procedure.
func (m *Metrics) CountCall(procedure, outcome string) {
	method := path.Base(procedure)
	if method == "Apply" && outcome == "ok" {
		m.appliedCalls.Inc() // The hot path avoids the label lookup.
		return
	}
	m.calls.WithLabelValues(method, outcome).Inc()
}

// ObserveApply records the latency of an applied transaction.
func (m *Metrics) ObserveApply(latency time.Duration) { m.applyLatency.Observe(latency.Seconds()) }

// ObserveSync records the duration of a sync of the log.
func (m *Metrics) ObserveSync(duration time.Duration) { m.syncLatency.Observe(duration.Seconds()) }

// GetApplyLatencyCounts returns the value of peerapi.Report.ApplyLatencyCounts.
func (m *Metrics) GetApplyLatencyCounts() []uint64 {
	var metric dto.Metric
	_ = m.applyLatency.Write(&metric) // A histogram's Write never fails.
	counts := make([]uint64, 0, len(latencyBounds)+1)
	for _, bucket := range metric.Histogram.Bucket {
		counts = append(counts, bucket.GetCumulativeCount())
	}
	return append(counts, metric.Histogram.GetSampleCount())
}

// Scrape receives the values that are read at scrape time.
type Scrape struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

// WithLabels returns a Scrape whose values have labels.
func (s Scrape) WithLabels(labels map[string]string) Scrape { return Scrape{s.output, labels} }

// AddGauge reports the gauge holdfast_NAME.
func (s Scrape) AddGauge(name, help string, value float64) {
	s.addMetric(name, help, prometheus.GaugeValue, value)
}

// AddFlag reports the gauge holdfast_NAME as 0 or 1.
func (s Scrape) AddFlag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.AddGauge(name, help, value)
}

// AddCounter reports the counter holdfast_NAME_total.
func (s Scrape) AddCounter(name, help string, value uint64) {
	s.addMetric(name+"_total", help, prometheus.CounterValue, float64(value))
}

func (s Scrape) addMetric(name, help string, kind prometheus.ValueType, value float64) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+name, help, nil, s.labels), kind, value)
}

// scrapeCollector describes nothing, which makes it an unchecked collector.
type scrapeCollector func(Scrape)

func (scrapeCollector) Describe(chan<- *prometheus.Desc) {}

func (collect scrapeCollector) Collect(output chan<- prometheus.Metric) {
	collect(Scrape{output: output})
}
