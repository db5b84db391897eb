package overload

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	holdfastclient "github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var (
	binary         = flag.String("binary", "", "path of holdfast (default: a build of this source)")
	benchArguments = flag.String("bench-arguments", "--profile=nalora", "the size of the cluster and its load, as arguments of holdfast bench")
	floodDuration  = flag.Duration("flood-duration", 6*time.Second, "duration of each flood")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// deployment is the cluster of a running benchmark.
type deployment struct {
	*topology.Topology
	// hypervisor has the probe's port, and is the target of the queries.
	hypervisor string
	probeCount int
}

func (d *deployment) newHTTPClient(b testing.TB, name string) *http.Client {
	authority, err := pki.LoadAuthority(d.GetAuthorityFiles())
	require.NoError(b, err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAdmin, Name: name})
	require.NoError(b, err)
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: credentials.NewClientConfig(""), ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 256 << 10},
	}}
	b.Cleanup(client.CloseIdleConnections)
	return client
}

// waitForLeader returns the leader and its status once every registered agent is current.
func (d *deployment) waitForLeader(b *testing.B) (leader topology.Controller, status *holdfastv1.GetStatusResponse) {
	ctx, cancel := context.WithTimeout(b.Context(), 3*time.Minute)
	defer cancel()
	service := api.NewClusterServiceClient(d.newHTTPClient(b, "status"), d.Controllers[0].GetAPIURL())
	require.NoError(b, cluster.WaitUntil(ctx, func() error {
		response, err := service.GetStatus(ctx, connect.NewRequest(&holdfastv1.GetStatusRequest{}))
		if err != nil {
			return err
		}
		if status = response.Msg; status.Leader == "" || status.Agents.ConnectedCount == 0 || status.Agents.StaleCount > 0 {
			return fmt.Errorf("the cluster is not ready: %v", status.Warnings)
		}
		return nil
	}))
	return d.Controllers[slices.IndexFunc(d.Controllers, func(c topology.Controller) bool { return c.Name == status.Leader })], status
}

func startDeployment(b *testing.B) *deployment {
	if *binary == "" {
		*binary = clustertest.GetBinary(b)
	}
	directory, logFile := filepath.Join(b.TempDir(), "run"), filepath.Join(b.TempDir(), "bench.log")
	bench, err := process.Start(append([]string{*binary, "bench", "--scenario=steady", "--duration=10m", "--keep-directory", directory},
		strings.Fields(*benchArguments)...), logFile)
	require.NoError(b, err)
	b.Cleanup(bench.Kill)
	d := &deployment{}
	require.NoError(b, cluster.WaitUntil(b.Context(), func() error {
		log, _ := os.ReadFile(logFile) // An unreadable log counts as empty.
		require.True(b, bench.IsRunning(), "%s", log)
		if !bytes.Contains(log, []byte("load started")) {
			return fmt.Errorf("the load has not started: %s", log)
		}
		return nil
	}))
	d.Topology, err = topology.Load(directory)
	require.NoError(b, err)
	leader, _ := d.waitForLeader(b)
	client := d.newHTTPClient(b, "probe")
	agents, err := api.NewSwitchServiceClient(client, leader.GetAPIURL()).ListAgents(b.Context(), connect.NewRequest(&holdfastv1.ListAgentsRequest{}))
	require.NoError(b, err)
	d.hypervisor = slices.MaxFunc(agents.Msg.Agents, func(x, y *holdfastv1.AgentStatus) int { return int(x.FlowCount) - int(y.FlowCount) }).Hypervisor
	_, err = api.NewIntentServiceClient(client, leader.GetAPIURL()).Apply(b.Context(), connect.NewRequest(intenttest.NewRequest(
		intenttest.Put(&holdfastv1.Network{Id: "overload", Tenant: "overload", Cidrs: []string{"10.0.0.0/24"}}), d.newProbeOperation())))
	require.NoError(b, err)
	return d
}

