package underlay

import (
	"encoding/json"
	"fmt"
	"strings"
)

const (
	apiPort = FirstPort + iota
	peerPort
	agentPort
)

// emptySegment matches a TCP segment that is too short to hold a TLS record besides its options.
const emptySegment = "ip length < 74 meta l4proto tcp"

// packetClasses are tried in order.
var packetClasses = []struct{ name, match string }{
	{"datagrams_to_agents", fmt.Sprintf("udp sport %d", agentPort)},
	{"datagrams_from_agents", fmt.Sprintf("udp dport %d", agentPort)},
	{"acknowledgements_to_agents", fmt.Sprintf("%s tcp sport %d", emptySegment, agentPort)},
	{"segments_to_agents", fmt.Sprintf("tcp sport %d", agentPort)},
	{"acknowledgements_from_agents", fmt.Sprintf("%s tcp dport %d", emptySegment, agentPort)},
	{"segments_from_agents", fmt.Sprintf("tcp dport %d", agentPort)},
	{"api", fmt.Sprintf("tcp sport %d", apiPort)},
	{"api", fmt.Sprintf("tcp dport %d", apiPort)},
	// Replication may pass through the proxies, whose ports are not fixed.
	{"replication_and_other", ""},
}

// formatCounterTable counts each packet once, before it can be dropped: as the router receives it, or as it sends its own.
func formatCounterTable() string {
	var counters, rules strings.Builder
	for _, class := range packetClasses {
		fmt.Fprintf(&counters, "counter %s {\n}\n", class.name)
		fmt.Fprintf(&rules, "%s counter name %s accept\n", class.match, class.name)
	}
	return fmt.Sprintf(`table ip counters {
%s
chain classify {
%s
}
chain arrival {
 type filter hook prerouting priority -10
 iifname != "lo" goto classify
}
chain departure {
 type filter hook output priority -10
 oifname != "lo" goto classify
}
}`, &counters, &rules)
}

// Traffic counts IP packets and their bytes.
type Traffic struct{ Packets, Bytes uint64 }

// CountTraffic returns the traffic since Build, by class.
func CountTraffic() (map[string]Traffic, error) {
	output, err := runProgram(nil, "", "nft", "--json", "list", "counters")
	if err != nil {
		return nil, err
	}
	var listing struct {
		Nftables []struct {
			Counter *struct {
				Name string
				Traffic
			}
		}
	}
	if err := json.Unmarshal(output, &listing); err != nil {
		return nil, fmt.Errorf("parse the output of nft: %w", err)
	}
	counts := map[string]Traffic{}
	for _, object := range listing.Nftables {
		if object.Counter != nil {
			counts[object.Counter.Name] = object.Counter.Traffic
		}
	}
	return counts, nil
}
