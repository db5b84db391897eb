package agent

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

// certificateCheckInterval is the time after which a renewed certificate file is no longer reported as expiring.
const certificateCheckInterval = 10 * time.Second

// certificateReporter spares each Probe the examination of the certificate's files.
type certificateReporter struct{ lastCheck, expiry atomic.Int64 }

// getReportedExpiry returns the value of Probe.certificate_expiry. It does not wait for the disk.
func (r *certificateReporter) getReportedExpiry(credentials *pki.Credentials) int64 {
	last, now := r.lastCheck.Load(), time.Now()
	if now.Sub(time.Unix(last, 0)) >= certificateCheckInterval && r.lastCheck.CompareAndSwap(last, now.Unix()) {
		go func() {
			var reported int64
			if expiry := credentials.GetExpiry(); expiry.IsNear() {
				reported = expiry.GetAnnouncedEnd().Unix()
			}
			r.expiry.Store(reported)
		}()
	}
	return r.expiry.Load()
}

// checkHealth fails for what keeps changes from the switch and needs an operator on this host.
// It ignores the lack of a master, which a restart of the agent would not repair.
func (a *Agent) checkHealth() error {
	switch status, notAfter := a.GetStatus(), a.config.Credentials.GetExpiry().NotAfter; {
	case time.Now().After(notAfter):
		return &pki.ExpiredError{Identity: a.config.Credentials.GetIdentity(), NotAfter: notAfter}
	case status.SwitchError != "":
		return fmt.Errorf("cannot write to the switch of %s: %s", status.Hypervisor, status.SwitchError)
	}
	return nil
}

func addMonitoringHandlers(mux *http.ServeMux, getAgents func() []*Agent, getDroppedLogCount func() uint64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "holdfast_log_records_dropped_total", Help: "Log records dropped because their sink was slow or failed."},
		func() float64 { return float64(getDroppedLogCount()) }))
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), agentCollector(getAgents))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		var err error
		for _, agent := range getAgents() {
			err = errors.Join(err, agent.checkHealth())
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
}

// agentCollector describes nothing, which makes it an unchecked collector.
type agentCollector func() []*Agent

func (agentCollector) Describe(chan<- *prometheus.Desc) {}

func (getAgents agentCollector) Collect(output chan<- prometheus.Metric) {
	flagValues := map[bool]uint64{true: 1}
	for _, a := range getAgents() {
		status := a.GetStatus()
		add := func(kind prometheus.ValueType, name, help string, value uint64) {
			description := prometheus.NewDesc("holdfast_agent_"+name, help, nil, prometheus.Labels{"hypervisor": status.Hypervisor})
			output <- prometheus.MustNewConstMetric(description, kind, float64(value))
		}
		const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
		add(gauge, "has_master", "Whether the agent has a session with a verified snapshot.", flagValues[status.Master != ""])
		add(gauge, "held", "Whether the agent holds its table until it is adopted.", flagValues[status.HoldReason != ""])
		add(gauge, "switch_error", "Whether the last write to the switch has failed.", flagValues[status.SwitchError != ""])
		add(gauge, "version", "The intent version of the switch's table.", status.Switch.Fence.Version)
		add(gauge, "pending_entries", "Changes of a large view that wait for a slice.", status.PendingEntryCount)
		add(gauge, "flows", "Flows in the switch's table.", status.Switch.FlowCount)
		add(gauge, "certificate_expiry_timestamp_seconds", "When the agent's certificate or its CA expires.", uint64(a.config.Credentials.GetExpiry().NotAfter.Unix()))
		add(counter, "switch_writes_total", "Flow adds, modifies and deletes.", countWrites(status.Switch))
		add(counter, "moves_total", "Changes of the master.", status.Moves)
		add(counter, "drift_repairs_total", "Times that the table had been changed by another writer or lost, and was repaired.", a.table.driftCount.Load())
		if health := a.table.getHealth(); health != nil {
			add(gauge, "problems", "Defects of the switch or its host that the agent cannot repair.", uint64(len(health.Problems)))
			add(gauge, "down_ports", "Local ports without a usable interface.", uint64(len(health.UnusableSlots)))
		}
	}
}
