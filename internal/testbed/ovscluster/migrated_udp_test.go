package ovscluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestSourceWithoutItsGuestSendsNoNewInboundUDP(t *testing.T) {
	clustertest.RunInParallel(t)
	g := newMovingGuest(t)
	source := g.site.hosts[0]
	g.port.MigrationTarget = "hv-1"
	g.site.applyIntent(t, intenttest.Put(g.port), intenttest.Put(&holdfastv1.SecurityRule{Id: "guest-udp", SecurityGroup: "guest", Direction: "ingress", Protocol: "udp"}))
	g.waitForTransfer(t)
	g.switchLink(t)
	ovstest.WaitUntil(t, "the source's agent knows that the interface is down", func() bool {
		return strings.Contains(fmt.Sprint(g.site.getSwitch(t, 0)), "interface guest is down")
	})

	client, server := g.openEndpoint(t, g.ip, 4000), g.peer.openEndpoint(t, g.peer.ip, 5000)
	client.requireExchange(t, server)
	ovstest.WaitUntil(t, "the source has an entry from a copy", func() bool {
		return server.canReach(t, client, silenceDuration) && strings.Contains(source.MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "udp,orig=(src=10.0.1.11,")
	})
	time.Sleep(2 * silenceDuration) // The source has 20 passes in this time.
	g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-0"))
	require.False(t, client.canReach(t, server, silenceDuration), "the deleted rule has not cut its connection")
}