func (d *deployment) newProbeOperation() *holdfastv1.Operation {
	d.probeCount++
	return intenttest.Put(&holdfastv1.Port{
		Id: "overload", Network: "overload", Hypervisor: d.hypervisor, Mac: "02:00:00:00:00:01", Ips: []string{fmt.Sprint("10.0.0.", 1+d.probeCount%2)},
	})
}

// probeChanges changes a port until ctx ends. It returns the times until its switch had each change, and the number of failures.
func (d *deployment) probeChanges(ctx context.Context, service api.IntentServiceClient) (latencies []time.Duration, failureCount int) {
	for wait.Sleep(ctx, 20*time.Millisecond) == nil {
		started, callContext := time.Now(), context.WithoutCancel(ctx)
		applied, err := service.Apply(callContext, connect.NewRequest(intenttest.NewRequest(d.newProbeOperation())))
		if err == nil {
			_, err = service.WaitForVersion(callContext, connect.NewRequest(&holdfastv1.WaitForVersionRequest{Version: applied.Msg.Version, TimeoutMs: 30_000}))
		}
		if latencies = append(latencies, time.Since(started)); err != nil {
			failureCount++
		}
	}
	slices.Sort(latencies)
	return latencies, failureCount
}

// measurePeakMemory returns the highest resident memory of any controller until ctx ends.
func (d *deployment) measurePeakMemory(ctx context.Context) (peakBytes int) {
	processes, _ := procfs.AllProcs() // Without any, the result of 0 shows the failure.
	processes = slices.DeleteFunc(processes, func(candidate procfs.Proc) bool {
		arguments, _ := candidate.CmdLine()
		return len(arguments) < 2 || arguments[1] != "controller" || !strings.Contains(strings.Join(arguments, " "), d.Directory)
	})
	for wait.Sleep(ctx, 20*time.Millisecond) == nil {
		for _, controller := range processes {
			if statistics, err := controller.Stat(); err == nil {
				peakBytes = max(peakBytes, statistics.ResidentMemory())
			}
		}
	}
	return peakBytes
}

// flood is a closed loop of callerCount callers that repeat one request.
type flood struct {
	name        string
	callerCount int
	// procedure is an API procedure, or a path of the monitoring listener if contentType is empty.
	procedure, contentType string
	body                   []byte
	// stallsUpload withholds the last byte of the request, and stallsDownload reads no response.
	stallsUpload, stallsDownload bool
	// sharesIdentity gives the probe's changes the identity of the flood, as in a cloud's control plane.
	sharesIdentity bool
	// isEarlierClient omits the schema version, so that each put is checked for the fields that it would erase.
	isEarlierClient bool
}

// call returns the HTTP status, or 0 after an error.
func (f flood) call(ctx context.Context, client *http.Client, target topology.Controller) int {
	method, url, body := http.MethodPost, target.GetAPIURL()+f.procedure, io.Reader(bytes.NewReader(f.body))
	if f.contentType == "" {
		method, url = http.MethodGet, "http://"+target.MetricsAddress+f.procedure
	}
	if f.stallsUpload {
		reader, _ := io.Pipe()
		defer context.AfterFunc(ctx, func() { reader.Close() })()
		body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(f.body[:len(f.body)-1]), reader), reader}
	}
	request, _ := http.NewRequestWithContext(ctx, method, url, body) // The method and the URL are valid.
	request.Header.Set("Content-Type", f.contentType)
	if !f.isEarlierClient {
		request.Header.Set(holdfastv1.SchemaVersionHeader, fmt.Sprint(holdfastv1.SchemaVersion))
	}
	request.ContentLength = int64(len(f.body))
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if f.stallsDownload && response.StatusCode == http.StatusOK {
		<-ctx.Done()
	} else if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT() // These messages have no field that can fail.
	return encoded
}

func addEnvelope(message []byte) []byte {
	length := len(message)
	return append([]byte{0, byte(length >> 24), byte(length >> 16), byte(length >> 8), byte(length)}, message...)
}

