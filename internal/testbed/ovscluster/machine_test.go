package ovscluster

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

const (
	// deliveryTimeout bounds an exchange that must succeed.
	deliveryTimeout = 30 * time.Second
	// silenceDuration is how long traffic that must be blocked is observed.
	silenceDuration = 500 * time.Millisecond
)

// machine is a network namespace that stands for a virtual machine.
type machine struct {
	*ovstest.Namespace
	ip     netip.Addr
	port   *holdfastv1.Port
	device string // The hypervisor's end of its veth pair.
}

// startServers listens on TCP ports 80 and 81. A server sends its port ID and then echoes.
func (m *machine) startServers(t *testing.T) { m.startServersOn(t, "tcp4") }

// selectFamily returns the name by which package net knows protocol in the family of address.
func selectFamily(protocol string, address netip.Addr) string {
	if address.Is6() {
		return protocol + "6"
	}
	return protocol + "4"
}

func (m *machine) startServersOn(t *testing.T, network string) {
	banner := m.port.Id
	for _, address := range []string{":80", ":81"} {
		var listener net.Listener
		require.NoError(t, m.Enter(func() (err error) {
			listener, err = net.Listen(network, address)
			return err
		}))
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for {
				connection, err := listener.Accept()
				if err != nil {
					return
				}
				go func() {
					defer connection.Close()
					_, _ = io.WriteString(connection, banner)
					_, _ = io.Copy(connection, connection)
				}()
			}
		}()
	}
}

func (m *machine) dialTCP(destination netip.Addr, port uint16, timeout time.Duration) (connection net.Conn, err error) {
	err = m.Enter(func() error {
		connection, err = net.DialTimeout(selectFamily("tcp", destination), netip.AddrPortFrom(destination, port).String(), timeout)
		return err
	})
	return connection, err
}

// requireConnection connects to a server and checks that destination answered, not another machine with its address.
func (m *machine) requireConnection(t *testing.T, destination *machine, port uint16) net.Conn {
	t.Helper()
	connection, err := m.dialTCP(destination.ip, port, deliveryTimeout)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(deliveryTimeout)))
	banner := make([]byte, len(destination.port.Id))
	_, err = io.ReadFull(connection, banner)
	require.NoError(t, err)
	require.Equal(t, destination.port.Id, string(banner))
	return connection
}

func (m *machine) requireNoConnection(t *testing.T, destination *machine, port uint16) {
	t.Helper()
	_, err := m.dialTCP(destination.ip, port, silenceDuration)
	require.ErrorContains(t, err, "timeout")
}

// exchangeData sends byteCount random bytes and checks their echo.
func exchangeData(connection net.Conn, byteCount int, timeout time.Duration) error {
	sent, received := make([]byte, byteCount), make([]byte, byteCount)
	_, _ = rand.Read(sent)
	if err := connection.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	go func() { _, _ = connection.Write(sent) }() // A failure shows as missing echo.
	if _, err := io.ReadFull(connection, received); err != nil {
		return err
	}
	if !bytes.Equal(sent, received) {
		return fmt.Errorf("the echo of %d bytes differs from them", byteCount)
	}
	return nil
}

func (m *machine) canPing(destination *machine, options string) bool {
	_, err := m.Run("ping -n -c 1 -W %g %s %s", silenceDuration.Seconds(), options, destination.ip)
	return err == nil
}

// waitForPing allows for the first packet to a hypervisor, which Open vSwitch drops while it resolves the underlay MAC.
func (m *machine) waitForPing(t *testing.T, destination *machine) {
	t.Helper()
	ovstest.WaitUntil(t, fmt.Sprintf("%s can ping %s", m.port.Id, destination.port.Id), func() bool { return m.canPing(destination, "") })
}

func (m *machine) listenUDP(t *testing.T, address netip.Addr) (socket *net.UDPConn) {
	require.NoError(t, m.Enter(func() (err error) {
		socket, err = net.ListenUDP(selectFamily("udp", address), net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// canSendDatagram tests one direction only, so that it detects a forged packet whose reply would be lost.
func (m *machine) canSendDatagram(t *testing.T, source netip.Addr, destination *machine, timeout time.Duration) bool {
	receiver := destination.listenUDP(t, destination.ip)
	_, err := m.listenUDP(t, source).WriteTo([]byte{0}, receiver.LocalAddr())
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
	_, err = receiver.Read(make([]byte, 1))
	return err == nil
}
