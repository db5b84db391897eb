package floor

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func listenOnLoopback(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// runProbes runs the first runningCount of five voters, and two receivers, until 30 commits are announced or timeout passes.
func runProbes(t *testing.T, config Config, runningCount int, timeout time.Duration) (latencies []time.Duration) {
	var sockets []*net.UDPConn
	var addresses []netip.AddrPort
	for range 9 {
		socket, address := listenOnLoopback(t)
		sockets, addresses = append(sockets, socket), append(addresses, address)
	}
	config.Voters, config.Receivers = addresses[:5], addresses[5:8]
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var group errgroup.Group
	for index := range runningCount {
		group.Go(func() error { return RunVoter(ctx, config, index, sockets[index], t.TempDir()) })
	}
	for index := range 2 {
		group.Go(func() error { return RunReceiver(ctx, config, index, sockets[5+index]) })
	}
	// The third receiver ends the run once many commits have reached it, and so the first ones have reached the driver.
	commitCount := 0
	group.Go(func() error {
		return (&endpoint{Config: config, socket: sockets[7]}).receiveMessages(ctx, func(received message, _ netip.AddrPort) {
			if received.Kind == kindCommitted {
				commitCount++
			}
			if commitCount == 30 {
				cancel()
			}
		})
	})
	probes, err := RunDriver(ctx, config, sockets[8], 10*time.Millisecond)
	require.NoError(t, err)
	require.NoError(t, group.Wait())
	for _, probe := range probes {
		require.Zero(t, probe.Arrivals[2])
		for _, arrived := range probe.Arrivals[:2] {
			if arrived != 0 {
				latencies = append(latencies, arrived.Sub(probe.Scheduled))
			}
		}
	}
	return latencies
}

func TestProbeWaitsForTheSyncAndTheRoundTripOfAMajority(t *testing.T) {
	t.Parallel()
	latencies := runProbes(t, Config{SyncDelay: 30 * time.Millisecond, RoundTrip: 40 * time.Millisecond}, 3, time.Minute)
	require.NotEmpty(t, latencies)
	for _, latency := range latencies {
		// The margin allows for the error of the clock offset. Without one of the three delays the latency could be 50 ms.
		require.Greater(t, latency, 60*time.Millisecond)
	}
}

func TestNoProbeArrivesWithoutAMajority(t *testing.T) {
	t.Parallel()
	require.Empty(t, runProbes(t, Config{}, 2, 300*time.Millisecond))
}
