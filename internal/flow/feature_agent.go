package flow

// Request says why the switch passes a packet to the agent.
type Request uint8

// The requests.
const (
	RequestDHCP Request = iota + 1
	RequestTimeExceeded
)

func (r Request) String() string {
	return [...]string{
		"", "answers the DHCP request", "reports the expired TTL to the sender",
	}[r]
}

// newRequest returns the actions that pass a local port's packet to the agent.
func newRequest(request Request) []Action {
	return []Action{SetField{RegisterRequest, uint64(request)}, Resubmit{TableAgent}}
}

// agentFeature meters each port in the datapath, so that a flood delays no other port's requests.
var agentFeature = feature{
	staticRules: []Rule{{Table: TableAgent}},
	templates: map[shape]template{
		shapePortAgent: func(slot, _, _ uint64) Rule {
			return Rule{TableAgent, priorityNormal, []Match{matchExact(RegisterSlot, slot)}, []Action{Meter{uint32(slot)}, Output{PortAgent}}}
		},
	},
}
