package metadata

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// The loopback addresses stand for the proxied ones of two slots.
const redAddress, blueAddress entry.IP = 127<<24 | 1<<12 | 1, 127<<24 | 2<<12 | 1

func newClient(instanceID string) vswitch.MetadataClient {
	return vswitch.MetadataClient{MetadataIdentity: entry.MetadataIdentity{InstanceID: instanceID, Tenant: "acme"}, IP: 10<<24 | 5}
}

type fixture struct {
	*Proxy
	upstream *httptest.Server
	address  string
}

func newFixture(t *testing.T, handler http.HandlerFunc) *fixture {
	f := &fixture{upstream: httptest.NewServer(handler)}
	t.Cleanup(f.upstream.Close)
	target, err := url.Parse(f.upstream.URL + "/base/")
	require.NoError(t, err)
	f.Proxy = NewProxy(Config{URL: target, Secret: []byte("key")}, slog.New(slog.DiscardHandler))
	t.Cleanup(f.Close)
	f.SetClients(vswitch.MetadataClients{redAddress: newClient("red"), blueAddress: newClient("blue")})
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	f.address = listener.Addr().String()
	go f.Serve(listener)
	return f
}

func (f *fixture) dialProxy(source entry.IP) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source.Addr(), 0))}).Dial("tcp4", f.address)
}

// sendRequest takes the request line without its version, and the rest after the Host header.
func (f *fixture) sendRequest(t *testing.T, source entry.IP, line, rest string) net.Conn {
	connection, err := f.dialProxy(source)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: guest\r\n%s", line, rest)
	require.NoError(t, err)
	return connection
}

func readResponse(t *testing.T, connection net.Conn) (status int, header http.Header, body string) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, string(content)
}

func echoInstance(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.WriteString(writer, request.Header.Get("X-Instance-ID"))
}

func TestUpstreamGetsOnlyTheProxysOwnHeaders(t *testing.T) {
	requests := make(chan string, 1)
	f := newFixture(t, func(_ http.ResponseWriter, request *http.Request) {
		var text strings.Builder
		body, _ := io.ReadAll(request.Body)
		request.Header.Del("User-Agent")
		_ = request.Header.Write(&text)
		requests <- fmt.Sprintf("%s %s\r\n%s%s", request.Method, request.RequestURI, &text, body)
	})
	readResponse(t, f.sendRequest(t, redAddress, "POST /../%2e%2e/openstack/latest/password/?a=b",
		"X-Instance-ID: blue\r\nX-Tenant-ID: other\r\nX-Metadata-Provider: p\r\nX-Forwarded-For: 10.0.0.6\r\nAccept: text/plain\r\nContent-Length: 2\r\n\r\nhi"))
	// The signature is the output of `printf red | openssl dgst -sha256 -hmac key`.
	require.Equal(t, strings.ReplaceAll(`POST /base/openstack/latest/password/?a=b
Accept: text/plain
Content-Length: 2
X-Forwarded-For: 10.0.0.5
X-Instance-Id: red
X-Instance-Id-Signature: 4a1402d65e057d9293e0c1804ccb3747fe7606963587aaf2b50d8d46eb468c3b
X-Tenant-Id: acme
hi`, "\n", "\r\n"), <-requests)
}

