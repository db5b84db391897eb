package ovs

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	kernelDatapath    = "system"
	userspaceDatapath = "netdev"

	// All zones and the host's own connections share one conntrack table. One port
	// may fill 1/portShareDivisor of it, and one tenant's ports 1/tenantShareDivisor.
	portShareDivisor   = 16
	tenantShareDivisor = 4
	// zonesPerCommand keeps the kernel's reply within one netlink page.
	zonesPerCommand = 200

	// minFragmentSize is the lowest that the userspace datapath accepts. Its default, 1200, drops the fragments of smaller MTUs.
	minFragmentSize = "400"

	// minMajorVersion is the first release with flow monitors in OpenFlow 1.4.
	minMajorVersion = 3
)

var (
	errUnsupportedVersion = errors.New("unsupported Open vSwitch version")
	versionPattern        = regexp.MustCompile(`\(Open vSwitch\) ((\d+)\.\S+)`)
	zoneLimitPattern      = regexp.MustCompile(`zone=\d+,limit=\d+`)
)

// checkVersion returns an error that wraps errUnsupportedVersion if the running ovs-vswitchd is too old.
func checkVersion(runDirectory string) error {
	output, err := runControlCommand(runDirectory, "version")
	match := versionPattern.FindStringSubmatch(output)
	if match == nil {
		return err
	}
	major, err := strconv.Atoi(match[2])
	if err == nil && major < minMajorVersion {
		return fmt.Errorf("%w %s: the minimum is %d.0", errUnsupportedVersion, match[1], minMajorVersion)
	}
	return err
}

// datapath is the forwarding engine of all bridges of one datapath_type. It loses its settings when it restarts.
type datapath struct {
	runDirectory, kind string
}

func (d datapath) runCommand(command string, arguments ...string) (string, error) {
	return runControlCommand(d.runDirectory, "dpctl/"+command, append([]string{d.kind + "@ovs-" + d.kind}, arguments...)...)
}

// readConntrackUsage returns the number of connections in all zones, and the table's capacity.
func (d datapath) readConntrackUsage() (count, capacity int, err error) {
	readNumber := func(command, sysctl string) (int, error) {
		var text string
		var err error
		if d.kind == kernelDatapath {
			err = runInSwitchNamespace(d.runDirectory, func() error {
				content, err := os.ReadFile("/proc/sys/net/netfilter/" + sysctl)
				text = string(content)
				return err
			})
		} else {
			text, err = d.runCommand(command)
		}
		if err != nil {
			return 0, err
		}
		return strconv.Atoi(strings.TrimSpace(text))
	}
	if count, err = readNumber("ct-get-nconns", "nf_conntrack_count"); err == nil {
		capacity, err = readNumber("ct-get-maxconns", "nf_conntrack_max")
	}
	return count, capacity, err
}

// computeZoneLimit returns the limit for each of a tenant's portCount local
// ports. portCount is rounded up to a power of two, so that limits seldom change.
func computeZoneLimit(capacity, portCount int) int {
	// The kernel reads a limit of 0 as unlimited.
	return max(1, min(capacity/portShareDivisor, capacity/tenantShareDivisor>>bits.Len(uint(portCount-1))))
}

// setZoneLimits writes the limits that differ. The zone of a freed slot keeps its limit, which affects no traffic.
func (d datapath) setZoneLimits(capacity int, ports []vswitch.LocalPort) error {
	portCounts := map[uint32]int{}
	for _, port := range ports {
		portCounts[port.Tenant]++
	}
	for chunk := range slices.Chunk(ports, zonesPerCommand) {
		var zones, limits []string
		for _, port := range chunk {
			zones = append(zones, strconv.Itoa(int(port.Slot)))
			limits = append(limits, fmt.Sprintf("zone=%d,limit=%d", port.Slot, computeZoneLimit(capacity, portCounts[port.Tenant])))
		}
		output, err := d.runCommand("ct-get-limits", "zone="+strings.Join(zones, ","))
		if err != nil {
			return err
		}
		current := zoneLimitPattern.FindAllString(output, -1)
		limits = slices.DeleteFunc(limits, func(limit string) bool { return slices.Contains(current, limit) })
		if len(limits) == 0 {
			continue
		}
		if _, err := d.runCommand("ct-set-limits", limits...); err != nil {
			return err
		}
	}
	return nil
}

// enableReassembly lets conntrack see fragments of any permitted size. The kernel datapath needs no setting.
func (d datapath) enableReassembly() error {
	if d.kind == kernelDatapath {
		return nil
	}
	status, err := d.runCommand("ipf-get-status")
	if err == nil && !strings.Contains(status, "v4 enabled: 1\n") {
		_, err = d.runCommand("ipf-set-enabled", "v4")
	}
	if err == nil && !strings.Contains(status, "min v4 frag size: "+minFragmentSize+"\n") {
		_, err = d.runCommand("ipf-set-min-frag", "v4", minFragmentSize)
	}
	return err
}
