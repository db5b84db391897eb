package controller_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// testTimeout bounds one test on a machine that many test packages share.
const testTimeout = time.Minute

func TestMain(m *testing.M) { clustertest.MainWithoutLoad(m) }

// fixture is a cluster of real processes, or in virtual time of goroutines.
type fixture struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	// client is the administrator's client, with retries and failover.
	client *client.Client
	fleet  *cluster.Fleet
}

func startFixture(t *testing.T, options cluster.Options) *fixture {
	t.Helper()
	options.ControllerArguments = append(options.ControllerArguments, "--hold-down=500ms")
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	ctx, cancel := context.WithTimeout(virtualtime.WithNetwork(t.Context()), testTimeout)
	t.Cleanup(cancel)
	f.ctx = ctx
	config, err := client.LoadConfig(f.ClientConfigFile)
	f.requireNoError(err)
	config.Dialer = virtualtime.GetDialer()
	f.client, err = client.New(config)
	f.requireNoError(err)
	t.Cleanup(f.client.Close)
	return f
}

// withTest returns the fixture for a subtest.
func (f fixture) withTest(t *testing.T) *fixture {
	f.t = t
	return &f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// requireOutcome checks the code of err, or its reason if it is a refusal, and its message.
func (f *fixture) requireOutcome(err error, expected string, messageParts ...string) {
	f.t.Helper()
	if outcome := apiserver.GetOutcome(err); outcome != expected {
		f.t.Fatalf("outcome is %s (%v), expected %s", outcome, err, expected)
	}
	if err != nil {
		f.requireContains(err.Error(), messageParts...)
	}
}

func (f *fixture) requireContains(text string, parts ...string) {
	f.t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			f.t.Fatalf("expected %q in: %s", part, text)
		}
	}
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	f.requireNoError(cluster.WaitUntil(f.ctx, check))
}

// method is a unary method of a generated client.
type method[Request, Response any] func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

func tryCall[Request, Response any](f *fixture, invoke method[Request, Response], request *Request) (*Response, error) {
	response, err := invoke(f.ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func mustCall[Request, Response any](f *fixture, invoke method[Request, Response], request *Request) *Response {
	f.t.Helper()
	response, err := tryCall(f, invoke, request)
	f.requireNoError(err)
	return response
}

func getCallError[Request, Response any](f *fixture, invoke method[Request, Response], request *Request) error {
	_, err := tryCall(f, invoke, request)
	return err
}

// stubs call one controller, without retries.
type stubs struct {
	api.IntentServiceClient
	api.ClusterServiceClient
	api.SwitchServiceClient
	httpClient *http.Client
}

func (f *fixture) dial(controller *cluster.Controller, options ...connect.ClientOption) stubs {
	return f.dialAs(controller, pki.Identity{Role: pki.RoleAdmin, Name: "test"}, options...)
}

func (f *fixture) dialAs(controller *cluster.Controller, identity pki.Identity, options ...connect.ClientOption) stubs {
	f.t.Helper()
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.Issue(identity)
	f.requireNoError(err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig(""), ForceAttemptHTTP2: true, MaxConnsPerHost: 1, DialContext: virtualtime.GetDialer().DialContext}}
	f.t.Cleanup(httpClient.CloseIdleConnections)
	url, options := controller.GetAPIURL(), append(options, client.WithSchemaVersion())
	return stubs{
		api.NewIntentServiceClient(httpClient, url, options...), api.NewClusterServiceClient(httpClient, url, options...),
		api.NewSwitchServiceClient(httpClient, url, options...), httpClient,
	}
}

// apply retries until operations are applied.
func (f *fixture) apply(operations ...*holdfastv1.Operation) (version uint64) {
	f.t.Helper()
	request := client.NewApplyRequest(operations...)
	f.waitUntil(func() (err error) {
		version, err = f.client.Apply(f.ctx, request)
		return err
	})
	return version
}

func putNetwork(id, cidr string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Network{Id: id, Tenant: "acme", Cidrs: []string{cidr}})
}

