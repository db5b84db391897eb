package ovscluster

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestPortRangeFromZeroAdmitsNoFragmentOfAnotherPort(t *testing.T) {
	clustertest.RunInParallel(t)
	s, marker := newSite(t), bytes.Repeat([]byte("cut "), 8)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "low", &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp", PortMax: 1023})...)...)
	sender, receiver := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	source, destination := sender.openEndpoint(t, sender.ip, 5000), receiver.openEndpoint(t, receiver.ip, 5000)
	source.requireExchange(t, destination)
	receiver.port.SecurityGroups = []string{"low"}
	s.applyIntent(t, intenttest.Put(receiver.port))
	stop := receiver.countFrames(t, marker)
	for range 20 {
		_, err := source.WriteToUDPAddrPort(bytes.Repeat(marker, 100), destination.address)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	require.Zero(t, stop(), "fragments of the cut connection")
}

// The groups with an index 1 below or above a member's are in the same block, and those a block further have its priority.
func TestRemoteGroupsOfAllBlocksAdmitOnlyTheirMembers(t *testing.T) {
	clustertest.RunInParallel(t)
	const groupCount = 3 * entry.GroupBlockSize
	s := newSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion3})
	s.startAgents(t)
	operations := append(newTenant("red"), newGroup("red", "server")...)
	getGroupID := func(index int) string { return fmt.Sprintf("remote-%03d", index) }
	const admittedIndex, deniedIndex = groupCount - 2, groupCount - 2 - entry.GroupBlockSize
	for index := range groupCount {
		operations = append(operations, newGroup("red", getGroupID(index), &holdfastv1.SecurityRule{Direction: "egress"})...)
		if index != deniedIndex {
			operations = append(operations, intenttest.Put(&holdfastv1.SecurityRule{
				Id: "from-" + getGroupID(index), SecurityGroup: "server", Direction: "ingress", Protocol: "tcp", PortMax: 1023, RemoteGroup: getGroupID(index),
			}))
		}
	}
	// This rule puts the members of the denied group into the table.
	s.applyIntent(t, append(operations, intenttest.Put(&holdfastv1.SecurityRule{
		Id: "other-port", SecurityGroup: "server", Direction: "ingress", Protocol: "tcp", PortMin: 2000, PortMax: 2000, RemoteGroup: getGroupID(deniedIndex),
	}))...)
	server := s.addMachine(t, 0, "red-1", "10.0.1.10", "server")
	admitted, denied := s.addMachine(t, 0, "red-1", "10.0.1.11", getGroupID(admittedIndex)), s.addMachine(t, 0, "red-1", "10.0.1.12", getGroupID(deniedIndex))
	connection := admitted.requireConnection(t, server, 80)
	s.waitForCommand(t, 0, "raised", "feature-version raise 4")
	s.applyIntent(t, intenttest.Put(server.port))
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	require.NoError(t, exchangeData(connection, 1000, deliveryTimeout))
	admitted.requireConnection(t, server, 80)
	denied.requireNoConnection(t, server, 80)
}
