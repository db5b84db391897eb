package controller

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/controller/peers"
)

// describeRefusals returns a sentence for each cause for which this controller has recently refused connections.
func (c *controller) describeRefusals() (descriptions []string) {
	for _, refusal := range c.config.Credentials.GetRefusalLog().ListRefusals() {
		descriptions = append(descriptions, fmt.Sprintf("Connections that %s has refused on its %s address: %d, the last from %s, with the error %q.",
			c.config.Name, refusal.Listener, refusal.Count, refusal.LastAddress, refusal.LastError))
	}
	return descriptions
}

func listRefusalWarnings(reports []peers.MemberReport) (warnings []string) {
	for _, result := range reports {
		warnings = append(warnings, result.Report.GetRefusals()...)
	}
	return warnings
}
