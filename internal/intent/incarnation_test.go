package intent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

func TestIncarnationsFromOneStateIssueDifferentNumbers(t *testing.T) {
	original := intent.NewStateAt(intent.FeatureVersion1)
	applyValid(t, original, baseIntent)
	restored, restoredAgain, forced := restoreCopy(t, original), restoreCopy(t, original), restoreCopy(t, original)
	restored.BeginIncarnation()
	restoredAgain.BeginIncarnation()
	require.Nil(t, forced.Apply(2, time.Unix(2, 0), intent.NewBeginIncarnationCommand()).Result.Error)

	command := intent.NewTransactionCommand(parseRequest(t, `
		hypervisor: {id: new, tunnel_ip: 192.0.2.9}
		network: {id: new, tenant: new}
		security_group: {id: new, tenant: new}
		router: {id: new, tenant: new}`))
	issued := map[[2]uint32]bool{}
	for position, state := range []*intent.State{original, restored, restoredAgain, forced} {
		replica, logTime := restoreCopy(t, state), time.Unix(100, int64(position))
		require.Nil(t, state.Apply(3, logTime, command).Result.Error)
		replica.Apply(3, logTime, command)
		require.Equal(t, writeCheckpoint(t, state.Snapshot()), writeCheckpoint(t, replica.Snapshot()))
		for kind := intent.KindHypervisor; kind <= intent.KindRouter; kind++ {
			issued[[2]uint32{uint32(kind), state.Peek().FindResource(kind, "new").GetMetadata().Number}] = true
		}
		issued[[2]uint32{uint32(intent.KindPort), uint32(state.Peek().FindResource(intent.KindNetwork, "new").(*intent.Network).Tag)}] = true
		issued[[2]uint32{0, state.Peek().FindResource(intent.KindNetwork, "new").GetMetadata().Tenant}] = true
		require.Equal(t, original.Peek().FindResource(intent.KindNetwork, "web"), state.Peek().FindResource(intent.KindNetwork, "web"))
	}
	require.Len(t, issued, 4*6)

	// A network keeps the tag of the incarnation that created it.
	tag := restored.Peek().FindResource(intent.KindNetwork, "new").(*intent.Network).Tag
	restored = restoreCopy(t, restored)
	restored.BeginIncarnation()
	applyValid(t, restored, baseIntent+`network: {id: new, tenant: new, cidrs: [10.0.0.0/8]}
		port: {id: new, network: new, mac: "02:00:00:00:00:01"}`)
	require.Equal(t, tag, findPort(restored, "new").NetworkTag)
	require.Zero(t, findPort(restored, "a").NetworkTag)
}

func TestBeginIncarnationKeepsLaterFeatureVersion(t *testing.T) {
	for version := intent.FeatureVersion1; version <= intent.SupportedFeatureVersion; version++ {
		state := intent.NewStateAt(version)
		require.Nil(t, state.Apply(1, time.Unix(1, 0), intent.NewBeginIncarnationCommand()).Result.Error)
		require.Equal(t, max(version, intent.FeatureVersion2), state.Peek().GetFeatureVersion())
		require.True(t, state.Peek().GetSettings().IncarnationPending)
	}
}

func TestTagFollowsTheTenantFromFeatureVersion4(t *testing.T) {
	for _, version := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		state := intent.NewStateAt(version)
		applyValid(t, state, `network: {id: net, tenant: red}
			port: {id: port, network: net, mac: "02:00:00:00:00:01"}`)
		var tags []entry.NetworkTag
		for _, tenant := range []string{"blue", "green", "blue", "red"} {
			applyValid(t, state, "network: {id: net, tenant: "+tenant+"}")
			tags = append(tags, findPort(state, "port").NetworkTag)
		}
		if version == intent.FeatureVersion3 {
			require.Equal(t, make([]entry.NetworkTag, 4), tags)
			continue
		}
		require.Equal(t, []entry.NetworkTag{tags[2], tags[1], tags[0], 0}, tags)
		require.NotContains(t, []entry.NetworkTag{0, tags[1]}, tags[0])
		require.NotZero(t, tags[1])
	}
}

func TestNetworkThatStaysSharedKeepsItsTag(t *testing.T) {
	state := intent.NewStateAt(intent.FeatureVersion4)
	applyValid(t, state, `network: {id: net, tenant: red, shared: true}
		port: {id: port, network: net, tenant: green, mac: "02:00:00:00:00:01"}`)
	applyValid(t, state, "network: {id: net, tenant: blue, shared: true}")
	require.Zero(t, findPort(state, "port").NetworkTag)
	applyValid(t, state, "network: {id: net, tenant: green}")
	require.NotZero(t, findPort(state, "port").NetworkTag)
}