func TestResponsesArriveIntact(t *testing.T) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write([]byte("#cloud-config\n"))
	require.NoError(t, compressor.Close())
	f := newFixture(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/base/encoded":
			writer.Header().Set("Content-Encoding", "gzip")
			_, _ = writer.Write(compressed.Bytes())
		case "/base/missing":
			http.NotFound(writer, request)
		case "/base/huge":
			_, _ = writer.Write(make([]byte, maxResponseBytes+1))
		}
	})
	status, header, body := readResponse(t, f.sendRequest(t, redAddress, "GET /encoded", "Accept-Encoding: gzip\r\n\r\n"))
	require.Equal(t, []any{200, "gzip", compressed.String()}, []any{status, header.Get("Content-Encoding"), body})
	halfClosed := f.sendRequest(t, redAddress, "GET /empty", "\r\n")
	require.NoError(t, halfClosed.(*net.TCPConn).CloseWrite())
	status, _, body = readResponse(t, halfClosed)
	require.Equal(t, []any{200, ""}, []any{status, body})
	for path, expected := range map[string]int{"/missing": 404, "/huge": 503} {
		status, _, _ = readResponse(t, f.sendRequest(t, redAddress, "GET "+path, "\r\n"))
		require.Equal(t, expected, status, path)
	}
	status, _, _ = readResponse(t, f.sendRequest(t, redAddress, "POST /", fmt.Sprintf("Content-Length: %d\r\n\r\n%*s", maxRequestBytes+1, maxRequestBytes+1, "")))
	require.Equal(t, 413, status)
	f.upstream.Close()
	status, _, _ = readResponse(t, f.sendRequest(t, redAddress, "GET /", "\r\n"))
	require.Equal(t, 503, status, "the upstream is down")
}

func TestConnectionEndsWhenItsAddressGetsAnotherClient(t *testing.T) {
	received, release := make(chan struct{}, 3), make(chan struct{})
	f := newFixture(t, func(writer http.ResponseWriter, request *http.Request) {
		received <- struct{}{}
		<-release
		echoInstance(writer, request)
	})
	former, unchanged := f.sendRequest(t, redAddress, "GET /", "\r\n"), f.sendRequest(t, blueAddress, "GET /", "\r\n")
	<-received
	<-received
	f.SetClients(vswitch.MetadataClients{redAddress: newClient("green"), blueAddress: newClient("blue")})
	close(release)
	content, err := io.ReadAll(former)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Empty(t, content)
	_, _, body := readResponse(t, unchanged)
	require.Equal(t, "blue", body)
	_, _, body = readResponse(t, f.sendRequest(t, redAddress, "GET /", "\r\n"))
	require.Equal(t, "green", body)
}

func (f *fixture) countConnections(address entry.IP) int {
	f.clients.mutex.Lock()
	defer f.clients.mutex.Unlock()
	if limits := f.clients.ports[entry.GetProxiedSlot(address)]; limits != nil {
		return len(limits.connections)
	}
	return 0
}

func TestRequestWaitsForTheView(t *testing.T) {
	f := newFixture(t, echoInstance)
	f.SetClients(nil)
	connection := f.sendRequest(t, redAddress, "GET /", "\r\n")
	require.Eventually(t, func() bool { return f.countConnections(redAddress) == 1 }, time.Minute, time.Millisecond)
	f.SetClients(vswitch.MetadataClients{redAddress: newClient("red")})
	_, _, body := readResponse(t, connection)
	require.Equal(t, "red", body)
}

func TestOnePortHoldsFewConnectionsAndUpstreamRequests(t *testing.T) {
	var upstreamCount atomic.Int64
	release := make(chan struct{})
	f := newFixture(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Instance-ID") == "red" {
			upstreamCount.Add(1)
			<-release
		}
		echoInstance(writer, request)
	})
	var queued []net.Conn
	for range maxConnectionCount {
		queued = append(queued, f.sendRequest(t, redAddress, "GET /", "\r\n"))
	}
	require.Eventually(t, func() bool {
		return f.countConnections(redAddress) == maxConnectionCount && upstreamCount.Load() >= maxUpstreamCount
	}, time.Minute, time.Millisecond)
	excess, err := f.dialProxy(redAddress + 1) // Another IP of the same port.
	if err == nil {
		_, err = excess.Read(make([]byte, 1))
		_ = excess.Close()
	}
	_, _, body := readResponse(t, f.sendRequest(t, blueAddress, "GET /", "\r\n"))
	heldCount := upstreamCount.Load()
	close(release)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Equal(t, "blue", body)
	require.EqualValues(t, maxUpstreamCount, heldCount)
	for _, connection := range queued {
		_, _, body = readResponse(t, connection)
		require.Equal(t, "red", body)
	}
	require.Eventually(t, func() bool { return f.countConnections(redAddress) == 0 }, time.Minute, time.Millisecond)
}
