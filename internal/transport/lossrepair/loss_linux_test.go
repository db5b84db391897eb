package lossrepair

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

// lossyNetwork is the loopback interface of a private network namespace.
type lossyNetwork struct {
	testing.TB
	namespace *netns.Namespace
}

// newLossyNetwork sets the minimum retransmission timeout on the route, which overrides the socket option.
func newLossyNetwork(t testing.TB, congestionControl string, minTimeout time.Duration) lossyNetwork {
	if err := underlay.CheckAvailable(); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	namespace, err := netns.New()
	require.NoError(t, err)
	t.Cleanup(func() { _ = namespace.Close() })
	network := lossyNetwork{t, namespace}
	network.runCommand("ip link set lo mtu 1500 gso_max_segs 1 up")
	network.runCommand(fmt.Sprintf("ip route replace local 127.0.0.1 dev lo table local rto_min %dms congctl %s", minTimeout.Milliseconds(), congestionControl))
	network.runCommand("nft add table ip loss ; add chain ip loss arrival { type filter hook prerouting priority 0 ; }")
	return network
}

func (n lossyNetwork) runCommand(line string) {
	require.NoError(n, n.namespace.Enter(func() error {
		words := strings.Fields(line)
		if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", line, err, output)
		}
		return nil
	}))
}

// dropPackets drops the next count packets that match.
func (n lossyNetwork) dropPackets(match string, count int) {
	n.runCommand(fmt.Sprintf("nft add rule ip loss arrival %s numgen inc mod 1000000 < %d drop", match, count))
}

func (n lossyNetwork) connect() (client, server *tls.Conn) {
	require.NoError(n, n.namespace.Enter(func() error {
		client, server = connectTLS(n)
		return nil
	}))
	return client, server
}

func TestLossIsRepairedWithoutTheRetransmissionTimeout(t *testing.T) {
	const message, lossProbe = "meta length > 500", "meta length 53"
	for name, dropCounts := range map[string]map[string]int{
		"last segment":                     {message: 1},
		"last segment and tail loss probe": {message: 1, lossProbe: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newLossyNetwork(t, "cubic", time.Minute)
			client, server := network.connect()
			Find(client).EnableRepair()
			for match, count := range dropCounts {
				network.dropPackets(match, count)
			}
			expected := strings.Repeat("a", 600)
			writeText(t, client, expected)
			requireText(t, server, expected)
			writeText(t, client, "next")
			requireText(t, server, "next")
		})
	}
}

func TestLossNeedsAScheduledTailLossProbeUnlessRepairIsEnabled(t *testing.T) {
	t.Parallel()
	network := newLossyNetwork(t, "cubic", time.Minute)
	client, server := network.connect()
	network.dropPackets("meta length > 500", 1)
	expected := strings.Repeat("a", 600)
	writeText(t, client, expected)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	Find(client).ScheduleTailLossProbe(MinTailLossProbeDelay)
	requireText(t, server, expected)
}

func TestConnectionIsStalledOnlyWhileALossHoldsBackWrites(t *testing.T) {
	t.Parallel()
	network := newLossyNetwork(t, "cubic", time.Minute)
	client, _ := network.connect()
	writeText(t, client, "a")
	require.False(t, Find(client).IsStalled())
	network.dropPackets("meta length > 500", 1000)
	writeText(t, client, strings.Repeat("b", 600))
	require.Eventually(t, func() bool {
		_, err := client.Write([]byte("c"))
		return err == nil && Find(client).IsStalled()
	}, 10*time.Second, time.Millisecond)
}

func TestConnectionIsStalledWhileNoAcknowledgementArrives(t *testing.T) {
	t.Parallel()
	network := newLossyNetwork(t, "cubic", time.Minute)
	client, _ := network.connect()
	network.dropPackets("meta length 52", 1000)
	require.Eventually(t, func() bool {
		_, err := client.Write([]byte("a"))
		return err == nil && Find(client).IsStalled()
	}, 10*time.Second, time.Millisecond)
}

// BenchmarkRandomLoss sends one message per millisecond, each answered, with 2% of all packets
// lost and the minimum timeout of Linux 6.1. Use -benchtime 10000x.
func BenchmarkRandomLoss(b *testing.B) {
	for _, congestionControl := range []string{"cubic", "bbr"} {
		for _, isEnabled := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/repair=%t", congestionControl, isEnabled), func(b *testing.B) {
				network := newLossyNetwork(b, congestionControl, 200*time.Millisecond)
				client, server := network.connect()
				if isEnabled {
					Find(client).EnableRepair()
					Find(server).EnableRepair()
				}
				network.runCommand("nft add rule ip loss arrival numgen random mod 100 < 2 drop")
				go func() { _, _ = io.Copy(server, server) }()
				var latencies []time.Duration
				message := make([]byte, 300)
				for b.Loop() {
					start := time.Now()
					_, err := client.Write(message)
					require.NoError(b, err)
					_, err = io.ReadFull(client, message)
					require.NoError(b, err)
					latencies = append(latencies, time.Since(start))
					time.Sleep(time.Millisecond)
				}
				slices.Sort(latencies)
				timeoutIndex, _ := slices.BinarySearch(latencies, 150*time.Millisecond)
				b.ReportMetric(float64(len(latencies)-timeoutIndex), "timeouts")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}
