package session

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// A hypervisor that is reached and has no Condition counts as forwarding for all its ports.
func TestWaitReturnsNoVersionWithoutItsHealth(t *testing.T) {
	const version = 5
	for name, test := range map[string]struct {
		wait      func(*Server, context.Context, uint64, []string) ([]string, []Condition)
		interrupt func(*connection)
	}{
		"a backup gets a Hello": {(*Server).WaitThroughBackups, func(c *connection) { c.continueBinding(&protocol.Hello{}) }},
		"a session ends":        {(*Server).WaitForConditions, func(c *connection) { delete(c.server.sessions, c.hypervisor) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				srv, master, health := newTestServer(), &backedUpMaster{}, &protocol.Health{}
				master.gap.Store(&gap{})
				probes := map[string]*protocol.Probe{"interrupted": {Version: version, Health: health}, "current": {Version: version, Health: health}, "lagging": {}}
				for hypervisor, probe := range probes {
					b := &binding{connection: &connection{server: srv, hypervisor: hypervisor, probe: probe, transport: &queuedConn{}}}
					b.request.Store(&bindingRequest{master: master})
					srv.sessions[hypervisor], srv.backups.byHypervisor[hypervisor] = b.connection, []*binding{b}
				}
				time.AfterFunc(time.Millisecond, func() { srv.mutex.Run(func() { test.interrupt(srv.sessions["interrupted"]) }) })
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()

				reached, conditions := test.wait(srv, ctx, version, []string{"interrupted", "current", "lagging"})
				require.Contains(t, reached, "current")
				require.NotContains(t, reached, "lagging")
				for _, hypervisor := range reached {
					require.True(t, slices.Contains(conditions, Condition{Hypervisor: hypervisor, Health: health}), "%s is reached without its health", hypervisor)
				}
			})
		})
	}
}
