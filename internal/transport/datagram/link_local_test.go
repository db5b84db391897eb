package datagram

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

// waitForLocalRoute is needed because Linux adds the route of a new IPv6 address in a work queue, even with nodad.
func waitForLocalRoute(address string) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		output, err := exec.Command("ip", "-6", "route", "show", "table", "local", address).Output()
		if err != nil || len(output) > 0 {
			return err
		}
	}
	return fmt.Errorf("address %s has no local route after a minute", address)
}

func TestSocketAnswersALinkLocalPeer(t *testing.T) {
	namespace, err := netns.New()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer namespace.Close()
	var socket Socket
	var client *net.UDPConn
	dialed := netip.MustParseAddrPort("[fe80::1%1]:7402")
	require.NoError(t, namespace.Enter(func() (err error) {
		command := exec.Command("ip", "-batch", "-")
		command.Stdin = strings.NewReader("link set lo up\naddress add fe80::1/64 dev lo nodad\n")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("ip: %w: %s", err, output)
		}
		if err := waitForLocalRoute("fe80::1"); err != nil {
			return err
		}
		if socket, err = Listen(&net.TCPAddr{Port: int(dialed.Port())}); err == nil {
			client, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(dialed))
		}
		return err
	}))
	defer socket.Close()
	defer client.Close()
	_, err = client.Write([]byte("offer"))
	require.NoError(t, err)
	buffer := make([]byte, MaxSize)
	_, source, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	require.Equal(t, dialed.Addr(), source.Addr())

	socket.WritePackets([]Packet{{[]byte("answer"), newRoute(dialed.Addr(), source), nil}})
	require.NoError(t, client.SetReadDeadline(time.Now().Add(10*time.Second)))
	size, err := client.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "answer", string(buffer[:size]))
}
