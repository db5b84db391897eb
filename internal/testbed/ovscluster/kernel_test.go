package ovscluster

import (
	"testing"

	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// TestKernelDatapath repeats each test in a guest, where newSite uses the kernel datapath.
func TestKernelDatapath(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"ProviderNetworks":                    testProviderNetworks,
		"Gateway":                             testGateway,
		"GatewayMoves":                        testGatewayMovesWithItsConnections,
		"GatewayFailsOver":                    testGatewayFailsOverWithoutControllers,
		"FloatingIPFollowsAVirtualIP":         testFloatingIPFollowsAVirtualIP,
		"IPv6Forwarding":                      testIPv6Forwarding,
		"IPv6SecurityRules":                   testIPv6SecurityRules,
		"IPv6PortSecurity":                    testIPv6PortSecurity,
		"SLAAC":                               testSLAAC,
		"IPv6ConnectionsMigrate":              testIPv6ConnectionsMigrate,
		"OverlappingCIDR":                     testOverlappingCIDRWithoutAnInterface,
		"IPv6Gateway":                         testIPv6Gateway,
		"IPv6VirtualIP":                       testIPv6VirtualIP,
		"IPv6ProviderNetwork":                 testIPv6ProviderNetwork,
		"LinkLocalAlias":                      testLinkLocalAlias,
		"VirtualIPs":                          testVirtualIPs,
		"LiveMigration":                       testLiveMigration,
		"MoveWithoutATarget":                  testConnectionsKeepTheirDirectionInAMoveWithoutATarget,
		"LargeCache":                          testLargeCache,
		"FirstConnectionOfAHeldPort":          testFirstConnectionOfAHeldPort,
		"GuestsBoot":                          testGuestsBoot,
		"Sharing":                             testSharingBetweenTenants,
		"Metadata":                            testMetadata,
		"BandwidthLimitsAndDisabledPorts":     testBandwidthLimitsAndDisabledPorts,
		"RoutedPacketsRespectTheMTU":          testRoutedPacketsRespectTheMTU,
		"LargeDatagram":                       testLargeDatagramKeepsThePacketConnection,
		"FloatingIPKeepsFragments":            testFloatingIPKeepsFragments,
		"YoungConnectionsMigrate":             testYoungConnectionsMigrate,
		"PathMTUDiscoveryOfAServer":           testPathMTUDiscoveryOfAServer,
		"OutsideSourceIsNoMember":             testOutsideSourceIsNoMemberOfAnotherRoutingDomain,
		"ARPOfOnePortIsMetered":               testARPOfOnePortCannotExhaustTheSharedMeters,
		"FloatingIPsJoinNoFragments":          testFloatingIPsJoinNoFragmentsOfTwoTenants,
		"IndirectAttachments":                 testIndirectAttachments,
		"EnabledPortSecurity":                 testConnectionsKeepTheirDirectionWhenPortSecurityIsEnabled,
		"FloatingIPsPeerChanges":              testConnectionOfAFloatingIPEndsWithTheOtherOwner,
		"Connectivity":                        testConnectivity,
		"ConnectionsEndWithTheirOwners":       testConnectionsEndWithTheirOwners,
		"CommandsFollowTheRouteToEachPeer":    testCommandsFollowTheRouteToEachPeer,
		"TunnelAdmitsOnlyRegisteredAddresses": testTunnelAdmitsOnlyRegisteredAddresses,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			qemutest.Run(t, test, clustertest.GetBinaryVariable(t))
		})
	}
}
