package ovs

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

const (
	kernelDatapath    = "system"
	userspaceDatapath = "netdev"
	dummyDatapath     = "dummy"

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
	zoneLimitPattern      = regexp.MustCompile(`zone=(\d+),limit=(\d+),count=(\d+)`)
)

// checkVersion returns an error that wraps errUnsupportedVersion if the running ovs-vswitchd is too old.
func checkVersion(runDirectory string) error {
	output, err := control.RunCommand(runDirectory, "version")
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

func (d datapath) getName() string { return d.kind + "@ovs-" + d.kind }

func (d datapath) runCommand(command string, arguments ...string) (string, error) {
	return control.RunCommand(d.runDirectory, "dpctl/"+command, append([]string{d.getName()}, arguments...)...)
}

// readConntrackUsage returns the table's totals.
func (d datapath) readConntrackUsage() (usage conntrack.Usage, err error) {
	if d.kind != kernelDatapath {
		return readUsage(func(command string) (string, error) { return d.runCommand(command) }, "ct-get-nconns", "ct-get-maxconns")
	}
	err = control.RunInNamespace(d.runDirectory, func() error {
		usage, err = readKernelUsage()
		return err
	})
	return usage, err
}

// readKernelUsage must run in the namespace of ovs-vswitchd.
func readKernelUsage() (conntrack.Usage, error) {
	return readUsage(func(name string) (string, error) {
		content, err := os.ReadFile("/proc/sys/net/netfilter/" + name)
		return string(content), err
	}, "nf_conntrack_count", "nf_conntrack_max")
}

func readUsage(read func(name string) (string, error), countName, capacityName string) (usage conntrack.Usage, err error) {
	var count, capacity string
	count, err = read(countName)
	if err == nil {
		capacity, err = read(capacityName)
	}
	if err == nil {
		_, err = fmt.Sscan(count+" "+capacity, &usage.Count, &usage.Capacity)
	}
	return usage, err
}

// zoneLimit is a zone's limit, and the number of its entries that the datapath
// has counted against it. Those from before it had a limit may be missing.
type zoneLimit struct {
	limit, count int
}

func (z zoneLimit) isFull() bool { return z.limit > 0 && z.count >= z.limit }

// adjustLimit returns a limit that admits between half of allowance and all of it.
// It prefers the present one, because ovs-vswitchd logs each change.
func (z zoneLimit) adjustLimit(allowance int) int {
	switch room := z.limit - z.count; {
	case allowance == 0:
		return 1 // The kernel reads 0 as unlimited.
	case 2*room >= allowance && room <= allowance:
		return z.limit
	}
	return z.count + allowance - allowance/4
}

// getUnlimited returns the limit that restricts nothing. In the userspace datapath,
// 0 admits nothing, and the deletion of a limit would lose the zone's count.
func (d datapath) getUnlimited() int {
	if d.kind == kernelDatapath {
		return 0
	}
	return math.MaxInt32
}

// readZoneLimits gives a zone without a limit of its own the datapath's default.
func (d datapath) readZoneLimits(zones []uint16) (map[uint16]zoneLimit, error) {
	limits := make(map[uint16]zoneLimit, len(zones))
	for chunk := range slices.Chunk(zones, zonesPerCommand) {
		var numbers []string
		for _, zone := range chunk {
			numbers, limits[zone] = append(numbers, strconv.Itoa(int(zone))), zoneLimit{}
		}
		output, err := d.runCommand("ct-get-limits", "zone="+strings.Join(numbers, ","))
		if err != nil {
			return nil, err
		}
		for _, match := range zoneLimitPattern.FindAllStringSubmatch(output, -1) {
			var zone uint16
			var limit zoneLimit
			if _, err := fmt.Sscan(strings.Join(match[1:], " "), &zone, &limit.limit, &limit.count); err != nil {
				return nil, fmt.Errorf("parse the zone limit %q: %w", match[0], err)
			}
			limits[zone] = limit
		}
	}
	return limits, nil
}

func (d datapath) setZoneLimits(limits map[uint16]int) error {
	for chunk := range slices.Chunk(slices.Sorted(maps.Keys(limits)), zonesPerCommand) {
		var arguments []string
		for _, zone := range chunk {
			arguments = append(arguments, fmt.Sprintf("zone=%d,limit=%d", zone, limits[zone]))
		}
		_, err := d.runCommand("ct-set-limits", arguments...)
		if err != nil && strings.Contains(err.Error(), "set via database") {
			return errLimitsInDatabase
		}
		if err != nil {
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
	for _, family := range []string{"v4", "v6"} {
		if err == nil && !strings.Contains(status, family+" enabled: 1\n") {
			_, err = d.runCommand("ipf-set-enabled", family)
		}
		if err == nil && !strings.Contains(status, "min "+family+" frag size: "+minFragmentSize+"\n") {
			_, err = d.runCommand("ipf-set-min-frag", family, minFragmentSize)
		}
	}
	return err
}
