package metadata

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// answerQuery answers one DNS query in the framing of TCP. Each name has the IPv4 addresses ips.
func answerQuery(connection net.Conn, ips []net.IP) {
	defer connection.Close()
	var length uint16
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	content, query := make([]byte, length), new(layers.DNS)
	if _, err := io.ReadFull(connection, content); err != nil || query.DecodeFromBytes(content, gopacket.NilDecodeFeedback) != nil {
		return
	}
	response, buffer := &layers.DNS{ID: query.ID, QR: true, RA: true, Questions: query.Questions}, gopacket.NewSerializeBuffer()
	if question := query.Questions[0]; question.Type == layers.DNSTypeA {
		for _, ip := range ips {
			response.Answers = append(response.Answers, layers.DNSResourceRecord{Name: question.Name, Type: question.Type, Class: question.Class, IP: ip})
		}
	}
	if response.SerializeTo(buffer, gopacket.SerializeOptions{FixLengths: true}) == nil {
		_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(buffer.Bytes()))), buffer.Bytes()...))
	}
}

// resolveAllNames makes the process resolve each name to ips, without a socket.
func resolveAllNames(t *testing.T, ips ...net.IP) {
	resolver := net.DefaultResolver
	t.Cleanup(func() { resolver.PreferGo, resolver.Dial = false, nil })
	resolver.PreferGo, resolver.Dial = true, func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, ips)
		return client, nil
	}
}

// listenSilently opens a listener on address whose filter drops each SYN.
func listenSilently(t *testing.T, address string) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		_ = socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
		})
		return err
	}}
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := config.Listen(t.Context(), "tcp4", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
}

func TestRequestPassesBesideASilentAddressOfTheUpstream(t *testing.T) {
	f := newFixture(t, echoInstance)
	upstream, silentIP := f.upstream.Listener.Addr().(*net.TCPAddr), net.IPv4(127, 77, 14, 6)
	port := strconv.Itoa(upstream.Port)
	listenSilently(t, net.JoinHostPort(silentIP.String(), port))
	resolveAllNames(t, silentIP, upstream.IP)
	f.config.URL.Host = net.JoinHostPort("metadata.test", port)
	status, _, body := readResponse(t, f.sendRequest(t, redAddress, "GET /openstack", "\r\n"))
	require.Equal(t, http.StatusOK, status, body)
	require.Equal(t, "red", body)
}
