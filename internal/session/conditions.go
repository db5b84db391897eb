package session

import "github.com/nalora-cloud/holdfast/internal/protocol"

// Condition is what an agent's last Probe says about its ability to forward.
type Condition struct {
	Hypervisor  string
	HoldReason  string
	SwitchError string
	Health      *protocol.Health
}

// ListConditions returns those of hypervisors that have a session here and something to report.
func (h *Hub) ListConditions(hypervisors []string) (conditions []Condition) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, hypervisor := range hypervisors {
		if c := h.sessions[hypervisor]; c != nil && (c.probe.HoldReason != "" || c.probe.SwitchError != "" || c.probe.Health != nil) {
			conditions = append(conditions, Condition{hypervisor, c.probe.HoldReason, c.probe.SwitchError, c.probe.Health})
		}
	}
	return conditions
}
