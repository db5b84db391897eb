package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

func TestAgentAcceptsANewNameAtAnAddressUnlessTheNameIsConfigured(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(w *world) {
		w.createNetwork()
		nameless, named := w.addHypervisor("hv-0"), w.addHypervisor("hv-1")
		nameless.config.Controllers[0].Name = ""
		nameless.startAgent()
		named.startAgent()
		w.waitForDelivery(time.Second)

		c := w.controllers[0]
		c.kill()
		c.credentials = w.issue(pki.RoleController, "successor")
		c.start(w.log)
		w.waitForDelivery(deliveryBound, nameless)
		time.Sleep(deliveryBound)
		require.Empty(w.t, named.agent.GetStatus().Master)
	})
}
