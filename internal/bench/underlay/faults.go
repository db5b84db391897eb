package underlay

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

// formatTable returns a table with one rule for arriving packets. A packet must be
// dropped where it arrives: a drop on the way out is an error that its sender sees.
func formatTable(name, rule string) string {
	return fmt.Sprintf("table ip %s {\n chain arrival {\n type filter hook prerouting priority 0\n %s\n }\n}", name, rule)
}

func formatLossRule(percent float64) string {
	const resolution = 1_000_000
	return fmt.Sprintf("numgen random mod %d < %d drop", resolution, int(math.Round(percent/100*resolution)))
}

// dropPackets applies sentRule to what the host sends and receivedRule to what it
// receives. A host has one such fault at a time. An empty rule drops nothing.
func (h *Host) dropPackets(sentRule, receivedRule string) (undo func() error, err error) {
	undo = func() error {
		return errors.Join(runNFT(nil, "delete table ip "+h.link), runNFT(h.Namespace, "delete table ip "+h.link))
	}
	return undo, errors.Join(
		runNFT(nil, formatTable(h.link, fmt.Sprintf("iifname %q %s", h.link, sentRule))),
		runNFT(h.Namespace, formatTable(h.link, `iifname "eth0" `+receivedRule)))
}

// DropSent drops percent of the packets that the host sends.
func (h *Host) DropSent(percent float64) (undo func() error, err error) {
	return h.dropPackets(formatLossRule(percent), "")
}

// DropLarge drops the packets above size bytes in both directions, with no ICMP error.
func (h *Host) DropLarge(size int) (undo func() error, err error) {
	rule := fmt.Sprintf("ip length > %d drop", size)
	return h.dropPackets(rule, rule)
}

// DropAll drops every packet in both directions.
func (h *Host) DropAll() (undo func() error, err error) { return h.dropPackets("drop", "drop") }

// DropLargeWith is DropLarge for the paths between the host and peers only.
func (h *Host) DropLargeWith(peers []*Host, size int) (undo func() error, err error) {
	rule := fmt.Sprintf("{ %s } ip length > %d drop", joinAddresses(peers), size)
	return h.dropPackets("ip daddr "+rule, "ip saddr "+rule)
}

func joinAddresses(hosts []*Host) string {
	var addresses []string
	for _, host := range hosts {
		addresses = append(addresses, host.Address)
	}
	return strings.Join(addresses, ", ")
}

// DropOutside drops every packet between the host and anything but the hosts of site.
func (h *Host) DropOutside(site []*Host) (undo func() error, err error) {
	set := joinAddresses(site)
	return h.dropPackets("ip daddr != { "+set+" } drop", "ip saddr != { "+set+" } drop")
}

// DropHalfOfAgents drops the packets of every agent socket with bit 1 in its port,
// like one failed member of a link aggregate. Linux prefers even ports for connect.
func (h *Host) DropHalfOfAgents() (undo func() error, err error) {
	return h.dropPackets(
		fmt.Sprintf("th sport %d th dport & 2 == 2 drop", agentPort), fmt.Sprintf("th dport %d th sport & 2 == 2 drop", agentPort))
}

// PartitionAgents drops every packet between hosts and the agents, with no ICMP error.
func PartitionAgents(hosts []*Host) (undo func() error, err error) {
	const table = "agents"
	runEverywhere := func(hostScript, routerScript string) error {
		var group errgroup.Group
		for _, host := range hosts {
			group.Go(func() error { return runNFT(host.Namespace, hostScript) })
		}
		group.Go(func() error { return runNFT(nil, routerScript) })
		return group.Wait()
	}
	undo = func() error { return runEverywhere("delete table ip "+table, "delete table ip "+table) }
	return undo, runEverywhere(formatTable(table, fmt.Sprintf("th dport %d drop", agentPort)), formatTable(table, fmt.Sprintf("th sport %d drop", agentPort)))
}

// DelaySent delays every packet that the host sends. Not every kernel has netem, so
// the host's default route leads to a TUN device, from which this process copies to the router.
func (h *Host) DelaySent(delay time.Duration) (undo func() error, err error) {
	name := h.link + "-delay"
	source, err := openTunnel(h.Namespace, name)
	if err != nil {
		return nil, err
	}
	destination, err := openTunnel(nil, name)
	if err != nil {
		return nil, errors.Join(err, source.Close())
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		copyDelayed(destination, source, delay)
	}()
	// Closing the device removes its route. The packets that are being delayed still arrive.
	undo = func() error {
		err := source.Close()
		<-done
		return errors.Join(err, destination.Close())
	}
	return undo, runIP(h.Namespace, "route add default dev %s src %s metric 1", name, h.Address)
}

func openTunnel(namespace *netns.Namespace, name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	var descriptor int
	err = namespace.Enter(func() (err error) {
		descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	})
	if err != nil {
		return nil, fmt.Errorf("create the TUN device %s: %w", name, err)
	}
	return os.NewFile(uintptr(descriptor), name), runIP(namespace, "link set %s txqueuelen 10000 up", name)
}

// copyDelayed returns when source is closed and all its packets are written.
func copyDelayed(destination, source *os.File, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	queue := make(chan packet, 1<<16)
	go func() {
		defer close(queue)
		buffer := make([]byte, 1<<16)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{slices.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	for delayed := range queue {
		time.Sleep(time.Until(delayed.due))
		_, _ = destination.Write(delayed.data) // A network may lose a packet.
	}
}
