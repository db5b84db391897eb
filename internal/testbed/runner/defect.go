package runner

import (
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/planted"
)

// connectLoad returns the clients that carry the load: r.loadClients, unless the run's defect is in the API.
func (r *run) connectLoad() (clients *clientPool, disconnect func(), err error) {
	if r.Defect != planted.AcknowledgeBeforeCommit {
		return &r.loadClients, func() {}, nil
	}
	credentials, err := pki.LoadCredentials(r.topology.GetServerFiles(r.topology.Controllers[0].Name))
	if err != nil {
		return nil, nil, err
	}
	proxy, err := planted.StartAPIProxy(r.api, credentials)
	if err != nil {
		return nil, nil, err
	}
	api, err := r.newClientFor([]string{proxy.Address}, false)
	if err != nil {
		proxy.Close()
		return nil, nil, err
	}
	return &clientPool{clients: []*client.Client{api}}, func() {
		api.Close()
		proxy.Close()
	}, nil
}
