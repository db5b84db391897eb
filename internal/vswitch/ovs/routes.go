package ovs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

// routeFindings says to which peers the switch cannot send from source.
type routeFindings struct {
	source           entry.IP
	problems         []vswitch.Problem
	unreachablePeers []entry.IP
}

var (
	tunnelDevicePattern    = regexp.MustCompile(`tunneling to (\S+) via (\S+)`)
	datapathActionsPattern = regexp.MustCompile(`Datapath actions: (\S+)`)
	markPattern            = regexp.MustCompile(`skb_mark\((0x[0-9a-f]+)`)
	serviceTypePattern     = regexp.MustCompile(`set\(tunnel\([^)]*tos=(0x[0-9a-f]+)`)
	userRoutePattern       = regexp.MustCompile(`User: (\S+) (?:MARK \d+ )?dev (\S+)`)
)

// tunnelTracer asks the switch, and the kernel if that encapsulates, what would
// become of a tunnel packet. Its methods must run in the namespace of ovs-vswitchd.
type tunnelTracer struct {
	datapath datapath
	database *database
	// source is 0 if the host's routes select it.
	source entry.IP
}

// traceTunnels sends no tunnel packet, so it says nothing about the underlay beyond this host.
func (s *Switch) traceTunnels(datapathType string, requirements vswitch.Requirements) routeFindings {
	findings := routeFindings{source: requirements.TunnelIP}
	if len(requirements.Peers) == 0 || datapathType != kernelDatapath && datapathType != userspaceDatapath {
		return findings
	}
	tracer := tunnelTracer{datapath{s.config.RunDirectory, datapathType}, s.database.Load(), requirements.TunnelIP}
	err := control.RunInNamespace(s.config.RunDirectory, func() error {
		groups, err := tracer.groupPeers(requirements.Peers)
		if err != nil {
			return err
		}
		for _, peers := range groups {
			defect, err := tracer.explainDefect(peers[0])
			if err != nil {
				return err
			}
			if defect == "" {
				continue
			}
			subject := peers[0].String()
			if len(peers) > 1 {
				subject += " and the other peers with such a route"
			}
			findings.unreachablePeers = append(findings.unreachablePeers, peers...)
			findings.problems = append(findings.problems, newProblem(vswitch.ScopePeer, "cannot send tunnel packets to %s: %s", subject, defect))
		}
		if len(findings.problems) == len(groups) {
			for index := range findings.problems {
				findings.problems[index].Scope, findings.unreachablePeers = vswitch.ScopeTunnel, nil
			}
		}
		return nil
	})
	if err != nil {
		findings.problems = append(findings.problems, newProblem(vswitch.ScopeTunnel, "cannot confirm that tunnel packets leave this host: %v", err))
	}
	return findings
}

// groupPeers returns the addresses of other hosts in prefixes, grouped so that one
// trace stands for a group: the same kinds of route, over the same devices, cover
// its members. All covering routes count, because Open vSwitch ignores some kinds.
func (t tunnelTracer) groupPeers(prefixes []entry.Prefix) ([][]entry.IP, error) {
	ownAddresses, err := listAddresses()
	if err != nil {
		return nil, err
	}
	seed, routeHashes, lengths := maphash.MakeSeed(), map[entry.Prefix]uint64{}, map[uint8]bool{}
	addRoute := func(destination string, kind ...any) {
		if parsed, err := netip.ParsePrefix(destination); err == nil && parsed.Addr().Is4() {
			prefix := entry.NewPrefix(parsed.Masked())
			routeHashes[prefix] += maphash.String(seed, fmt.Sprintln(append(kind, prefix.Length)...))
			lengths[prefix.Length] = true
		}
	}
	// With RT_FILTER_TABLE and no table, the list has the routes of all tables.
	err = netlink.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
		addRoute(route.Dst.String(), route.Table, route.Type, route.LinkIndex, route.Gw == nil, route.Via == nil, len(route.MultiPath))
		return true
	})
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the routes: %w", err)
	}
	rules, err := netlink.RuleList(netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) && !errors.Is(err, unix.EOPNOTSUPP) {
		return nil, fmt.Errorf("list the routing rules: %w", err)
	}
	for _, rule := range rules {
		addRoute(rule.Dst.String(), "rule", rule.Priority, rule.Table, rule.Type)
	}
	if t.datapath.kind == userspaceDatapath {
		output, err := control.RunCommand(t.datapath.runDirectory, "ovs/route/show")
		if err != nil {
			return nil, err
		}
		for _, match := range userRoutePattern.FindAllStringSubmatch(output, -1) {
			addRoute(match[1], match[2])
		}
	}
	groups := map[uint64][]entry.IP{}
	for _, prefix := range prefixes {
		for offset := range uint64(1) << (32 - prefix.Length) {
			peer, key := prefix.IP+entry.IP(offset), uint64(0)
			if _, isOwn := ownAddresses[peer]; isOwn || peer == t.source {
				continue
			}
			for length := range lengths {
				key += routeHashes[entry.Prefix{IP: peer &^ (^entry.IP(0) >> length), Length: length}]
			}
			groups[key] = append(groups[key], peer)
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b []entry.IP) int { return cmp.Compare(a[0], b[0]) }), nil
}

