package ovscluster

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

const (
	guestKey = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA test"
	// cloudConfiguration takes the metadata address. The guest has neither an SSH server nor ifupdown.
	cloudConfiguration = `
datasource_list: [OpenStack]
datasource: {OpenStack: {metadata_urls: ["http://%s"], retries: 0}}
cloud_init_modules: [write-files, ssh]
disable_root: false
ssh_genkeytypes: []
network: {config: disabled}
system_info: {distro: debian}
`
)

// serveInstanceData answers as Nova does. Each document contains the instance ID that the proxy has sent.
func serveInstanceData(writer http.ResponseWriter, request *http.Request) {
	instanceID := request.Header.Get("X-Instance-ID")
	switch path.Base(request.URL.Path) {
	case "openstack":
		_, _ = io.WriteString(writer, "2018-08-27\nlatest")
	case "meta_data.json":
		_, _ = fmt.Fprintf(writer, `{"uuid": %q, "hostname": "guest", "public_keys": {"test": %q}}`, instanceID, guestKey)
	case "user_data":
		_, _ = fmt.Fprintf(writer, "#cloud-config\nwrite_files: [{path: /etc/motd, content: %s}]\n", instanceID)
	case "meta-data":
		_, _ = io.WriteString(writer, "local-ipv4")
	case "local-ipv4":
		_, _ = io.WriteString(writer, request.Header.Get("X-Forwarded-For"))
	default:
		http.NotFound(writer, request)
	}
}

// cloudGuest is a machine with its own root directory, and without an address until it has booted.
type cloudGuest struct {
	*machine
	// links connects the guest to one hypervisor at a time. cloud-init would ignore a bridge in the guest itself.
	links                           *machine
	packageDirectory, rootDirectory string
}

func (s *site) addCloudGuest(t *testing.T, port *holdfastv1.Port) *cloudGuest {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	packageDirectory := filepath.Join(cacheDirectory, "holdfast", "cloud-init")
	if _, err := os.Stat(packageDirectory); err != nil {
		ovstest.SkipOutsideCI(t, fmt.Sprintf("%v; run scripts/unpack-cloud-init.sh", err))
	}
	guest := &cloudGuest{&machine{Namespace: ovstest.NewNamespace(t), ip: netip.MustParseAddr(port.Ips[0]), port: port},
		&machine{Namespace: ovstest.NewNamespace(t)}, packageDirectory, t.TempDir()}
	guest.links.MustRun(t, "ip link add hub type bridge ageing_time 0 mcast_snooping 0")
	guest.links.MustRun(t, "ip link set hub addrgenmode none up")
	guest.links.MustRun(t, "ip link add guest master hub type veth peer name eth0 address %s netns %s", port.Mac, guest.GetPath())
	guest.links.MustRun(t, "ip link set guest addrgenmode none up")
	guest.MustRun(t, "ethtool -K eth0 tx off")
	guest.MustRun(t, "ip link set eth0 up")
	for index, host := range s.hosts {
		guest.links.MustRun(t, "ip link add link%d master hub type veth peer name guest netns %s", index, host.Namespace.GetPath())
		guest.links.MustRun(t, "ip link set link%d addrgenmode none up", index)
		host.Namespace.MustRun(t, "ip link set guest up")
		host.MustRun(t, "ovs-vsctl add-port br-int guest -- set Interface guest external_ids:iface-id=%s", port.Id)
	}
	ovstest.WaitUntil(t, "the links forward", func() bool { return strings.Count(guest.links.MustRun(t, "bridge link show"), "forwarding") == 3 })
	guest.links.MustRun(t, "bridge link set dev link1 state 0")
	return guest
}

// runScript ends every process that script leaves behind.
func (g *cloudGuest) runScript(t *testing.T, script string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "--pid", "--uts", "--kill-child",
		"sh", "testdata/enter_guest.sh", g.packageDirectory, g.rootDirectory, "sh", "-ec", script+"\nexit")
	var output []byte
	err := g.Enter(func() (err error) {
		output, err = command.CombinedOutput()
		return err
	})
	require.NoError(t, err, "%s", output)
	return string(output)
}

// renewLease runs the DHCP client as Debian's ifup does.
func (g *cloudGuest) renewLease(t *testing.T) {
	g.runScript(t, "dhclient -4 -1 -i -I -sf /opt/sbin/dhclient-script eth0")
}

func (g *cloudGuest) runCloudInit(t *testing.T, arguments string) {
	require.NotContains(t, g.MustRun(t, "ip route show table all"), "default")
	t.Log(g.runScript(t, fmt.Sprintf("python3 -B /scripts/run_cloud_init.py %s %s", metadataAddress, arguments)))
}

