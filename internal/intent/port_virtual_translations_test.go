package intent_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestHoldersOfAVirtualIPHaveItsFloatingIP(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion4)
	newReservation := func(hypervisor string) *holdfastv1.Port {
		return &holdfastv1.Port{Id: "reservation", Network: "net", Mac: "02:00:00:00:00:09", Ips: []string{"10.0.0.9"}, Hypervisor: hypervisor}
	}
	floating := newFloatingIP("floating", "public", "198.51.100.9", "reservation", "")
	listAddresses := func() (addresses []string) {
		for _, translation := range state.Peek().FindResource(intent.KindPort, "port").(*intent.Port).Translations {
			addresses = append(addresses, translation.IP.String())
		}
		return addresses
	}
	own, both := []string{"198.51.100.2"}, []string{"198.51.100.2", "198.51.100.9"}
	require.NoError(t, putResources(state, newProviderNetwork("public", 0), newPairPort(false, "10.0.0.9/32"), newReservation(""), floating, newFloatingIP("own", "public", own[0], "port", "")))
	require.Equal(t, own, listAddresses())
	changes := state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion5)).Changes
	require.Equal(t, both, listAddresses())
	require.True(t, slices.ContainsFunc(changes, func(change intent.Change) bool {
		old, isPort := change.Old.(*intent.Port)
		return isPort && len(old.Translations) == 1 && len(change.New.(*intent.Port).Translations) == 2
	}))
	for index, step := range []struct {
		resource any
		expected []string
	}{
		{newReservation("hv"), own}, {newReservation(""), both},
		{newPairPort(false, "10.0.0.8/29"), own}, {newPairPort(false, "10.0.0.9/32"), both},
		{intenttest.Delete(intent.KindFloatingIP, "floating"), own}, {floating, both},
		{intenttest.Delete(intent.KindFloatingIP, "own"), both[1:]},
	} {
		require.NoError(t, putResources(state, step.resource))
		require.Equal(t, step.expected, listAddresses(), "step %d", index)
	}
}

func TestVirtualTranslationsFollowFromTheResources(t *testing.T) {
	virtualCount := 0
	for seed := range uint64(12) {
		state, generator := intent.NewState(), intenttest.NewGenerator(seed)
		for range 300 {
			intenttest.Apply(state, generator.GenerateValidRequest())
			snapshot := state.Peek()
			for resource := range snapshot.ScanResources(intent.KindPort) {
				port := resource.(*intent.Port)
				var expected []intent.Translation
				for floating := range snapshot.ScanResources(intent.KindFloatingIP) {
					translation := floating.(*intent.FloatingIP).Translation
					reserver, found := snapshot.FindResource(intent.KindPort, floating.(*intent.FloatingIP).Port).(*intent.Port)
					if !found || reserver.Hypervisor != 0 || reserver.Network != port.Network || reserver.ID == port.ID {
						continue
					}
					translation.PortIP = cmp.Or(translation.PortIP, reserver.IPs[0])
					if slices.ContainsFunc(port.Pairs, func(pair intent.AddressPair) bool {
						return pair.Prefix.Length == 32 && pair.Prefix.IP == translation.PortIP
					}) {
						expected = append(expected, translation)
					}
				}
				require.ElementsMatch(t, expected, port.Translations[len(port.ListOwnTranslations()):], "seed %d, port %s", seed, port.ID)
				virtualCount += len(expected)
			}
		}
	}
	require.Positive(t, virtualCount)
}
