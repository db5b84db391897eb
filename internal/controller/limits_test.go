package controller_test

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// readMetric returns the value of a metric without labels.
func (f *fixture) readMetric(controller *cluster.Controller, name string) float64 {
	f.t.Helper()
	_, metrics := f.fetchMonitor(controller, "/metrics")
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	f.requireNoError(err)
	return value
}

func (f *fixture) newPost(procedure, contentType string, body io.Reader) *http.Request {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.Controllers[0].GetAPIURL()+procedure, body)
	f.requireNoError(err)
	request.Header.Set("Content-Type", contentType)
	return request
}

func addEnvelope(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func TestOversizedBodiesAreRefusedBeforeDecoding(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 1})
	httpClient := f.dial(f.Controllers[0]).httpClient
	emptyOperations := bytes.Repeat([]byte{0x12, 0}, 8_000_000)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(emptyOperations)
	f.requireNoError(compressor.Close())
	const apply, status = api.IntentServiceApplyProcedure, api.ClusterServiceGetLocalStatusProcedure
	for _, test := range []struct {
		name, procedure, contentType, encoding string
		body                                   []byte
		expected                               string
	}{
		{"binary", apply, "application/proto", "", emptyOperations, "operations has more than 65536 elements"},
		{"JSON", apply, "application/json; charset=utf-8", "", []byte(`{"operations":[` + strings.Repeat("{},", 5_000_000) + `{}]}`), "more than 65536 elements"},
		{"gRPC", apply, "application/grpc", "", addEnvelope(emptyOperations), "operations has more than 65536 elements"},
		{"gRPC-Web", apply, "application/grpc-web+proto", "", addEnvelope(emptyOperations), "operations has more than 65536 elements"},
		{"second message", apply, "application/grpc", "", append(addEnvelope(nil), addEnvelope(emptyOperations)...), "several messages"},
		{"stream", api.IntentServiceApplyStreamProcedure, "application/connect+proto", "", addEnvelope(bytes.Repeat([]byte{0x0a, 0}, 500_000)), "calls has more than 65536"},
		{"names", api.SwitchServiceVerifyProcedure, "application/proto", "", bytes.Repeat([]byte{0x0a, 0}, 4_000_000), "hypervisors has more than 65536"},
		{"status", status, "application/json", "", []byte("{" + strings.Repeat(" ", 15<<20) + "}"), "65536"},
		{"compressed", apply, "application/proto", "gzip", compressed.Bytes(), "unknown compression"},
	} {
		for _, hasLength := range []bool{true, false} {
			allocatedBytes := f.readMetric(f.Controllers[0], "go_memstats_alloc_bytes_total")
			request := f.newPost(test.procedure, test.contentType, io.MultiReader(bytes.NewReader(test.body)))
			request.Header.Set("Content-Encoding", test.encoding)
			if hasLength {
				request.ContentLength = int64(len(test.body))
			}
			response, err := httpClient.Do(request)
			_, body := f.readResponse(response, err)
			assert.Contains(t, fmt.Sprint(body, response.Header, response.Trailer), test.expected, test.name)
			// Decoding 8 million empty operations allocates about 900 MB.
			assert.Less(t, f.readMetric(f.Controllers[0], "go_memstats_alloc_bytes_total")-allocatedBytes, 64e6, test.name)
		}
	}
}

func TestStalledUploadsDoNotHoldTheWritePool(t *testing.T) {
	t.Parallel()
	const maxWriteCount = 16
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{fmt.Sprint("--max-concurrent-writes=", maxWriteCount)}})
	service := f.dial(f.Controllers[0])
	outcomes := make(chan string, 2*maxWriteCount)
	startUpload := func(sentBytes int) {
		reader, writer := io.Pipe()
		t.Cleanup(func() { writer.Close() })
		request := f.newPost(api.IntentServiceApplyProcedure, "application/proto", reader)
		request.ContentLength = apiserver.MaxRequestBytes
		go func() {
			response, err := service.httpClient.Do(request)
			if err != nil {
				outcomes <- err.Error()
				return
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			outcomes <- string(body)
		}()
		_, _ = writer.Write(make([]byte, sentBytes)) // It fails if the upload is refused.
	}
	waitForWriteCount := func(expected float64) {
		f.waitUntil(func() error {
			if count := f.readMetric(f.Controllers[0], "holdfast_concurrent_writes"); count != expected {
				return fmt.Errorf("%g writes are in progress, expected %g", count, expected)
			}
			return nil
		})
	}
	// The uploads time out after a minute, which is later than the test does.
	applyUntilAdmitted := func(request *holdfastv1.ApplyRequest) {
		f.waitUntil(func() error { return getCallError(f, service.Apply, request) })
	}
	for range 3 {
		startUpload(apiserver.MaxRequestBytes - 1)
	}
	startUpload(1)
	waitForWriteCount(4)
	mustCall(f, service.Apply, intenttest.NewRequest(putNetwork("small", "10.0.0.0/24")))

	padded := `{"operations": [{"put": {"network": {"id": "padded", "tenant": "acme", "cidrs": ["10.0.0.0/24"]}}}]}`
	padded += strings.Repeat(" ", apiserver.MaxRequestBytes-len(padded))
	f.waitUntil(func() error {
		if status, body := f.postJSON(service.httpClient, f.Controllers[0], api.IntentServiceApplyProcedure, padded); status != http.StatusOK {
			return fmt.Errorf("HTTP status %d: %s", status, body)
		}
		return nil
	})
	f.requireContains(<-outcomes, "the transfer was slower", "holdfast.v1.Refused")
	for range maxWriteCount {
		startUpload(1)
	}
	waitForWriteCount(maxWriteCount)
	applyUntilAdmitted(intenttest.NewRequest(putNetwork("last", "10.0.0.0/24")))
}

