package ovscluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestLearnedFlowsAreRepaired(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	holder, client := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	holder.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: virtualIP.String() + "/32"}}
	s.applyIntent(t, intenttest.Put(holder.port))
	holder.MustRun(t, "ip address add %s/24 dev eth0", virtualIP)
	client.waitForHolder(t, virtualIP, holder)

	host := s.hosts[0]
	const learned = "table=51,cookie=0x484c000000000000/-1"
	dumpLearned := func() string {
		output, _ := host.Run("ovs-ofctl", "-O", "OpenFlow14", "--no-stats", "--sort", "dump-flows", "br-int", learned)
		return output
	}
	expected := dumpLearned()
	require.Contains(t, expected, holder.port.Mac)
	waitForRepair := func(fault string) {
		ovstest.WaitUntil(t, "the learned flows are repaired after "+fault, func() bool { return dumpLearned() == expected })
	}
	// A restart restores no holder. The client needs its flow only when it sends an ARP request.
	relearnHolder := func() {
		ovstest.WaitUntil(t, "the holder is learned again", func() bool {
			client.MustRun(t, "ip neighbor flush all")
			_, _ = client.Run("ping -c 1 -W 1 %s", virtualIP) // The dump shows the result.
			return dumpLearned() == expected
		})
	}
	host.MustRun(t, "ovs-ofctl -O OpenFlow14 mod-flows br-int %s,actions=drop", learned)
	waitForRepair("a modification")
	host.MustRun(t, "ovs-ofctl -O OpenFlow14 del-flows br-int %s", learned)
	waitForRepair("a deletion")
	host.KillSwitch()
	require.NoError(t, host.StartSwitch())
	relearnHolder()
	s.Agents[0].Kill()
	host.KillSwitch()
	require.NoError(t, host.StartSwitch())
	require.NoError(t, s.Agents[0].Start())
	relearnHolder()

	// ovs-ctl restores flows after the agent has connected. This one is for an address that no port may hold.
	stale := strings.Replace(strings.Join(strings.Fields(expected), ","), "=0xa0001", "=0xa0009", 1)
	require.Contains(t, stale, "=0xa0009")
	host.MustRun(t, "ovs-ofctl -O OpenFlow14 add-flow br-int %s", stale)
	waitForRepair("the restoration of a stale flow")

	host.MustRun(t, "ovs-ofctl -O OpenFlow14 add-flow br-int table=51,cookie=0x484c000000000000,priority=60000,actions=NORMAL")
	waitForRepair("the addition of a foreign flow with the cookie")
	s.Agents[0].Kill()
	host.MustRun(t, "ovs-ofctl -O OpenFlow14 mod-flows br-int %s,actions=drop", learned)
	require.NoError(t, s.Agents[0].Start())
	client.waitForHolder(t, virtualIP, holder)

	// The guest announces a pair with its own MAC and then removes it, so only the agent's record can restore the delivery flow.
	const pairIP, pairMAC = "10.0.1.101", "02:aa:00:00:00:01"
	holder.port.AllowedAddressPairs = append(holder.port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: pairIP + "/32", Mac: pairMAC})
	s.applyIntent(t, intenttest.Put(holder.port))
	holder.MustRun(t, "ip link add container link eth0 up address %s type macvlan", pairMAC)
	holder.MustRun(t, "ip address add %s/32 dev container", pairIP)
	ovstest.WaitUntil(t, "the delivery flow is learned and saved", func() bool {
		_, _ = holder.Run("ping -c 1 -W 1 -I container %s", client.ip) // Its ARP request is the announcement.
		saved, _ := os.ReadFile(filepath.Join(s.Agents[0].RuntimeDirectory, "learned-br-int.json"))
		return strings.Contains(string(saved), fmt.Sprint(0x02aa00000001))
	})
	holder.MustRun(t, "ip link delete container")
	waitForDelivery := func(fault string) {
		ovstest.WaitUntil(t, "the delivery flow is restored after "+fault, func() bool { return strings.Contains(dumpLearned(), pairMAC) })
	}
	host.MustRun(t, "ovs-ofctl -O OpenFlow14 del-flows br-int %s", learned)
	waitForDelivery("a deletion")
	host.KillSwitch()
	require.NoError(t, host.StartSwitch())
	waitForDelivery("a restart")
	s.Agents[0].Kill()
	host.KillSwitch()
	require.NoError(t, host.StartSwitch())
	require.NoError(t, s.Agents[0].Start())
	waitForDelivery("a restart of the agent and the switch")
}
