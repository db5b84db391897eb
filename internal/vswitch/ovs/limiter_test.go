package ovs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestPortWithoutPortSecurityUsesNoShareOfItsTenantAndIsNotReported(t *testing.T) {
	filtered := limitedPort{LocalPort: vswitch.LocalPort{Slot: 1, Tenant: 7}, id: "server"}
	unfiltered := limitedPort{LocalPort: vswitch.LocalPort{Slot: 2, Tenant: 7, IsUnfiltered: true}, id: "router"}
	now, ports := time.Now(), []limitedPort{filtered, unfiltered}
	limiter := connectionLimiter{limitTimes: map[limitedPort]time.Time{filtered: now, unfiltered: now}}
	limiter.setZones(ports, func(uint16) int { return 1 })
	require.NotEqual(t, limiter.usage.Zones[0].Tenant, limiter.usage.Zones[1].Tenant)
	findings := limiter.collectFindings(ports, now, nil)
	require.Equal(t, []uint16{1}, findings.limitedSlots)
	require.Len(t, findings.problems, 1)
}