func (d *deployment) listFloods() []flood {
	const json, proto, stream = "application/json", "application/proto", "application/connect+proto"
	newFlood := func(name string, callerCount int, procedure, contentType string, body []byte) flood {
		return flood{name: name, callerCount: callerCount, procedure: procedure, contentType: contentType, body: body}
	}
	installed := fmt.Appendf(nil, `{"hypervisor": %q}`, d.hypervisor)
	list, emptyObject := []byte(`{"kind": "port", "page_size": 10000}`), []byte("{}")
	var networks []*holdfastv1.Operation
	for index := range 10_000 {
		networks = append(networks, intenttest.Put(&holdfastv1.Network{Id: fmt.Sprint("flood-", index), Tenant: fmt.Sprint("flood-", index%10), Cidrs: []string{"10.0.0.0/24"}}))
	}
	// Each router is valid by itself, so the request passes every check that needs no state.
	var routers []*holdfastv1.Operation
	for index := range 32 {
		router := &holdfastv1.Router{Id: fmt.Sprint("flood-", index), Tenant: "flood"}
		for route := range 16384 {
			router.Routes = append(router.Routes, &holdfastv1.Route{Destination: fmt.Sprintf("1.1.%d.%d/32", route>>8, route&255), NextHop: "1.1.1.1"})
		}
		routers = append(routers, intenttest.Put(router))
	}
	emptyJSONRoutes := `{"put":{"router":{"routes":[` + strings.Repeat("{},", 16383) + "{}]}}}"
	emptyRoutes := encodeMessage(intenttest.NewRequest(intenttest.Put(&holdfastv1.Router{Routes: slices.Repeat([]*holdfastv1.Route{{}}, 16384)})))
	emptyCalls := addEnvelope(encodeMessage(&holdfastv1.ApplyStreamRequest{Calls: slices.Repeat([]*holdfastv1.ApplyCall{{}}, 1024)}))
	group := intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "flood", Tenant: "flood"}))
	groupCalls := addEnvelope(encodeMessage(&holdfastv1.ApplyStreamRequest{Calls: slices.Repeat([]*holdfastv1.ApplyCall{{Request: group}}, 1024)}))
	var tenantNetworks []*holdfastv1.Operation
	for index := range 20_000 {
		tenantNetworks = append(tenantNetworks, intenttest.Put(&holdfastv1.Network{Id: fmt.Sprint("tenant-", index), Tenant: "flood", Cidrs: []string{"10.0.0.0/24"}}))
	}
	newTenantFlood := func(name string, callerCount int, procedure, contentType string, body []byte) flood {
		return flood{name: name, callerCount: callerCount, procedure: procedure, contentType: contentType, body: body, sharesIdentity: true}
	}
	newEarlierFlood := func(name string, callerCount int, procedure, contentType string, body []byte) flood {
		return flood{name: name, callerCount: callerCount, procedure: procedure, contentType: contentType, body: body, sharesIdentity: true, isEarlierClient: true}
	}
	return []flood{
		{name: "none"},
		newFlood("installed-flows", 300, api.SwitchServiceListFlowsProcedure, json, installed),
		newFlood("streamed-flows", 300, api.SwitchServiceStreamFlowsProcedure, "application/connect+json", addEnvelope(installed)),
		newFlood("trace", 500, api.SwitchServiceTraceProcedure, json, []byte(`{"source_port": "overload", "destination": "overload"}`)),
		newFlood("desired-flows", 500, api.SwitchServiceListFlowsProcedure, json, fmt.Appendf(nil, `{"hypervisor": %q, "desired": true}`, d.hypervisor)),
		newFlood("list", 500, api.IntentServiceListProcedure, json, list),
		newFlood("get", 5000, api.IntentServiceGetProcedure, json, []byte(`{"kind": "port", "id": "overload"}`)),
		newFlood("verify-one", 300, api.SwitchServiceVerifyProcedure, json, fmt.Appendf(nil, `{"hypervisors": [%q]}`, d.hypervisor)),
		newFlood("status", 2000, api.ClusterServiceGetStatusProcedure, json, emptyObject),
		newFlood("agents", 500, api.SwitchServiceListAgentsProcedure, json, emptyObject),
		newFlood("wait", 4000, api.IntentServiceWaitForVersionProcedure, json, []byte(`{"version": 2, "all_hypervisors": true}`)),
		newFlood("backup", 100, api.ClusterServiceBackupProcedure, stream, addEnvelope(nil)),
		newFlood("metrics", 200, "/metrics", "", nil),
		newFlood("heap-profile", 200, "/debug/pprof/heap?gc=1", "", nil),
		newFlood("empty-operations", 4, api.IntentServiceApplyProcedure, proto, bytes.Repeat([]byte{0x12, 0}, 8_000_000)),
		newFlood("empty-routes", 16, api.IntentServiceApplyProcedure, proto, bytes.Repeat(emptyRoutes, 60)),
		newFlood("empty-json-routes", 16, api.IntentServiceApplyProcedure, json, []byte(`{"operations":[`+strings.Repeat(emptyJSONRoutes+",", 59)+emptyJSONRoutes+"]}")),
		newFlood("largest-transactions", 16, api.IntentServiceApplyProcedure, proto, encodeMessage(intenttest.NewRequest(routers...))),
		newFlood("dry-runs", 100, api.IntentServiceApplyProcedure, proto, encodeMessage(&holdfastv1.ApplyRequest{Operations: networks, DryRun: true})),
		newFlood("small-transactions", 9000, api.IntentServiceApplyProcedure, json, []byte(`{"operations": [{"put": {"security_group": {"id": "flood", "tenant": "flood"}}}]}`)),
		newFlood("small-empty-operations", 4000, api.IntentServiceApplyProcedure, json, []byte(`{"operations":[`+strings.Repeat("{},", 1300)+"{}]}")),
		newFlood("large-status", 100, api.ClusterServiceGetLocalStatusProcedure, json, []byte("{"+strings.Repeat(" ", 15<<20)+"}")),
		newFlood("large-transactions", 100, api.IntentServiceApplyProcedure, proto, encodeMessage(intenttest.NewRequest(networks...))),
		newTenantFlood("tenant-calls", 9000, api.IntentServiceApplyProcedure, proto, encodeMessage(group)),
		newTenantFlood("tenant-streams", 2, api.IntentServiceApplyStreamProcedure, stream, bytes.Repeat(groupCalls, 1000)),
		newTenantFlood("tenant-large", 100, api.IntentServiceApplyProcedure, proto, encodeMessage(intenttest.NewRequest(tenantNetworks...))),
		newEarlierFlood("earlier-calls", 9000, api.IntentServiceApplyProcedure, proto, encodeMessage(group)),
		newEarlierFlood("earlier-streams", 2, api.IntentServiceApplyStreamProcedure, stream, bytes.Repeat(groupCalls, 1000)),
		newEarlierFlood("earlier-large", 100, api.IntentServiceApplyProcedure, proto, encodeMessage(intenttest.NewRequest(tenantNetworks...))),
		{name: "stalled-uploads", callerCount: 100, procedure: api.IntentServiceApplyProcedure, contentType: proto, body: make([]byte, apiserver.MaxRequestBytes), stallsUpload: true},
		{name: "stalled-lists", callerCount: 500, procedure: api.IntentServiceListProcedure, contentType: json, body: list, stallsDownload: true},
		{name: "stalled-streams", callerCount: 1000, procedure: api.IntentServiceApplyStreamProcedure, contentType: stream, body: bytes.Repeat(emptyCalls, 1000), stallsDownload: true},
		newFlood("verify-all", 100, api.SwitchServiceVerifyProcedure, json, emptyObject),
	}
}

