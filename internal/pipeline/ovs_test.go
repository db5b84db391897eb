package pipeline_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

const (
	maxTestSlot = 4
	// underlayPort stands for the physical interface, which carries Geneve frames.
	underlayPort = 0
)

// ovsHypervisor is an Open vSwitch with the dummy datapath, which has real
// connection tracking and Geneve encapsulation.
type ovsHypervisor struct {
	*ovstest.Host
	// captureOffsets holds how much of each port's capture file has been read.
	captureOffsets [maxTestSlot + 1]int
	meters         []flow.Meter
}

func startOVSHypervisor(t *testing.T, index int) *ovsHypervisor {
	h := &ovsHypervisor{Host: ovstest.NewHost(t, nil)}
	tunnelIP, peerIP := getTunnelIP(index), getTunnelIP(1-index)
	// Without options:local_ip=flow the route selects the source: a dummy address has no local route, which tun_src needs.
	command := fmt.Sprintf(`ovs-vsctl add-br br-phy -- set bridge br-phy datapath_type=dummy other_config:hwaddr=%s
		-- add-br br-int -- set bridge br-int datapath_type=dummy fail_mode=secure
		-- add-port br-int tunnel -- set interface tunnel type=geneve ofport_request=%d options:remote_ip=flow options:key=flow`,
		getMAC(tunnelIP), flow.PortTunnel)
	for number := range h.captureOffsets {
		bridge := ovstest.Bridge
		if number == underlayPort {
			bridge = "br-phy"
		}
		command += fmt.Sprintf(" -- add-port %s p%d -- set interface p%[2]d type=dummy ofport_request=%d options:tx_pcap=%s",
			bridge, number, max(number, 1), h.getCaptureFile(number))
		h.captureOffsets[number] = 24 // The pcap file header.
	}
	h.MustRun(t, "%s", command)
	h.MustRun(t, "ovs-appctl netdev-dummy/ip4addr br-phy %s/24", tunnelIP)
	h.MustRun(t, "ovs-appctl ovs/route/add %s/24 br-phy", tunnelIP)
	h.MustRun(t, "ovs-appctl tnl/neigh/set br-phy %s %s", peerIP, getMAC(peerIP))
	return h
}

func (h *ovsHypervisor) getCaptureFile(number int) string {
	return filepath.Join(h.Directory, fmt.Sprintf("p%d.pcap", number))
}

func (h *ovsHypervisor) replaceFlows(t *testing.T, flows []flow.Flow) {
	for _, current := range flows {
		for _, action := range current.Expand().Actions {
			if meter, isMeter := action.(flow.Meter); isMeter && !slices.Contains(h.meters, meter) {
				h.MustRun(t, "ovs-ofctl -O OpenFlow14 add-meter br-int meter=%d,pktps,band=type=drop,rate=1000", meter.ID)
				h.meters = append(h.meters, meter)
			}
		}
	}
	file := filepath.Join(h.Directory, "flows.txt")
	require.NoError(t, os.WriteFile(file, []byte(strings.Join(flow.FormatTable(flows), "\n")), 0o600))
	h.MustRun(t, "ovs-ofctl -O OpenFlow14 --bundle replace-flows br-int %s", file)
	h.MustRun(t, "ovs-appctl upcall/enable-megaflows") // It empties the datapath's cache.
}

// exchangeFrame injects frame into a port and returns the frames that each port sent.
func (h *ovsHypervisor) exchangeFrame(t *testing.T, number uint32, frame []byte) map[uint32][][]byte {
	h.MustRun(t, "ovs-appctl netdev-dummy/receive p%d %x", number, frame)
	// The main loop forwards queued frames before it serves another command.
	h.MustRun(t, "ovs-appctl version")
	sent := map[uint32][][]byte{}
	for number := range h.captureOffsets {
		capture, err := os.ReadFile(h.getCaptureFile(number))
		require.NoError(t, err)
		for records := capture[h.captureOffsets[number]:]; len(records) > 0; {
			const headerSize = 16
			end := headerSize + binary.NativeEndian.Uint32(records[8:])
			sent[uint32(number)], records = append(sent[uint32(number)], records[headerSize:end]), records[end:]
		}
		h.captureOffsets[number] = len(capture)
	}
	return sent
}

// TestPacketsOnOpenVSwitch repeats TestPackets with real frames, and requires
// that Open vSwitch sends exactly the frames that the trace package predicts.
func TestPacketsOnOpenVSwitch(t *testing.T) {
	t.Parallel()
	runScenarios(t, []*ovsHypervisor{startOVSHypervisor(t, 0), startOVSHypervisor(t, 1)})
}

func TestTextEqualsDumpFlows(t *testing.T) {
	hypervisor := startOVSHypervisor(t, 0)
	for _, flows := range vswitchtest.ListSampleTables() {
		hypervisor.replaceFlows(t, flows)
		require.Equal(t, flow.FormatTable(flows), hypervisor.dumpFlows(t))
	}
}

func (h *ovsHypervisor) dumpFlows(t *testing.T) (dumped []string) {
	for line := range strings.Lines(h.MustRun(t, "ovs-ofctl -O OpenFlow14 --no-stats --no-names dump-flows br-int")) {
		line = strings.TrimSpace(line)
		if !strings.HasPrefix(line, "table=") {
			line = "table=0, " + line
		}
		dumped = append(dumped, line)
	}
	slices.Sort(dumped)
	return dumped
}