// applyLargeRouters creates routers of about 550 KB each.
func (f *fixture) applyLargeRouters(routerCount int) {
	for index := range routerCount {
		network := fmt.Sprint("routed-", index)
		router := &holdfastv1.Router{
			Id: fmt.Sprint("router-", index), Tenant: "acme",
			Interfaces: []*holdfastv1.RouterInterface{{Network: network, Ip: "10.100.100.1", Mac: "02:00:00:00:ff:01"}},
		}
		for route := range 16384 {
			router.Routes = append(router.Routes, &holdfastv1.Route{Destination: fmt.Sprintf("172.16.%d.%d/32", route>>8, route&255), NextHop: "10.100.100.100"})
		}
		f.apply(putNetwork(network, "10.100.100.0/24"), intenttest.Put(router))
	}
}

func TestListPagesAndStalledReadersAreBounded(t *testing.T) {
	t.Parallel()
	const routerCount, stalledCount = 9, 60
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.applyLargeRouters(routerCount)

	// These readers get their headers and read no body.
	transport := f.dial(f.Controllers[0]).httpClient.Transport.(*http.Transport)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	var stalled []io.Reader
	for len(stalled) < stalledCount {
		response, err := transport.RoundTrip(f.newPost(api.IntentServiceListProcedure, "application/proto", http.NoBody))
		f.requireNoError(err)
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			stalled = append(stalled, response.Body)
		}
	}
	completeCount := 0
	for _, response := range stalled {
		// An aborted response must fail, because its prefix could be a valid message.
		if body, err := io.ReadAll(response); err == nil {
			require.Greater(t, len(body), 2<<20)
			completeCount++
		}
	}
	require.Less(t, completeCount, stalledCount/4, "the controller kept the responses of stalled readers")

	grpcClient := f.dial(f.Controllers[0], connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
	var listed []*holdfastv1.Resource
	for request, isFirst := (&holdfastv1.ListRequest{Kind: "router"}), true; isFirst || request.PageToken != ""; isFirst = false {
		page := mustCall(f, grpcClient.List, request)
		listed, request.PageToken = append(listed, page.Resources...), page.NextPageToken
	}
	require.Len(t, listed, routerCount)
}

func TestIdleConnectionsLockNoClientOut(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 3, ControllerArguments: []string{"--checkpoint-log-bytes=1"}})
	_, followers := f.findRoles()
	limited, other := followers[0], followers[1]
	limited.Kill()
	limited.Command = slices.Concat([]string{"sh", "-c", `ulimit -n 256 && exec "$@"`, "sh"}, limited.Command)
	f.requireNoError(limited.Start())
	f.requireNoError(f.WaitUntilReady(f.ctx))

	tlsConfig := f.dial(limited).httpClient.Transport.(*http.Transport).TLSClientConfig
	var dials sync.WaitGroup
	for _, address := range []string{limited.APIAddress, limited.PeerAddress, limited.AgentAddress, limited.MetricsAddress} {
		dials.Go(func() {
			for index := range 300 {
				connection, err := net.Dial("tcp", address)
				if !assert.NoError(t, err) {
					return
				}
				t.Cleanup(func() { connection.Close() })
				if address == limited.APIAddress && index%3 == 0 {
					assert.NoError(t, tls.Client(connection, tlsConfig).HandshakeContext(f.ctx))
				}
			}
		})
	}
	dials.Wait()

	// The restarted peer must reconnect, to the peer listener and to the API listener.
	other.Kill()
	f.requireNoError(other.Start())
	f.waitForStatus(other, func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, limited.Name).GetStatus().GetReady() && findController(status, other.Name).GetStatus().GetReady()
	})
	f.applyLargeRouters(2) // Each checkpoint opens files.
	f.startFleet(20)
	f.waitForStatus(limited, func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, limited.Name).GetStatus().GetSessionCount() > 0
	})
	require.Less(t, f.readMetric(limited, "process_open_fds"), 220.0)
	require.Greater(t, f.readMetric(limited, "holdfast_connections_dropped_total"), 1000.0)
}