// The tenant is that of the example, except for the metadata address.
func TestCloudInitGuest(t *testing.T) {
	clustertest.RunInParallel(t)
	s, flags := newProviderSite(t), startMetadataAPI(t, serveInstanceData)
	for _, agent := range s.Agents {
		agent.Kill()
		agent.arguments = append(agent.arguments, flags...)
		require.NoError(t, agent.Start())
	}
	s.applyIntent(t, intenttest.Delete(intent.KindNetwork, "public"))
	example, err := intentfile.Read([]string{"../../../examples/cloud-guest.yaml"}, nil)
	require.NoError(t, err)
	var operations []*holdfastv1.Operation
	var network *holdfastv1.Network
	var port *holdfastv1.Port
	for _, item := range example.Items {
		operations = append(operations, item.Operation)
		if resource := item.Operation.GetPut(); resource.GetNetwork().GetMetadata() {
			network = resource.GetNetwork()
			network.MetadataAddress = metadataAddress.String()
		} else if resource.GetPort() != nil {
			port = resource.GetPort()
		}
	}

	// The guest boots without a router or a group, so that cloud-init has no route beyond its link.
	isolatedNetwork, isolatedPort := network.CloneVT(), port.CloneVT()
	isolatedNetwork.Dhcp.Gateway, isolatedPort.SecurityGroups = "", nil
	guest := s.addCloudGuest(t, port)
	s.applyIntent(t, intenttest.Put(isolatedNetwork), intenttest.Put(isolatedPort))
	s.requireCommand(t, 0, "", "wait %s", port.Id)
	guest.runScript(t, fmt.Sprintf("cat >etc/cloud/cloud.cfg <<'END'%sEND", fmt.Sprintf(cloudConfiguration, metadataAddress)))
	guest.runCloudInit(t, "init --local")
	require.Contains(t, guest.runScript(t, "cat run/cloud-init/status.json"), "DataSourceOpenStackLocal", "the stage with cloud-init's own DHCP client")
	guest.renewLease(t)
	guest.runCloudInit(t, "init")
	require.Contains(t, guest.MustRun(t, "ip address show dev eth0"), "inet 10.0.1.10/24")
	require.Contains(t, guest.runScript(t, "cat root/.ssh/authorized_keys"), guestKey)
	require.Equal(t, port.InstanceId, guest.runScript(t, "cat etc/motd"))
	require.Contains(t, guest.runScript(t, "cat run/cloud-init/instance-data.json"), `"local-ipv4": "10.0.1.10"`)

	s.applyIntent(t, operations...)
	guest.MustRun(t, "ip -4 address flush dev eth0")
	guest.renewLease(t)
	remote := &machine{Namespace: s.outside.Namespace, ip: remoteAddress, port: s.outside.port}
	guest.waitForPing(t, remote)
	clientEnd, serverEnd := guest.openPair(t, remote, 8080)
	require.Equal(t, "198.51.100.5", serverEnd.RemoteAddr().(*net.TCPAddr).IP.String())
	guest.waitForText(t, "ip -6 address show dev eth0 -tentative", port.Ips[1]+"/64", true)
	guest.waitForText(t, "ip -6 route show default", "proto ra", true)
	upstream, ipv6Remote := s.configureOutsideIPv6(t)
	upstream.MustRun(t, "ip route add 2001:db8:1::/64 via 2001:db8:100::5")
	ipv6ClientEnd, ipv6ServerEnd := guest.openPair(t, ipv6Remote, 8080)
	require.Equal(t, port.Ips[1], ipv6ServerEnd.RemoteAddr().(*net.TCPAddr).IP.String())
	downloads := []func(string){startDownload(t, serverEnd, clientEnd), startDownload(t, ipv6ServerEnd, ipv6ClientEnd)}
	requireProgress := func(stage string) {
		for index, requireDownloadProgress := range downloads {
			requireDownloadProgress(fmt.Sprintf("%s, from %s", stage, []netip.Addr{remoteAddress, ipv6Remote.ip}[index]))
		}
	}
	requireProgress("before any fault")

	leader, err := s.WaitForLeader(s.ctx)
	require.NoError(t, err)
	leader.Kill()
	requireProgress("after the crash of the leader")
	port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(port))
	ovstest.WaitUntil(t, "the target has the connections", func() bool {
		entries := s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack")
		return strings.Contains(entries, "src="+port.Ips[0]) && strings.Contains(entries, "src="+port.Ips[1])
	})
	guest.links.switchHypervisor(t)
	requireProgress("on the migration target")
	port.Hypervisor, port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(port))
	requireProgress("after the migration")
	guest.requireMetadata(t, "/latest/meta-data/local-ipv4", "10.0.1.10")
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}

// startDownload sends 4 KiB every 5 ms until the test ends. requireProgress waits for another 256 KiB.
func startDownload(t *testing.T, serverEnd, clientEnd net.Conn) (requireProgress func(stage string)) {
	var receivedBytes atomic.Int64
	go func() {
		for err := error(nil); err == nil; time.Sleep(5 * time.Millisecond) {
			_, err = serverEnd.Write(make([]byte, 4096))
		}
	}()
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			length, err := clientEnd.Read(buffer)
			if err != nil {
				return
			}
			receivedBytes.Add(int64(length))
		}
	}()
	return func(stage string) {
		t.Helper()
		expectedBytes := receivedBytes.Load() + 256<<10
		ovstest.WaitUntil(t, "the download continues "+stage, func() bool { return receivedBytes.Load() >= expectedBytes })
	}
}
