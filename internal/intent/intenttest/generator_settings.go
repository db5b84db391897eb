package intenttest

import (
	"math/rand/v2"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file generates instance metadata and the settings of ports, of feature version 5.

// newSettingsGenerator returns nil below feature version 5. Its own source of randomness leaves the rest of each history as it is.
func (g *Generator) newSettingsGenerator() *Generator {
	if g.snapshot.GetFeatureVersion() < intent.FeatureVersion5 {
		return nil
	}
	return &Generator{random: rand.New(g.settingsSource)}
}

func (g *Generator) addMetadataService(network *holdfastv1.Network) {
	if settings := g.newSettingsGenerator(); settings != nil {
		if network.Metadata, network.MetadataAddress = settings.drawChance(40), ""; network.Metadata {
			network.MetadataAddress = drawElement(settings, "", "192.0.2.80")
		}
	}
}

func (g *Generator) addPortSettings(port *holdfastv1.Port) {
	if settings := g.newSettingsGenerator(); settings != nil {
		port.Disabled, port.InstanceId = settings.drawChance(5), drawElement(settings, "", "", "instance", "6f1c2a0e-9d3b-4c57-8a41-0b7e5d2f9c10")
		port.Bandwidth = drawElement(settings, nil, nil, nil, nil, nil,
			&holdfastv1.Bandwidth{EgressKbps: 100}, &holdfastv1.Bandwidth{IngressKbps: 10_000_000}, &holdfastv1.Bandwidth{EgressKbps: 2000, IngressKbps: 3000, BurstKbit: 700})
	}
}
