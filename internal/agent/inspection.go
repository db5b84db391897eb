package agent

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
)

// SwitchReport is one element of GET /switches.
type SwitchReport struct {
	Hypervisor      string   `json:"hypervisor"`
	Master          string   `json:"master"`
	Epoch           uint64   `json:"epoch"`
	Version         uint64   `json:"version"`
	FlowCount       uint64   `json:"flow_count"`
	Adds            uint64   `json:"adds"`
	Modifies        uint64   `json:"modifies"`
	Deletes         uint64   `json:"deletes"`
	IdenticalWrites uint64   `json:"identical_writes"`
	RejectedBatches uint64   `json:"rejected_batches"`
	PendingEntries  uint64   `json:"pending_entries,omitempty"`
	HoldReason      string   `json:"hold_reason,omitempty"`
	SwitchError     string   `json:"switch_error,omitempty"`
	Problems        []string `json:"problems,omitempty"`
}

// NewInspectionHandler serves /switches, /switches/{hypervisor}/flows, /metrics and /healthz for the agents that getAgents returns.
func NewInspectionHandler(getAgents func() []*Agent, getDroppedLogCount func() uint64) http.Handler {
	mux := http.NewServeMux()
	addMonitoringHandlers(mux, getAgents, getDroppedLogCount)
	mux.HandleFunc("GET /switches", func(writer http.ResponseWriter, _ *http.Request) {
		reports := []SwitchReport{}
		for _, agent := range getAgents() {
			status := agent.GetStatus()
			state := status.Switch
			reports = append(reports, SwitchReport{
				Hypervisor: status.Hypervisor, Master: status.Master, Epoch: state.Fence.Epoch, Version: state.Fence.Version,
				FlowCount: state.FlowCount, Adds: state.Writes.Adds, Modifies: state.Writes.Modifies, Deletes: state.Writes.Deletes,
				IdenticalWrites: state.IdenticalWrites, RejectedBatches: state.RejectedBatches, PendingEntries: status.PendingEntryCount,
				HoldReason: status.HoldReason, SwitchError: status.SwitchError, Problems: listProblemMessages(agent.table.getHealth()),
			})
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(reports) // It fails only if the client has left.
	})
	mux.HandleFunc("GET /switches/{hypervisor}/flows", func(writer http.ResponseWriter, request *http.Request) {
		hypervisor, agents := request.PathValue("hypervisor"), getAgents()
		index := slices.IndexFunc(agents, func(agent *Agent) bool { return agent.config.Hypervisor == hypervisor })
		if index < 0 {
			http.Error(writer, fmt.Sprintf("hypervisor %q has no switch here", hypervisor), http.StatusNotFound)
			return
		}
		flows, err := agents[index].queries.readTable(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		buffered := bufio.NewWriter(writer)
		for _, line := range flows {
			fmt.Fprintln(buffered, line)
		}
		buffered.Flush()
	})
	return mux
}
