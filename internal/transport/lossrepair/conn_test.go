package lossrepair

import (
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectTLS returns both ends of a new connection on the loopback interface.
func connectTLS(t testing.TB) (client, server *tls.Conn) {
	source := httptest.NewTLSServer(nil) // It supplies the certificate.
	defer source.Close()
	clientConfig := source.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "example.com"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	client, server = tls.Client(Wrap(dialed), clientConfig), tls.Server(accepted, source.TLS)
	go func() { _ = server.Handshake() }()
	require.NoError(t, client.Handshake())
	writeText(t, server, "ready")
	requireText(t, client, "ready")
	return client, server
}

func writeText(t testing.TB, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func requireText(t testing.TB, conn net.Conn, expected string) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
	received := make([]byte, len(expected))
	_, err := io.ReadFull(conn, received)
	require.NoError(t, err)
	require.Equal(t, expected, string(received))
	require.NoError(t, conn.SetReadDeadline(time.Time{}))
}

func forceTailLossProbes(c *Conn, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.canProbe && c.sentPrefixSize < count {
		c.sendTailLossProbe()
	}
}

func TestTailLossProbesLeaveTheStreamUnchanged(t *testing.T) {
	client, server := connectTLS(t)
	Find(client).EnableRepair()
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 400 {
		text := strings.Repeat(string(rune('a'+index%26)), 1+random.IntN(1<<random.IntN(16)))
		writeText(t, client, text)
		forceTailLossProbes(Find(client), index%(len(recordPrefix)+1))
		requireText(t, server, text)
	}
	require.Equal(t, len(recordPrefix), Find(client).sentPrefixSize)
	require.NoError(t, client.Close())
	_, err := server.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
}

func TestOnlyACompleteEncryptedRecordHasATailLossProbe(t *testing.T) {
	const encrypted, handshake = recordPrefix + "\x00\x02ab", "\x16\x03\x03\x00\x01a"
	for records, expected := range map[string]bool{
		encrypted: true, handshake + encrypted: true, "": false, handshake: false,
		encrypted + handshake: false, encrypted[:6]: false, encrypted + recordPrefix: false,
	} {
		require.Equal(t, expected, endsWithEncryptedRecord([]byte(records)), "%q", records)
	}
}

func TestWriteThatContradictsATailLossProbeFails(t *testing.T) {
	client, _ := connectTLS(t)
	forceTailLossProbes(Find(client), 1)
	_, err := Find(client).Write([]byte("plain text"))
	require.ErrorIs(t, err, errUnexpectedRecord)
}