// explainDefect returns why a tunnel packet to peer would not leave the host, or "".
func (t tunnelTracer) explainDefect(peer entry.IP) (defect string, err error) {
	actions := fmt.Sprintf("set_field:%s->tun_src,set_field:%s->tun_dst,output:%d", t.source, peer, vswitch.TunnelPort)
	output, isDropped, err := t.runTrace("ofproto/trace-packet-out", t.database.bridgeName, "in_port=CONTROLLER,ip", actions)
	match := tunnelDevicePattern.FindStringSubmatch(output)
	switch {
	case err != nil:
		return "", err
	case strings.Contains(output, "native tunnel routing failed"):
		return "Open vSwitch has no route over one of its bridges (see `ovs-appctl ovs/route/show`; it may ignore multipath routes and nexthop objects)", nil
	case match != nil && strings.Contains(output, "neighbor cache miss"):
		// The next hop may be down, which is no defect of this host.
		return t.explainDeviceDefect(match[2], match[1])
	case match != nil && isDropped:
		return t.describeDrop(match[2]), nil
	case isDropped:
		return fmt.Sprintf("bridge %s drops what it outputs to %s", t.database.bridgeName, tunnelName), nil
	case t.datapath.kind == userspaceDatapath:
		return "", nil
	}
	actions = datapathActionsPattern.FindString(output)
	deviceIndex, nextHop, lookupError := lookUpTunnelRoute(t.source, peer, parseActionValue(markPattern, actions), uint8(parseActionValue(serviceTypePattern, actions)))
	if lookupError != nil {
		return fmt.Sprint("the kernel has no route: ", lookupError), nil
	}
	device, err := net.InterfaceByIndex(deviceIndex)
	if err != nil {
		return "", err
	}
	if device.Flags&net.FlagRunning == 0 {
		return fmt.Sprintf("the route uses device %s, which is down", device.Name), nil
	}
	return t.explainDeviceDefect(device.Name, nextHop.String())
}

// parseActionValue returns the number that pattern captures in the datapath's actions, or 0.
func parseActionValue(pattern *regexp.Regexp, actions string) uint32 {
	match := pattern.FindStringSubmatch(actions)
	if match == nil {
		return 0
	}
	value, _ := strconv.ParseUint(match[1], 0, 32) // The fields have at most 32 bits.
	return uint32(value)
}

// lookUpTunnelRoute asks the kernel with the keys that its Geneve driver uses, except for the source port.
// netlink.RouteGetOptions lacks some of them.
func lookUpTunnelRoute(source, peer entry.IP, mark uint32, serviceType uint8) (deviceIndex int, nextHop netip.Addr, err error) {
	const explicitCongestionBits = 3
	header := &nl.RtMsg{RtMsg: unix.RtMsg{Family: unix.AF_INET, Dst_len: 32, Src_len: 32, Tos: serviceType &^ explicitCongestionBits}}
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, 0)
	request.AddData(header)
	for kind, value := range map[int][]byte{
		unix.RTA_DST: peer.Addr().AsSlice(), unix.RTA_SRC: source.Addr().AsSlice(), unix.RTA_MARK: nl.Uint32Attr(mark),
		unix.RTA_IP_PROTO: {unix.IPPROTO_UDP}, unix.RTA_DPORT: binary.BigEndian.AppendUint16(nil, vswitch.TunnelUDPPort),
	} {
		request.AddData(nl.NewRtAttr(kind, value))
	}
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE)
	if err != nil || len(replies) == 0 {
		return 0, nextHop, cmp.Or(err, errors.New("the reply is empty"))
	}
	attributes, err := nl.ParseRouteAttrAsMap(replies[0][header.Len():])
	if err != nil || len(attributes[unix.RTA_OIF].Value) != 4 {
		return 0, nextHop, cmp.Or(err, errors.New("the reply lacks RTA_OIF"))
	}
	gateway, _ := netip.AddrFromSlice(attributes[unix.RTA_GATEWAY].Value) // It is the zero value without a gateway.
	return int(binary.NativeEndian.Uint32(attributes[unix.RTA_OIF].Value)), cmp.Or(gateway, peer.Addr()), nil
}

// explainDeviceDefect follows the ARP request for nextHop through the bridge of the route's device, if it has one.
func (t tunnelTracer) explainDeviceDefect(deviceName, nextHop string) (defect string, err error) {
	bridge, row := t.database.findInterface(deviceName)
	if bridge == nil {
		return "", nil
	}
	if bridge.getDatapathType() == kernelDatapath && row.isKernelDevice() {
		return fmt.Sprintf("the route uses device %s, whose input goes to bridge %s instead of the host", deviceName, bridge.Name), nil
	}
	device, err := net.InterfaceByName(deviceName)
	if err != nil {
		return "", err
	}
	request := fmt.Sprintf("in_port=%q,arp,dl_src=%[2]s,dl_dst=ff:ff:ff:ff:ff:ff,arp_op=1,arp_sha=%[2]s,arp_spa=%s,arp_tpa=%s", deviceName, device.HardwareAddr, t.source, nextHop)
	if _, isDropped, err := t.runTrace("ofproto/trace", bridge.Name, request); err != nil || !isDropped {
		return "", err
	}
	return t.describeDrop(deviceName), nil
}

func (t tunnelTracer) describeDrop(deviceName string) string {
	if bridge, _ := t.database.findInterface(deviceName); bridge != nil && bridge.Name == t.database.bridgeName {
		return fmt.Sprintf("the route uses device %s of the integration bridge, which forwards only for ports; move the uplink and tunnel_ip off bridge %s", deviceName, bridge.Name)
	}
	return fmt.Sprintf("the route uses device %s, whose bridge drops the packets", deviceName)
}

func (t tunnelTracer) runTrace(command string, arguments ...string) (output string, isDropped bool, err error) {
	output, err = control.RunCommand(t.datapath.runDirectory, command, arguments...)
	match := datapathActionsPattern.FindStringSubmatch(output)
	if match == nil {
		return "", false, cmp.Or(err, fmt.Errorf("the output of %s lacks the datapath actions", command))
	}
	return output, strings.HasPrefix(match[1], "drop"), nil
}
