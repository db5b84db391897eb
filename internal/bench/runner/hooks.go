package runner

import (
	"context"
	"io"

	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

// Hooks let a test replace parts of the product, to show that the checker detects their defects. Each is optional.
type Hooks struct {
	// OnClusterStarted is called after the controllers of a local run start, and before its fleets.
	OnClusterStarted func(*cluster.Cluster)
	// BeforeFault is that of scenario.Environment.
	BeforeFault func(context.Context, *cluster.Controller)
	// WrapService wraps each service that a probe calls.
	WrapService func(holdfastv1connect.IntentServiceClient) holdfastv1connect.IntentServiceClient
	// StartLoadProxy starts the endpoint that receives the load in place of the controllers.
	StartLoadProxy func(context.Context, *client.Client, *topology.Topology) (address string, proxy io.Closer, err error)
}

func (h Hooks) wrapService(service holdfastv1connect.IntentServiceClient) holdfastv1connect.IntentServiceClient {
	if h.WrapService == nil {
		return service
	}
	return h.WrapService(service)
}

// connectLoad returns the clients that carry the load: r.loadClients, unless a hook starts a proxy.
func (r *run) connectLoad(ctx context.Context) (clients *clientPool, disconnect func(), err error) {
	if r.Hooks.StartLoadProxy == nil {
		return &r.loadClients, func() {}, nil
	}
	address, proxy, err := r.Hooks.StartLoadProxy(ctx, r.api, r.topology)
	if err != nil {
		return nil, nil, err
	}
	api, err := r.newClientFor([]string{address}, false)
	if err != nil {
		proxy.Close()
		return nil, nil, err
	}
	return &clientPool{clients: []*client.Client{api}}, func() {
		api.Close()
		proxy.Close()
	}, nil
}