func putHypervisor(index int) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Hypervisor{Id: fmt.Sprintf("hv-%d", index), TunnelIp: fmt.Sprintf("192.0.2.%d", index+1)})
}

// putPort places port-INDEX in network "shared" on hv-INDEX.
func putPort(index int) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Port{
		Id: fmt.Sprintf("port-%d", index), Network: "shared", Hypervisor: fmt.Sprintf("hv-%d", index),
		Mac: fmt.Sprintf("02:00:00:00:00:%02x", index), Ips: []string{fmt.Sprintf("10.0.0.%d", index+1)},
	})
}

// startFleet gives hypervisorCount hypervisors one port each and an agent.
func (f *fixture) startFleet(hypervisorCount int, flags ...string) {
	f.t.Helper()
	operations := []*holdfastv1.Operation{putNetwork("shared", "10.0.0.0/24")}
	for index := range hypervisorCount {
		operations = append(operations, putHypervisor(index), putPort(index))
	}
	version := f.apply(operations...)
	var err error
	f.fleet, err = f.StartFleet(f.ctx, hypervisorCount, flags...)
	f.requireNoError(err)
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, version))
}

// countSwitchWrites sums the write counters of all switches.
func (f *fixture) countSwitchWrites() (count uint64) {
	f.t.Helper()
	switches, err := f.fleet.ListSwitches(f.ctx)
	f.requireNoError(err)
	for _, state := range switches {
		count += state.Adds + state.Modifies + state.Deletes + state.IdenticalWrites + state.RejectedBatches
	}
	return count
}

// startLoad writes until the returned function is called, which fails the test
// unless every write succeeded. The writes affect no switch.
func (f *fixture) startLoad() (stop func()) {
	stopped := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for {
			if _, err := f.client.Apply(f.ctx, client.NewApplyRequest(putNetwork("load", "10.9.0.0/24"))); err != nil {
				f.t.Errorf("a write failed under load: %v", err)
				return
			}
			select {
			case <-stopped:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	stop = sync.OnceFunc(func() { close(stopped); writer.Wait() })
	f.t.Cleanup(stop)
	return stop
}

// findRoles returns the leader and the other controllers.
func (f *fixture) findRoles() (leader *cluster.Controller, followers []*cluster.Controller) {
	f.t.Helper()
	leader, err := f.WaitForLeader(f.ctx)
	f.requireNoError(err)
	for _, controller := range f.Controllers {
		if controller != leader {
			followers = append(followers, controller)
		}
	}
	return leader, followers
}

// waitForStatus returns the first status from controller that satisfies isExpected.
func (f *fixture) waitForStatus(controller *cluster.Controller, isExpected func(*holdfastv1.GetStatusResponse) bool) (status *holdfastv1.GetStatusResponse) {
	f.t.Helper()
	service := f.dial(controller)
	f.waitUntil(func() (err error) {
		if status, err = tryCall(f, service.GetStatus, &holdfastv1.GetStatusRequest{}); err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status: %v", status)
		}
		return err
	})
	return status
}

func findController(status *holdfastv1.GetStatusResponse, name string) *holdfastv1.ControllerStatus {
	for _, controller := range status.Controllers {
		if controller.Member.Name == name {
			return controller
		}
	}
	return nil
}

func (f *fixture) readResponse(response *http.Response, err error) (statusCode int, body string) {
	f.t.Helper()
	f.requireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	return response.StatusCode, string(content)
}

// fetchMonitor reads path from the metrics listener of controller.
func (f *fixture) fetchMonitor(controller *cluster.Controller, path string) (statusCode int, body string) {
	f.t.Helper()
	return f.readResponse(http.Get("http://" + controller.MetricsAddress + path))
}

func (f *fixture) postJSON(httpClient *http.Client, controller *cluster.Controller, procedure, request string) (statusCode int, body string) {
	f.t.Helper()
	return f.readResponse(httpClient.Post(controller.GetAPIURL()+procedure, "application/json", strings.NewReader(request)))
}

func (f *fixture) runHoldfast(arguments ...string) error {
	if output, err := f.RunCommand(f.ctx, arguments...); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
