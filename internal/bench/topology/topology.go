// Package topology describes a testbed cluster in a directory that can be
// copied to each of its machines: addresses, certificates and the command
// lines that follow from them.
package topology

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
)

const (
	fileName      = "topology.json"
	formatVersion = 1
	// FirstZone is the zone of the first voter, and has the most voters.
	FirstZone  = zonePrefix + "0"
	zonePrefix = "zone-"
)

// Topology is the content of topology.json.
type Topology struct {
	FormatVersion int          `json:"format_version"`
	ClusterID     string       `json:"cluster_id"`
	Controllers   []Controller `json:"controllers"`
	Fleets        []Fleet      `json:"fleets,omitempty"`
	// HasFloor makes each voter and each fleet run its role of the floor's probe.
	HasFloor bool `json:"has_floor,omitempty"`
	// Directory is the absolute path of the directory that holds the file.
	Directory string `json:"-"`
}

// Controller holds one controller's advertised addresses.
type Controller struct {
	Name           string `json:"name"`
	Voter          bool   `json:"voter"`
	Zone           string `json:"zone,omitempty"`
	PeerAddress    string `json:"peer_address"`
	APIAddress     string `json:"api_address"`
	AgentAddress   string `json:"agent_address"`
	MetricsAddress string `json:"metrics_address"`
}

// Fleet holds the control address of one of the benchmark's fleet processes.
type Fleet struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// New returns an empty topology with a new cluster ID.
func New(directory string) (*Topology, error) {
	directory, err := filepath.Abs(directory)
	return &Topology{FormatVersion: formatVersion, ClusterID: strings.ToLower(rand.Text()[:16]), Directory: directory}, err
}

// AddController appends a controller named after its index.
func (t *Topology) AddController(voter bool, allocateAddress func() (string, error)) error {
	controller := Controller{Name: fmt.Sprintf("controller-%d", len(t.Controllers)), Voter: voter}
	for _, address := range []*string{&controller.APIAddress, &controller.PeerAddress, &controller.AgentAddress, &controller.MetricsAddress} {
		var err error
		*address, err = allocateAddress()
		if err != nil {
			return err
		}
	}
	t.Controllers = append(t.Controllers, controller)
	return nil
}

// AssignZones gives the voters zoneCount zones in turn, and then the non-voters. It does nothing if zoneCount is 0.
func (t *Topology) AssignZones(zoneCount int) {
	if zoneCount == 0 {
		return
	}
	countsByVoter := map[bool]int{}
	for index, controller := range t.Controllers {
		t.Controllers[index].Zone = zonePrefix + strconv.Itoa(countsByVoter[controller.Voter]%zoneCount)
		countsByVoter[controller.Voter]++
	}
}

// CountZones returns the number of distinct zones of the controllers.
func (t *Topology) CountZones() int {
	zones := map[string]bool{"": true}
	for _, controller := range t.Controllers {
		zones[controller.Zone] = true
	}
	return len(zones) - 1
}

// AddFleet appends a fleet named after its index.
func (t *Topology) AddFleet(address string) {
	t.Fleets = append(t.Fleets, Fleet{Name: fmt.Sprintf("fleet-%d", len(t.Fleets)), Address: address})
}

// Create generates a certificate authority and all certificates, and then
// writes topology.json.
func (t *Topology) Create() error {
	if err := t.createCertificates(); err != nil {
		return err
	}
	return WriteJSONFile(filepath.Join(t.Directory, fileName), t)
}

// Load reads the topology in directory. The error wraps fs.ErrNotExist if there is none.
func Load(directory string) (*Topology, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, fileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := &Topology{Directory: directory}
	if err := json.Unmarshal(data, t); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if t.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, t.FormatVersion, formatVersion)
	}
	if len(t.Controllers) == 0 {
		return nil, fmt.Errorf("%s lists no controllers", path)
	}
	return t, nil
}

// WriteJSONFile replaces path atomically, so that a reader that polls for it never sees a part.
func WriteJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}

// GetAPIAddresses returns every controller's API address.
func (t *Topology) GetAPIAddresses() []string {
	addresses := make([]string, len(t.Controllers))
	for index, controller := range t.Controllers {
		addresses[index] = controller.APIAddress
	}
	return addresses
}

// GetVoterCount returns the number of voting controllers.
func (t *Topology) GetVoterCount() int {
	voterCount := 0
	for _, controller := range t.Controllers {
		if controller.Voter {
			voterCount++
		}
	}
	return voterCount
}

// GetListenAddress returns the address to listen on for an advertised
// address: itself on loopback, and otherwise its port on all interfaces.
func GetListenAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// Hosts lists the machines of each role. A machine may appear several times.
type Hosts struct {
	Voters, NonVoters, Fleets []string
	// FirstPort is the first of the consecutive ports that are used on each machine.
	FirstPort int
	// ZoneCount is that of AssignZones.
	ZoneCount int
}

// CreateForHosts creates the topology of a cluster on separate machines.
func CreateForHosts(directory string, hosts Hosts) (*Topology, error) {
	if _, err := Load(directory); err == nil {
		return nil, fmt.Errorf("%s holds a topology already", directory)
	}
	if hosts.ZoneCount < 0 {
		return nil, fmt.Errorf("the zone count must not be negative, but is %d", hosts.ZoneCount)
	}
	t, err := New(directory)
	if err != nil {
		return nil, err
	}
	t.HasFloor = true
	usedPortCounts := make(map[string]int)
	allocateAddress := func(host string) (string, error) {
		port := hosts.FirstPort + usedPortCounts[host]
		usedPortCounts[host]++
		if host == "" || port < 1 || port > math.MaxUint16 {
			return "", fmt.Errorf("host %q and port %d are not an address", host, port)
		}
		return net.JoinHostPort(host, strconv.Itoa(port)), nil
	}
	for index, host := range slices.Concat(hosts.Voters, hosts.NonVoters) {
		if err := t.AddController(index < len(hosts.Voters), func() (string, error) { return allocateAddress(host) }); err != nil {
			return nil, err
		}
	}
	t.AssignZones(hosts.ZoneCount)
	for _, host := range hosts.Fleets {
		address, err := allocateAddress(host)
		if err != nil {
			return nil, err
		}
		t.AddFleet(address)
	}
	return t, t.Create()
}
