package responder

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// decodeRoutes reads the three option fields of a reply as a client does, and each part of the option alone.
func decodeRoutes(t *testing.T, frame []byte) (routes []entry.GuestRoute) {
	message := decodeLayer[*layers.UDP](frame).Payload
	for _, field := range [][]byte{message[240:], message[108:236], message[44:108]} {
		for ; field[0] != byte(layers.DHCPOptEnd) && field[0] != 0; field = field[2+int(field[1]):] {
			for value := field[2 : 2+int(field[1])]; field[0] == byte(layers.DHCPOptClasslessStaticRoute) && len(value) > 0; {
				size, destination := int(value[0]+7)/8, make([]byte, 4)
				require.GreaterOrEqual(t, len(value), 5+size)
				copy(destination, value[1:1+size])
				routes = append(routes, entry.GuestRoute{Destination: entry.Prefix{IP: decodeIP(destination), Length: value[0]}, NextHop: decodeIP(value[1+size : 5+size])})
				value = value[5+size:]
			}
		}
	}
	return routes
}

func TestEveryAcceptedLeaseFitsIntoTheDefaultMessageSize(t *testing.T) {
	random, acceptedCounts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 300 {
		f, cidrCount := newFixture(), 1+random.IntN(48)
		network := &holdfastv1.Network{Id: "n", Tenant: "t", Cidrs: []string{"10.0.0.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: gatewayIP.String()}}
		for index := range cidrCount {
			cidr := entry.Prefix{IP: 0x0a010000 + entry.IP(index)<<8, Length: 25}
			network.Cidrs = append(network.Cidrs, cidr.String())
			f.addRecord(entry.PartitionServices, entry.GuestRoute{Destination: cidr}.Encode())
		}
		expected := []entry.GuestRoute{{NextHop: gatewayIP}}
		for index := range entry.IP(intent.MaxDHCPRoutes) {
			route := entry.GuestRoute{Destination: entry.Prefix{IP: 0xc0a80000 + index, Length: 32}, NextHop: 0x0a010001 + entry.IP(random.IntN(cidrCount))<<8 + index}
			expected, network.Dhcp.Routes = append(expected, route), append(network.Dhcp.Routes, &holdfastv1.Route{Destination: route.Destination.String(), NextHop: route.NextHop.String()})
			f.addRecord(entry.PartitionServices, route.Encode())
		}
		for index := range uint8(intent.MaxDNSServers) {
			f.addRecord(entry.PartitionServices, entry.DNSServer{Index: index, IP: gatewayIP}.Encode())
		}
		isAccepted := intenttest.Apply(intent.NewState(), intenttest.NewRequest(intenttest.Put(network))).Result.Error == nil
		acceptedCounts[isAccepted]++
		for _, identifierLength := range []int{23, 255} {
			identifier := layers.NewDHCPOption(layers.DHCPOptClientID, bytes.Repeat([]byte{1}, identifierLength))
			frame := f.exchange(t, flow.RequestDHCP, encodeDHCPRequest(layers.DHCPMsgTypeRequest, localMAC, localIP, identifier))[0]
			require.LessOrEqual(t, int(decodeLayer[*layers.IPv4](frame).Length), defaultMessageSize)
			if routes := decodeRoutes(t, frame); isAccepted && identifierLength == 23 {
				require.Subset(t, routes, expected)
				for _, route := range expected[1:] {
					require.True(t, slices.ContainsFunc(routes, func(other entry.GuestRoute) bool {
						return other.NextHop == 0 && other.Destination.Contains(route.NextHop)
					}))
				}
			}
		}
	}
	require.Len(t, acceptedCounts, 2)
}
