package ovs_test

import (
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// lockedWriter writes only while it holds mutex.
type lockedWriter struct {
	io.Writer
	mutex *sync.Mutex
}

func (w lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.Writer.Write(data)
}

// reopenBehindDatabaseProxy returns a mutex that stalls the messages of ovsdb-server to the Switch, and to no other client.
func (f *fixture) reopenBehindDatabaseProxy() *sync.Mutex {
	path, stall := filepath.Join(f.host.Directory, "db.sock"), new(sync.Mutex)
	server, err := net.Dial("unix", path)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = server.Close() })
	require.NoError(f.t, os.Rename(path, path+".real"))
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(f.t, err)
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	go func() {
		if client, err := listener.Accept(); err == nil {
			defer client.Close()
			// The copies end with the test.
			go func() { _, _ = io.Copy(server, client) }()
			_, _ = io.Copy(lockedWriter{client, stall}, server)
		}
	}()
	f.reopenSwitch()
	require.NoError(f.t, os.Rename(path+".real", path))
	return stall
}

func TestRestartedSwitchAcceptsNoWriteWhileItsPortNumbersAreOutdated(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addInterface(4, "red", "up")
	f.addInterface(5, "blue", "up")
	f.host.MustRun(t, "ovs-vsctl add-port br-int longer-than-an-openflow-name -- set Interface longer-than-an-openflow-name type=dummy external_ids:iface-id=green")
	stall := f.reopenBehindDatabaseProxy()
	require.True(t, f.isConnected())

	stall.Lock()
	resume := sync.OnceFunc(stall.Unlock)
	defer resume()
	f.host.KillSwitch()
	f.host.MustRun(t, "ovs-vsctl --no-wait set Interface vif4 ofport_request=5 -- set Interface vif5 ofport_request=4")
	require.NoError(t, f.host.StartSwitch())
	f.host.MustRun(t, "ovs-vsctl wait-until Interface vif5 ofport=4")
	f.requireNoWriteWithBinding("red", 4)
	resume()
	ovstest.WaitUntil(t, "the switch is connected", f.isConnected)
	ovstest.WaitUntil(t, "red has its new number", func() bool { return f.GetBindings()[entry.HashPortName("red")] == 5 })
}

// The agent has seen the new row, which has no number yet. The new process gives it that of the former one, by its name.
func TestRestartedSwitchAcceptsNoWriteWithTheBindingOfAReplacedInterface(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addInterface(1, "red", "up")
	stall := f.reopenBehindDatabaseProxy()
	f.host.KillSwitch()
	f.host.MustRun(t, "ovs-vsctl --no-wait del-port vif1 -- add-port br-int vif1 -- set Interface vif1 type=dummy ofport_request=1 external_ids:iface-id=blue")
	ovstest.WaitUntil(t, "the agent has the new row", func() bool { return f.GetInterfacePortID("vif1") == "blue" })
	stall.Lock()
	resume := sync.OnceFunc(stall.Unlock)
	defer resume()
	require.NoError(t, f.host.StartSwitch())
	f.host.MustRun(t, "ovs-vsctl wait-until Interface vif1 ofport=1")
	f.requireNoWriteWithBinding("red", 1)
	resume()
	ovstest.WaitUntil(t, "the switch is connected", f.isConnected)
	ovstest.WaitUntil(t, "only blue is bound", func() bool { return maps.Equal(f.GetBindings(), vswitch.Bindings{entry.HashPortName("blue"): 1}) })
}

func (f *fixture) isConnected() bool {
	_, err := f.Synchronize(newFence(1, 1), nil, vswitch.DryRun)
	return err == nil
}

func (f *fixture) requireNoWriteWithBinding(portID string, number uint32) {
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		require.False(f.t, f.isConnected() && f.GetBindings()[entry.HashPortName(portID)] == number, "the flows of %s would apply to another port's interface", portID)
	}
}

func TestTableThatWasCompiledBeforeARenumberingIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addInterface(4, "red", "up")
	stall := f.reopenBehindDatabaseProxy()
	compile := func() []flow.Flow {
		return []flow.Flow{flow.NewPortInput(1, f.GetBindings()[entry.HashPortName("red")])}
	}
	outdated := compile()
	stall.Lock()
	resume := sync.OnceFunc(stall.Unlock)
	defer resume()
	f.host.KillSwitch()
	ovstest.WaitUntil(t, "the switch is disconnected", func() bool { return !f.isConnected() })
	f.host.MustRun(t, "ovs-vsctl --no-wait set Interface vif4 ofport_request=5 -- add-port br-int vif0 -- set Interface vif0 type=dummy ofport_request=4")
	require.NoError(t, f.host.StartSwitch())
	f.host.MustRun(t, "ovs-vsctl wait-until Interface vif4 ofport=5")
	resume()
	ovstest.WaitUntil(t, "the switch is connected", f.isConnected)
	_, err := f.Synchronize(newFence(1, 1), outdated, vswitch.Fenced)
	require.ErrorContains(t, err, "an earlier ovs-vswitchd")
	f.synchronizeTable(newFence(1, 1), compile())
}

func TestInterfaceIsMarkedOnlyAfterItsFlowsAreInstalled(t *testing.T) {
	t.Parallel()
	f := newOwnedFixture(t, newRequirements(1, 1))
	f.addInterface(4, "port-1", "up")
	f.waitForOutput("ovs-vsctl get Interface vif4 bfd", "enable")
	f.SetInstalledBindings(f.GetBindings())
	f.host.MustRun(t, "ovs-vsctl del-port vif4 -- add-port br-int vif4 -- set Interface vif4 type=dummy external_ids:iface-id=port-2")
	ovstest.WaitUntil(t, "port-2 has the number", func() bool { return f.GetBindings()[entry.HashPortName("port-2")] == 4 })
	require.Equal(t, []uint16{1, 2}, f.Inspect(newRequirements(1, 1)).UnusableSlots)
	require.Equal(t, "{}\n", f.host.MustRun(t, "ovs-vsctl get Interface vif4 bfd"))
	f.SetInstalledBindings(f.GetBindings())
	require.Equal(t, []uint16{1}, f.Inspect(newRequirements(1, 1)).UnusableSlots)
}
