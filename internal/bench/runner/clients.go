package runner

import (
	"context"
	"math"
	"sync/atomic"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
)

// changesPerClient is the rate above which the load gets another client, so that a
// higher rate does not come with larger, cheaper messages: see journal/api-batching.md.
const changesPerClient = 2000

// clientPool spreads calls over clients in turn.
type clientPool struct {
	clients   []*client.Client
	callCount atomic.Uint64
}

// Apply implements load.Applier.
func (p *clientPool) Apply(ctx context.Context, request *holdfastv1.ApplyRequest) (uint64, error) {
	return p.clients[p.callCount.Add(1)%uint64(len(p.clients))].Apply(ctx, request)
}

// Close closes every client.
func (p *clientPool) Close() {
	for _, pooled := range p.clients {
		pooled.Close()
	}
}

// connectClients fills r.loadClients, which the caller must close, and sets r.api.
func (r *run) connectClients() error {
	clientCount := r.ClientCount
	if changes := r.workload.Changes; clientCount == 0 && len(changes) > 0 {
		rate := float64(len(changes)) / max(1, changes[len(changes)-1].At.Seconds())
		clientCount = int(math.Round(rate / changesPerClient))
	}
	for range max(1, clientCount) {
		connected, err := r.newClient(r.DisableHedging)
		if err != nil {
			return err
		}
		r.loadClients.clients = append(r.loadClients.clients, connected)
	}
	r.api = r.loadClients.clients[0]
	return nil
}

func (r *run) newClient(disableHedging bool) (*client.Client, error) {
	return r.newClientFor(r.topology.GetAPIAddresses(), disableHedging)
}

func (r *run) newClientFor(endpoints []string, disableHedging bool) (*client.Client, error) {
	files := r.topology.GetAdminFiles()
	tlsConfig, err := client.LoadTLSConfig(files.CAFile, files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Endpoints: endpoints, TLS: tlsConfig, DisableHedging: disableHedging, Dialer: r.dialer})
}
