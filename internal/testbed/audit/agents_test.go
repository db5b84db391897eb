package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
)

const pollPeriod = 20 * time.Millisecond

// agentGroup is one process: a fleet of in-memory switches, or an agent on Open vSwitch.
type agentGroup struct {
	name, url    string
	first, count int
	command      []string
	host         *ovstest.Host
	pollRequests chan struct{}

	// mutex keeps a restart from falling within a poll.
	mutex     sync.Mutex
	process   *process.Process
	bootCount int
}

func (r *run) startAgents() {
	caFile, caKeyFile := r.cluster.Topology.GetAuthorityFiles()
	for _, span := range [][2]int{{0, 6}, {6, 4}, {10, 1}, {11, 1}} {
		address, err := r.cluster.ReserveAddress()
		require.NoError(r.t, err)
		group := &agentGroup{name: fmt.Sprintf("hv-%d", span[0]), url: "http://" + address, first: span[0], count: span[1], pollRequests: make(chan struct{}, 1)}
		group.command = []string{r.cluster.Binary, "fleet", "--ca-key-file", caKeyFile, "--first-index", strconv.Itoa(group.first), "--hypervisors", strconv.Itoa(group.count)}
		if r.savesAgentState {
			group.command = append(group.command, "--state-directory", filepath.Join(r.cluster.Topology.Directory, "agent-state"))
		}
		if group.count == 1 {
			group.host = ovstest.NewHost(r.t, nil)
			directory := filepath.Dir(caFile)
			r.runCommand(0, "pki", "issue", "agent/"+group.name, "--directory", directory)
			prefix := filepath.Join(directory, "agent-"+group.name)
			group.command = []string{r.cluster.Binary, "agent", "--certificate-file", prefix + ".crt", "--key-file", prefix + ".key",
				"--runtime-directory", filepath.Join(group.host.Directory, "agent"), "--ovs-run-directory", group.host.Directory, "--datapath-type", ovstest.DummyDatapath}
		}
		group.command = append(group.command, "--controllers", r.cluster.Topology.FormatAgentSeeds(), "--ca-file", caFile, "--listen", address)
		r.restartAgent(group)
		r.t.Cleanup(func() { group.process.Kill() })
		r.agentGroups = append(r.agentGroups, group)
	}
}

// restartAgent kills the process and starts it again. In-memory switches lose their tables, as in a reboot.
func (r *run) restartAgent(group *agentGroup) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	r.replaceProcess(group)
}

// replaceProcess requires group.mutex.
func (r *run) replaceProcess(group *agentGroup) {
	if group.process != nil {
		group.process.Kill()
	}
	started, err := process.Start(group.command, filepath.Join(r.cluster.Topology.Directory, group.name+".log"))
	require.NoError(r.t, err)
	group.process = started
	if group.host == nil {
		group.bootCount++
	}
}

func (g *agentGroup) fetchPath(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var body bytes.Buffer
	err := cluster.DownloadURL(ctx, http.DefaultClient, g.url+path, &body)
	return body.Bytes(), err
}

// pollSwitches records and returns a sample of each switch, or nil if the process does not answer.
func (r *run) pollSwitches(ctx context.Context, group *agentGroup) (states []switchState) {
	requested := r.getTime()
	body, err := group.fetchPath(ctx, "/switches")
	if err != nil || json.Unmarshal(body, &states) != nil || len(states) != group.count {
		return nil
	}
	r.updateRecord(func() {
		for offset, state := range states {
			samples := &r.record.samples[group.first+offset]
			*samples = append(*samples, sample{state, requested, group.bootCount})
		}
	})
	return states
}

// observeAgents polls the counters of group's switches, and at times a whole table, until ctx ends.
func (r *run) observeAgents(ctx context.Context, group *agentGroup) {
	for tick := 0; ctx.Err() == nil; tick++ {
		group.mutex.Lock()
		before := r.pollSwitches(ctx, group)
		if offset := tick / 5 % group.count; tick%5 == 0 && before != nil && before[offset].Version > 0 {
			table := tableSample{hypervisor: group.first + offset, requested: r.getTime(), firstVersion: before[offset].Version}
			flows, err := group.fetchPath(ctx, "/switches/"+before[offset].Hypervisor+"/flows")
			if after := r.pollSwitches(ctx, group); err == nil && after != nil {
				table.lastVersion, table.digest = after[offset].Version, computeTableDigest(table.hypervisor, string(flows))
				r.updateRecord(func() { r.record.tables = append(r.record.tables, table) })
			}
		}
		group.mutex.Unlock()
		select {
		case <-group.pollRequests:
		case <-time.After(pollPeriod):
		}
	}
}

// dhcpServerMAC is in a flow of every table, and belongs to no port.
const dhcpServerMAC = "02:48:46:00:00:43"

var (
	macPattern    = regexp.MustCompile(`[=:](02(?::[0-9a-f]{2}){5})`)
	tunnelPattern = regexp.MustCompile(`set_field:192\.0\.2\.(\d+)->tun_dst`)
)

// computeTableDigest sums the digests of the ports whose MAC occurs anywhere in flows.
// A port is where a flow tunnels its MAC to, or here if a flow admits it as a source.
func computeTableDigest(hypervisor int, flows string) (digest uint64) {
	locations := map[string]int{}
	for flow := range strings.Lines(flows) {
		if !strings.Contains(flow, "02:") {
			continue
		}
		match := macPattern.FindStringSubmatch(flow)
		if match == nil || match[1] == dhcpServerMAC {
			continue
		}
		mac := match[1]
		location, known := locations[mac]
		tunnel := tunnelPattern.FindStringSubmatch(flow)
		switch {
		case strings.Contains(flow, "dl_src="+mac):
			location = hypervisor
		case tunnel != nil && (!known || location != hypervisor):
			location, _ = strconv.Atoi(tunnel[1])
			location -= firstTunnel
		case !known:
			location = -1
		}
		locations[mac] = location
	}
	for mac, location := range locations {
		digest += binding{mac: mac, hypervisor: location}.computeDigest()
	}
	return digest
}

// checkConverged returns nil if every switch has a master and the last change that affects it.
func (r *run) checkConverged() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expected := buildModel(r.record.writes)
	for hypervisor, samples := range r.record.samples {
		states := expected.switches[hypervisor]
		version := states[len(states)-1].version
		if len(samples) == 0 || samples[len(samples)-1].Version < version || samples[len(samples)-1].Master == "" {
			return fmt.Errorf("hv-%d lacks a master or version %d: %+v", hypervisor, version, samples[max(0, len(samples)-1):])
		}
	}
	return nil
}
