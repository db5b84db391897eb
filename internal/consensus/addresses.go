package consensus

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// lookupTimeout bounds the resolution of all host names for one check.
const lookupTimeout = 2 * time.Second

// resolvedAddress is one address of the member called memberName.
type resolvedAddress struct {
	memberName, address string
	endpoints           []netip.AddrPort
}

// checkResolvedAddresses returns an error if an address of one of added resolves to the IP and port of another member's.
// A host name that does not resolve is accepted, because its machine may not exist yet.
func checkResolvedAddresses(ctx context.Context, existing, added []*schema.Member) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var resolved []*resolvedAddress
	var lookups sync.WaitGroup
	addMembers := func(members []*schema.Member) {
		for _, member := range members {
			for _, address := range member.ListAddresses() {
				result := &resolvedAddress{memberName: member.Name, address: address}
				resolved = append(resolved, result)
				lookups.Go(func() { result.endpoints = resolveAddress(ctx, address) })
			}
		}
	}
	addMembers(existing)
	existingCount := len(resolved)
	addMembers(added)
	lookups.Wait()
	for index := existingCount; index < len(resolved); index++ {
		current := resolved[index]
		for _, other := range resolved[:index] {
			shared := slices.IndexFunc(current.endpoints, func(endpoint netip.AddrPort) bool { return slices.Contains(other.endpoints, endpoint) })
			if shared >= 0 && other.memberName != current.memberName {
				return fmt.Errorf("address %q of member %q is already in use by member %q: both it and %q resolve to %v",
					current.address, current.memberName, other.memberName, other.address, current.endpoints[shared])
			}
		}
	}
	return nil
}

// resolveAddress returns nil if address is malformed or its host does not resolve.
func resolveAddress(ctx context.Context, address string) (endpoints []netip.AddrPort) {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil
	}
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		endpoints = append(endpoints, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return endpoints
}