func (d *deployment) listCombinedFloods() []flood {
	names := strings.Fields("stalled-uploads largest-transactions stalled-streams stalled-lists get wait status desired-flows backup")
	return slices.DeleteFunc(d.listFloods(), func(f flood) bool { return !slices.Contains(names, f.name) })
}

func BenchmarkFlood(b *testing.B) {
	d := startDeployment(b)
	for _, current := range d.listFloods() {
		b.Run(current.name, func(b *testing.B) { d.runFlood(b, current) })
	}
	// These fill the pools of writes, streams, reads, waits, status and responses together.
	b.Run("combined", func(b *testing.B) {
		d.runFlood(b, d.listCombinedFloods()...)
	})
	b.Run("59000-ports", func(b *testing.B) {
		d.addManyPorts(b, 59_000)
		for _, current := range d.listFloods() {
			if strings.HasPrefix(current.procedure, "/"+api.SwitchServiceName) && len(current.body) > len("{}") {
				b.Run(current.name, func(b *testing.B) { d.runFlood(b, current) })
			}
		}
	})
}

// addManyPorts gives the target of the queries about ten flows for each of portCount ports.
func (d *deployment) addManyPorts(b *testing.B, portCount int) {
	const portsPerNetwork = 1000
	leader, _ := d.waitForLeader(b)
	service := api.NewIntentServiceClient(d.newHTTPClient(b, "probe"), leader.GetAPIURL(), holdfastclient.WithSchemaVersion())
	for start := 0; start < portCount; start += portsPerNetwork {
		network := fmt.Sprint("many-", start)
		operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Network{Id: network, Tenant: network, Cidrs: []string{"10.1.0.0/16"}})}
		for index := 1; index <= portsPerNetwork; index++ {
			operations = append(operations, intenttest.Put(&holdfastv1.Port{
				Id: fmt.Sprint("many-", start+index), Network: network, Hypervisor: d.hypervisor,
				Mac: fmt.Sprintf("02:00:00:01:%02x:%02x", index>>8, index&255), Ips: []string{fmt.Sprintf("10.1.%d.%d", index>>8, index&255)},
			}))
		}
		_, err := service.Apply(b.Context(), connect.NewRequest(intenttest.NewRequest(operations...)))
		require.NoError(b, err)
	}
}

