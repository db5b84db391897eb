package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// Open vSwitch keeps the OpenFlow port of an interface that one transaction deletes and adds again, as libvirt does with a leftover one.
func TestReusedInterfaceNameGetsNoPacketOfItsFormerPortWithoutAnAgent(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	sender, former := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	sender.waitForPing(t, former)
	former.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", sender.ip, sender.port.Mac)
	const bfdPort = 3784
	require.True(t, sender.openEndpoint(t, sender.ip, 50000).canReach(t, former.openEndpoint(t, former.ip, bfdPort), deliveryTimeout), "a guest's own BFD passes")

	s.Agents[0].Kill()
	require.True(t, sender.canSendDatagram(t, sender.ip, former, deliveryTimeout))
	s.hosts[0].MustRun(t, "ovs-vsctl --if-exists del-port %[1]s -- add-port br-int %[1]s -- set Interface %[1]s external_ids:iface-id=blue-port", former.device)
	for range 2 { // The first round may have started before the change.
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/wait")
	}
	require.False(t, sender.canSendDatagram(t, sender.ip, former, silenceDuration), "the new interface has received for the former port")
	require.False(t, former.canSendDatagram(t, former.ip, sender, silenceDuration), "the new interface has sent as the former port")

	s.hosts[0].MustRun(t, "ovs-vsctl set Interface %s external_ids:iface-id=%s", former.device, former.port.Id)
	require.NoError(t, s.Agents[0].Start())
	sender.waitForPing(t, former)
}
