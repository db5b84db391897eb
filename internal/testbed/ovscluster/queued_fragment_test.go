package ovscluster

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestQueuedFragmentDoesNotFollowAPortToAnotherTenant(t *testing.T) {
	testQueuedFragment(t, func(s *site, guest, _, blue *machine) *machine {
		guest.port.Network, guest.port.SecurityGroups = "blue-1", []string{"blue-open"}
		s.applyIntent(t, intenttest.Put(guest.port))
		return blue
	})
}

// The fragment expires after 15 s, so a slow change hides the bug.
func TestQueuedFragmentDoesNotFollowANetworkToAnotherTenant(t *testing.T) {
	testQueuedFragment(t, func(s *site, _, red, _ *machine) *machine {
		s.applyIntent(t, intenttest.Delete(intent.KindRouter, "red"), intenttest.Put(&holdfastv1.SecurityGroup{Id: "red-open", Tenant: "green"}),
			intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "green", Cidrs: []string{"10.0.1.0/24"}}))
		return red
	})
}

// testQueuedFragment sends guest the last fragment of a datagram from red, and then a first fragment from the result of changeTenant.
func testQueuedFragment(t *testing.T, changeTenant func(s *site, guest, red, blue *machine) *machine) {
	clustertest.RunInParallel(t)
	const fragmentSize, moreFragments = 800, 0x2000
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"))...)
	red, blue := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "blue-1", "10.0.1.10", "blue-open")
	guest := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	red.waitForPing(t, guest)
	// The senders' ports have no conntrack, which would hold the fragments back.
	for _, sender := range []*machine{red, blue} {
		sender.port.SecurityGroups, sender.port.PortSecurityDisabled = nil, true
		s.applyIntent(t, intenttest.Put(sender.port))
	}
	sendFragment := func(sender *machine, offset uint16, payload []byte) {
		header := slices.Concat([]byte{0x45, 0, 0, 0, 0, 1, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, sender.ip.AsSlice(), guest.ip.AsSlice())
		binary.BigEndian.PutUint16(header[2:], 20+fragmentSize)
		binary.BigEndian.PutUint16(header[6:], offset)
		binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
		macs := make([]net.HardwareAddr, 2)
		for index, end := range []*machine{guest, sender} {
			macs[index], _ = net.ParseMAC(end.port.Mac) // getMAC has formatted it.
		}
		sender.sendRawFrames(t, "eth0", 1, func(int) []byte { return slices.Concat(macs[0], macs[1], []byte{8, 0}, header, payload) })
	}
	receiver := guest.openEndpoint(t, guest.ip, 5000)
	sendFragment(red, fragmentSize/8, bytes.Repeat([]byte{'r'}, fragmentSize))
	time.Sleep(silenceDuration)

	sender := changeTenant(s, guest, red, blue)
	first := make([]byte, fragmentSize)
	binary.BigEndian.PutUint64(first, 5000<<48|5000<<32|2*fragmentSize<<16) // A UDP header without a checksum.
	sendFragment(sender, moreFragments, first)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(4*silenceDuration)))
	_, err := receiver.Read(make([]byte, 2*fragmentSize))
	require.Error(t, err, "a datagram has a fragment of the former tenant")
}