func (d *deployment) newFloodClients(b testing.TB, f flood) []*http.Client {
	if f.contentType == "" {
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: f.callerCount}}
		b.Cleanup(client.CloseIdleConnections)
		return []*http.Client{client}
	}
	clients := make([]*http.Client, 16)
	for index := range clients {
		clients[index] = d.newHTTPClient(b, "flood")
	}
	return clients
}

func (d *deployment) runFlood(b *testing.B, floods ...flood) {
	leader, before := d.waitForLeader(b)
	ctx, cancel := context.WithTimeout(b.Context(), *floodDuration)
	defer cancel()
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	statusCounts := map[int]int{}
	probeIdentity := "probe"
	for _, f := range floods {
		if f.sharesIdentity {
			probeIdentity = "flood"
		}
		clients := d.newFloodClients(b, f)
		for index := range f.callerCount {
			tasks.Go(func() {
				for ctx.Err() == nil {
					status := f.call(ctx, clients[index%len(clients)], leader)
					mutex.Lock()
					statusCounts[status]++
					mutex.Unlock()
				}
			})
		}
	}
	var peakBytes int
	tasks.Go(func() { peakBytes = d.measurePeakMemory(ctx) })
	latencies, failureCount := d.probeChanges(ctx, api.NewIntentServiceClient(d.newHTTPClient(b, probeIdentity), leader.GetAPIURL(), holdfastclient.WithSchemaVersion()))
	tasks.Wait()
	_, after := d.waitForLeader(b)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(peakBytes>>20), "peak-MiB")
	b.ReportMetric(float64(after.Term-before.Term), "elections")
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "change-p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)-1].Milliseconds()), "change-max-ms")
	b.ReportMetric(float64(failureCount), "change-failures")
	b.ReportMetric(float64(statusCounts[http.StatusOK]), "served")
	b.ReportMetric(float64(statusCounts[http.StatusServiceUnavailable]+statusCounts[http.StatusTooManyRequests]), "refused")
}
