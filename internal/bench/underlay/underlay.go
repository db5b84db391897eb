// Package underlay gives each controller of a local cluster a network stack of
// its own, so that real packets can be counted, dropped, limited and delayed.
//
// The calling process and the fleets are on a router, and each controller is
// behind one of its veth links. The router is a private namespace: see Isolate.
package underlay

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

// RouterAddress is in the range that RFC 2544 reserves for benchmarks.
const RouterAddress = "198.18.0.1"

// FirstPort is the first of a controller's ports: API, peer, agent and metrics.
const FirstPort = 7400

const (
	isolatedVariable = "HOLDFAST_BENCH_ISOLATED"
	// queueLength is the number of packets that wait for a link with a packet rate.
	queueLength = 500
	// A link with a bit rate queues for queueDuration, and at least minQueueLength packets.
	// Linux's default queue of 1,000 packets holds 30 ms at 400 Mbit/s.
	queueDuration  = 50 * time.Millisecond
	minQueueLength = 32
	frameSize      = 1514
)

// CheckAvailable returns why this process cannot build an underlay, or nil.
func CheckAvailable() error {
	if os.Geteuid() != 0 {
		return errors.New("network namespaces need root")
	}
	for _, program := range []string{"ip", "tc", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("install iproute2 and nftables: %w", err)
		}
	}
	return nil
}

// IsIsolated reports whether this process is the one that Isolate started.
func IsIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// Isolate executes this program again, in an empty network namespace, so that the
// host's addresses, routes and firewall never change. It returns only after a failure.
func Isolate() error {
	runtime.LockOSThread() // The new program has the namespace of this thread.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, append(os.Environ(), isolatedVariable+"=1"))
}

// Conditions describes the network. Build applies the loss, and Host.LimitRates the rates.
type Conditions struct {
	// LossPercent is the share of all packets that are dropped.
	LossPercent float64
	// PacketRate, unless 0, is the number of packets per second that each controller can send.
	PacketRate int
	// LinkMbit, unless 0, is the number of megabits per second that each controller can send.
	LinkMbit float64
}

// Host is the network stack of one controller.
type Host struct {
	Namespace *netns.Namespace
	Address   string
	// link is the router's end of the host's veth pair.
	link      string
	portCount int
}

// AllocateAddress returns the host's next port, from FirstPort on.
func (h *Host) AllocateAddress() (string, error) {
	h.portCount++
	return fmt.Sprintf("%s:%d", h.Address, FirstPort+h.portCount-1), nil
}

// Build connects hostCount hosts to the namespace of this process, which must be isolated.
func Build(hostCount int, conditions Conditions) (hosts []*Host, err error) {
	if !IsIsolated() {
		return nil, errors.New("an underlay needs a process that Isolate started")
	}
	settings := map[string]string{
		// A delayed packet returns through another interface than its sender's.
		"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
		// All agents share one address here. Without the reuse that loopback has by default,
		// their closed connections use up its ports, and each connect scans thousands of them.
		"tcp_tw_reuse": "1",
	}
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	lossRule := formatLossRule(conditions.LossPercent)
	err = errors.Join(
		runIP(nil, "link set lo up\naddress add %s/32 dev lo", RouterAddress),
		runNFT(nil, formatCounterTable()),
		runNFT(nil, formatTable("loss", `iifname != "lo" `+lossRule)))
	address := netip.MustParseAddr(RouterAddress)
	for index := 0; index < hostCount && err == nil; index++ {
		address = address.Next()
		host := &Host{Address: address.String(), link: fmt.Sprintf("host%d", index)}
		host.Namespace, err = netns.New()
		if err == nil {
			// The router has already had its chance to drop what another host sent.
			err = errors.Join(host.connect(),
				runNFT(host.Namespace, formatTable("loss", "ip saddr "+RouterAddress+" "+lossRule)))
		}
		hosts = append(hosts, host)
	}
	return hosts, err
}

// connect turns segmentation offload off, so that a rule sees each packet of 1,500 bytes.
func (h *Host) connect() error {
	err := runIP(nil, "link add %[1]s gso_max_segs 1 up type veth peer name eth0 gso_max_segs 1 netns %[2]s\nroute add %[3]s/32 dev %[1]s src %[4]s",
		h.link, h.Namespace.GetPath(), h.Address, RouterAddress)
	return errors.Join(err, runIP(h.Namespace,
		"link set lo up\nlink set eth0 up\naddress add %s/32 dev eth0\nroute add default via %s dev eth0 onlink metric 2", h.Address, RouterAddress))
}

// LimitRates puts one FIFO queue in front of the host's link, with no priority for any traffic.
func (h *Host) LimitRates(conditions Conditions) error {
	if conditions.PacketRate == 0 && conditions.LinkMbit == 0 {
		return nil
	}
	_, err := runProgram(h.Namespace, "qdisc add dev eth0 root "+conditions.formatQdisc()+"\n", "tc", "-batch", "-")
	return err
}

// formatQdisc returns a token bucket filter. It limits packets by counting each as at least mpu bytes.
func (c Conditions) formatQdisc() string {
	byteRate, queueBytes := c.PacketRate*frameSize, queueLength*frameSize
	if linkByteRate := int(c.LinkMbit * 1e6 / 8); linkByteRate > 0 && (byteRate == 0 || linkByteRate < byteRate) {
		byteRate, queueBytes = linkByteRate, max(int(float64(linkByteRate)*queueDuration.Seconds()), minQueueLength*frameSize)
	}
	qdisc := fmt.Sprintf("tbf rate %dbps burst %d limit %d", byteRate, max(2*frameSize, byteRate/2000), queueBytes)
	if c.PacketRate == 0 {
		return qdisc
	}
	return fmt.Sprintf("stab mpu %d tsize 2048 %s", byteRate/c.PacketRate, qdisc)
}

func runIP(namespace *netns.Namespace, format string, arguments ...any) error {
	_, err := runProgram(namespace, fmt.Sprintf(format+"\n", arguments...), "ip", "-batch", "-")
	return err
}

func runNFT(namespace *netns.Namespace, script string) error {
	_, err := runProgram(namespace, script+"\n", "nft", "-f", "-")
	return err
}

func runProgram(namespace *netns.Namespace, input, program string, arguments ...string) (output []byte, err error) {
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(input)
	err = namespace.Enter(func() error {
		output, err = command.CombinedOutput()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return output, nil
}
