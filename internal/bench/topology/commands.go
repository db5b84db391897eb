package topology

import (
	"fmt"
	"path/filepath"
	"strings"
)

// BuildInitArguments returns the arguments of the holdfast command that
// creates the data directory of the controller at index.
func (t *Topology) BuildInitArguments(index int, dataDirectory, runtimeDirectory string) []string {
	arguments := []string{"controller", "init", "--data-directory", dataDirectory, "--runtime-directory", runtimeDirectory,
		"--name", t.Controllers[index].Name, "--cluster-id", t.ClusterID}
	for _, controller := range t.Controllers {
		member := fmt.Sprintf("name=%s,peer=%s,api=%s,agent=%s",
			controller.Name, controller.PeerAddress, controller.APIAddress, controller.AgentAddress)
		if !controller.Voter {
			member += ",voter=false"
		}
		arguments = append(arguments, "--member", member)
	}
	return arguments
}

// BuildControllerArguments returns the arguments of the holdfast command that
// runs the controller at index.
func (t *Topology) BuildControllerArguments(index int, dataDirectory, runtimeDirectory string) []string {
	controller := t.Controllers[index]
	files := t.GetServerFiles(controller.Name)
	var peers []string
	for _, peer := range t.Controllers {
		if peer.Voter {
			peers = append(peers, peer.PeerAddress)
		}
	}
	arguments := []string{"controller",
		"--name", controller.Name,
		"--data-directory", dataDirectory,
		"--runtime-directory", runtimeDirectory,
		"--audit-log", filepath.Clean(dataDirectory) + ".audit.jsonl",
		"--api-address", GetListenAddress(controller.APIAddress),
		"--peer-address", GetListenAddress(controller.PeerAddress),
		"--agent-address", GetListenAddress(controller.AgentAddress),
		"--metrics-address", GetListenAddress(controller.MetricsAddress),
		"--ca-file", files.CAFile,
		"--certificate-file", files.CertificateFile,
		"--key-file", files.KeyFile,
		"--peers", strings.Join(peers, ","),
	}
	if controller.Zone != "" {
		arguments = append(arguments, "--zone", controller.Zone)
	}
	return arguments
}

// FormatAgentSeeds returns the value of the --controllers flag of an agent or a fleet.
func (t *Topology) FormatAgentSeeds() string {
	seeds := make([]string, len(t.Controllers))
	for index, controller := range t.Controllers {
		seeds[index] = controller.Name + "=" + controller.AgentAddress
	}
	return strings.Join(seeds, ",")
}

// GetAPIURL returns the base URL of the controller's API.
func (c Controller) GetAPIURL() string { return "https://" + c.APIAddress }
