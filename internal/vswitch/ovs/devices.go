package ovs

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file asks the kernel about the guests' devices where Open vSwitch cannot see them: in
// another network namespace, or behind a Linux bridge. It must run in the namespace of ovs-vswitchd.

// maxDumpAttempts bounds the repetitions of a netlink dump that a concurrent change has interrupted.
const maxDumpAttempts = 5

func isRunning(device netlink.Link) bool { return device.Attrs().RawFlags&unix.IFF_RUNNING != 0 }

// examineDevices corrects the states of the guests' interfaces, and returns the sorted names of the Linux bridges that
// lead to guests. A Linux bridge with one of addresses is the host's own connection to a port, and does not count.
func examineDevices(interfaces []attachedInterface, addresses map[entry.IP][]addressDevice) (linuxBridges []string, err error) {
	devices, err := netlink.LinkList()
	for attempt := 1; errors.Is(err, netlink.ErrDumpInterrupted) && attempt < maxDumpAttempts; attempt++ {
		devices, err = netlink.LinkList()
	}
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the devices: %w", err)
	}
	byName, byIndex, runningMembers, hasAddress := map[string]netlink.Link{}, map[int]netlink.Link{}, map[int][]int{}, map[int]bool{}
	for _, device := range devices {
		attributes := device.Attrs()
		byName[attributes.Name], byIndex[attributes.Index] = device, device
		if isRunning(device) {
			runningMembers[attributes.MasterIndex] = append(runningMembers[attributes.MasterIndex], attributes.Index)
		}
	}
	for _, holders := range addresses {
		for _, holder := range holders {
			hasAddress[holder.Index] = true
		}
	}
	var moved []*attachedInterface
	for _, row := range listGuestInterfaces(interfaces) {
		device := byName[row.Name]
		if device == nil && row.isDown() && (row.Type == "internal" || row.Type == "tap") {
			moved = append(moved, row)
		}
		// The index of a veth's peer is one of this namespace only without a NetNsID.
		if device == nil || device.Type() != "veth" || device.Attrs().NetNsID >= 0 || byIndex[device.Attrs().ParentIndex] == nil {
			continue
		}
		peer := byIndex[device.Attrs().ParentIndex].Attrs()
		if master := byIndex[peer.MasterIndex]; master != nil && master.Type() == "bridge" && !hasAddress[peer.MasterIndex] {
			linuxBridges = append(linuxBridges, master.Attrs().Name)
			switch {
			case master.Attrs().RawFlags&unix.IFF_UP == 0:
				row.linuxBridgeProblem = master.Attrs().Name + ", which is down"
			case !slices.ContainsFunc(runningMembers[peer.MasterIndex], func(index int) bool { return index != peer.Index }):
				row.linuxBridgeProblem = master.Attrs().Name + ", which has no other device that is up"
			}
		}
	}
	slices.Sort(linuxBridges)
	return slices.Compact(linuxBridges), correctMovedInterfaces(moved)
}

// correctMovedInterfaces sets the state of interfaces that ovs-vswitchd has created, and reports as down because they have left its namespace.
func correctMovedInterfaces(moved []*attachedInterface) error {
	if len(moved) == 0 {
		return nil
	}
	// The kernel gives a namespace an ID here when a device moves to it.
	request := nl.NewNetlinkRequest(unix.RTM_GETNSID, unix.NLM_F_DUMP)
	family := nl.NewRtGenMsg()
	request.AddData(family)
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNSID)
	if err != nil && !errors.Is(err, nl.ErrDumpInterrupted) {
		return fmt.Errorf("list the network namespaces: %w", err)
	}
	isUp := map[string]bool{}
	for _, reply := range replies {
		attributes, err := nl.ParseRouteAttrAsMap(reply[family.Len():])
		if err != nil {
			return fmt.Errorf("parse the ID of a network namespace: %w", err)
		}
		request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_DUMP)
		request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
		request.AddData(nl.NewRtAttr(unix.IFLA_TARGET_NETNSID, attributes[unix.NETNSA_NSID].Value))
		// A namespace that has been deleted meanwhile has no devices.
		messages, _ := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
		for _, message := range messages {
			if device, err := netlink.LinkDeserialize(nil, message); err == nil && isRunning(device) {
				isUp[device.Attrs().Name] = true
			}
		}
	}
	for _, row := range moved {
		if isUp[row.Name] {
			row.setLinkState("up")
		}
	}
	return nil
}

// listKernelDevices returns the sorted names of the kernel devices among interfaces, and behind those that have an iface-id.
func listKernelDevices(interfaces []attachedInterface) (names []string) {
	for _, row := range interfaces {
		if row.isKernelDevice() {
			names = append(names, row.Name)
		}
	}
	for _, row := range listGuestInterfaces(interfaces) {
		if row.isKernelDevice() {
			names = append(names, row.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
