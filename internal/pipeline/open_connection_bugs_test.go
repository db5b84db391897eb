package pipeline_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

func TestOwnerWithTheFormerHashInheritsNoConnection(t *testing.T) {
	knownbug.ExpectFailure(t, "the new owner has inherited the connection", func(t *testing.T) {
		f := &fabric{T: t, featureVersion: intent.FeatureVersion2}
		client, server := newPort(0, 1, 1, "10.0.1.10", clients), newPort(1, 1, 1, "10.0.1.50", open)
		f.installTopology(newTopology(client, server))
		received := f.requireConnected(client, server, newPacket(client, server, udp, 53))
		server.generation += entry.MaxOwner
		f.installTopology(newTopology(client, server))
		result, _ := f.sendPacket(server, received.NewReply())
		require.Equal(t, trace.Dropped, result.Verdict, "the new owner has inherited the connection")
	})
}

// cutConnection opens a UDP connection, and removes the rule of its server. It returns the client's packet as the server has received it.
func cutConnection(f *fabric, client, server *port) trace.Packet {
	f.installTopology(newTopology(client, server))
	received := f.requireConnected(client, server, newPacket(client, server, udp, 53))
	server.groups = []group{clients}
	f.installTopology(newTopology(client, server))
	f.requireDropped(client, received, server, flow.TableGroups)
	return received
}

func TestCutUDPConnectionResumesWhenItsRuleReturns(t *testing.T) {
	f := &fabric{T: t, featureVersion: intent.FeatureVersion2}
	client, server := newPort(0, 1, 1, "10.0.1.10", open), newPort(1, 1, 1, "10.0.1.50", open)
	received := cutConnection(f, client, server)
	f.requireDropped(server, received.NewReply(), server, flow.TableGroups)
	server.groups = []group{open}
	f.installTopology(newTopology(client, server))
	f.requireConnected(server, client, received.NewReply())
}

func TestCutUDPConnectionCanBeOpenedTheOtherWay(t *testing.T) {
	knownbug.ExpectFailure(t, "the rules admit the packet as a new connection", func(t *testing.T) {
		f := &fabric{T: t, featureVersion: intent.FeatureVersion2}
		client, server := newPort(0, 1, 1, "10.0.1.10", open), newPort(1, 1, 1, "10.0.1.50", open)
		result, _ := f.sendPacket(server, cutConnection(f, client, server).NewReply())
		require.Equal(t, trace.Delivered, result.Verdict, "the rules admit the packet as a new connection")
	})
}
