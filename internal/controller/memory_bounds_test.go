package controller_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// countSurvivingWatches opens streamCount watches without reading them, and
// returns the number that then deliver more than their receive window, which the controller must have held.
func (f *fixture) countSurvivingWatches(procedure string, request *holdfastv1.WatchRequest, streamCount int) (survivorCount int) {
	transport := f.dial(f.Controllers[0]).httpClient.Transport.(*http.Transport)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}
	encoded, err := request.MarshalVT()
	f.requireNoError(err)
	var stalled []io.Reader
	for range streamCount {
		response, err := transport.RoundTrip(f.newPost(procedure, "application/connect+proto", bytes.NewReader(addEnvelope(encoded))))
		f.requireNoError(err)
		defer response.Body.Close()
		stalled = append(stalled, response.Body)
	}
	for _, body := range stalled {
		if _, err := io.CopyN(io.Discard, body, 24<<10); err == nil {
			survivorCount++
		}
	}
	return survivorCount
}

func TestUnreadWatchesAreBounded(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	version := f.apply(putHypervisor(0))
	f.applyLargeRouters(1)
	// Each holds a message of 550 KB, which counts six times against 192 MiB.
	survivorCount := f.countSurvivingWatches(api.IntentServiceWatchProcedure, &holdfastv1.WatchRequest{Kind: "router", FromVersion: &version}, 120)
	require.Positive(t, survivorCount)
	require.Less(t, survivorCount, 90)
}

func TestUnreadPortStatusWatchesAreBounded(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.ctx = t.Context()
	f.apply(intenttest.PutHypervisors(100)...)
	for index := range 8 {
		tenant := intenttest.Tenant{Name: fmt.Sprint("tenant-", index), HypervisorCount: 100, GroupCount: 1}
		f.apply(append(tenant.PutTargets(), tenant.PutPorts(0, 10_000)...)...)
	}
	// Each holds a first batch of 80,000 events, which is over 4 MiB.
	survivorCount := f.countSurvivingWatches(api.IntentServiceWatchPortStatusProcedure, &holdfastv1.WatchRequest{}, 64)
	require.Positive(t, survivorCount)
	require.Less(t, survivorCount, 56)
}

func TestAgentFramesAreBounded(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: "faulty"})
	f.requireNoError(err)
	// sendPartialFrame sends all but the last byte of a frame.
	sendPartialFrame := func() error {
		const frameBytes = 48 << 20
		connection, err := virtualtime.DialTLS(f.Controllers[0].AgentAddress, credentials.NewClientConfig(""))
		f.requireNoError(err)
		t.Cleanup(func() { connection.Close() })
		f.requireNoError(connection.SetDeadline(time.Now().Add(testTimeout)))
		_, err = connection.Write(append(protocol.AppendHeader(nil, protocol.TypeReply, frameBytes), make([]byte, frameBytes-1)...))
		return err
	}
	f.requireNoError(sendPartialFrame())
	require.Error(t, sendPartialFrame(), "the controller buffers any number of an agent's frames")
	f.startFleet(1)
}
