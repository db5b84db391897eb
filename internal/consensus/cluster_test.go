package consensus

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { virtualtime.Main(m) }

// listMachine appends every command to a list.
type listMachine struct {
	t testing.TB
	// applyGate blocks Apply, and checkpointGate a checkpoint's WriteTo, while locked.
	applyGate, checkpointGate sync.Mutex

	mutex        sync.Mutex
	lastIndex    uint64
	lastTime     time.Time
	commands     []string
	restoreCount int
}

func (m *listMachine) Apply(entries []Entry) [][]byte {
	m.applyGate.Lock()
	defer m.applyGate.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := make([][]byte, len(entries))
	for i, entry := range entries {
		if entry.Index != m.lastIndex+1 {
			m.t.Errorf("entry %d follows entry %d", entry.Index, m.lastIndex)
		}
		m.lastIndex = entry.Index
		if entry.Command != nil {
			m.commands, m.lastTime = append(m.commands, string(entry.Command)), entry.Time
			results[i] = entry.Command
		}
	}
	return results
}

type listCheckpoint struct {
	gate     *sync.Mutex
	commands []string
}

func (c listCheckpoint) WriteTo(writer io.Writer) (int64, error) {
	c.gate.Lock()
	defer c.gate.Unlock()
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(c.commands); err != nil {
		return 0, err
	}
	return buffer.WriteTo(writer)
}

func (m *listMachine) Checkpoint() (io.WriterTo, func()) {
	return listCheckpoint{&m.checkpointGate, m.getCommands()}, func() {}
}

func (m *listMachine) Restore(index uint64, reader io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastIndex, m.commands = index, nil
	m.restoreCount++
	return gob.NewDecoder(reader).Decode(&m.commands)
}

func (m *listMachine) getCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.commands)
}

// testMember is a member across its restarts.
type testMember struct {
	*Node
	t       testing.TB
	config  Config
	address string
	// listener stays open across restarts, so that no other process can take the port.
	listener net.Listener
	// stopRejecting ends the goroutine that closes connections while the member is stopped.
	stopRejecting func()
	machine       *listMachine
}

type testCluster struct {
	t         testing.TB
	authority *pki.Authority
	configure func(*Config)
	members   []*testMember
	// acknowledged lists the commands that a proposal confirmed.
	acknowledged []string
}

// newTestCluster creates the data directories of voterCount voters without starting them.
func newTestCluster(t testing.TB, voterCount int, configure func(*Config)) *testCluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	c := &testCluster{t: t, authority: authority, configure: configure}
	for range voterCount {
		c.newMember()
	}
	for _, member := range c.members {
		require.NoError(t, Create(member.config.DataDirectory, c.getCreateOptions(member)))
	}
	return c
}

func startTestCluster(t testing.TB, voterCount int, configure func(*Config)) *testCluster {
	c := newTestCluster(t, voterCount, configure)
	startMembers(c.members...)
	c.waitForLeader()
	return c
}

func (c *testCluster) getCreateOptions(self *testMember) CreateOptions {
	options := CreateOptions{ClusterID: "test", Name: self.config.Name, RuntimeDirectory: self.config.RuntimeDirectory}
	for _, member := range c.members {
		options.Members = append(options.Members, member.describe(true))
	}
	return options
}

func (c *testCluster) newMember() *testMember {
	name := fmt.Sprintf("controller-%d", len(c.members))
	credentials, err := c.authority.Issue(pki.Identity{Role: pki.RoleController, Name: name})
	require.NoError(c.t, err)
	listener, err := virtualtime.GetNetwork().Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	directory := c.t.TempDir()
	member := &testMember{t: c.t, address: listener.Addr().String(), listener: listener, config: Config{
		Name:             name,
		DataDirectory:    filepath.Join(directory, "data"),
		RuntimeDirectory: filepath.Join(directory, "runtime"),
		Credentials:      credentials,
		DialerAdapter:    virtualtime.GetNetwork().AdaptDialer,
		Logger:           slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
	}}
	for _, seed := range c.members[:min(3, len(c.members))] {
		member.config.Seeds = append(member.config.Seeds, seed.address)
	}
	if c.configure != nil {
		c.configure(&member.config)
	}
	member.rejectConnections()
	c.t.Cleanup(func() {
		member.stop()
		member.stopRejecting()
		listener.Close()
	})
	c.members = append(c.members, member)
	return member
}

func (m *testMember) describe(isVoter bool) Member {
	return Member{Name: m.config.Name, PeerAddress: m.address, Voter: isVoter}
}

func (m *testMember) duplicateListener() net.Listener {
	if virtualtime.IsActive() { // No other process shares the simulated host.
		m.listener.Close()
		listener, err := virtualtime.GetNetwork().Listen("tcp", m.address)
		require.NoError(m.t, err)
		m.listener = listener
		return listener
	}
	file, err := m.listener.(*net.TCPListener).File()
	require.NoError(m.t, err)
	defer file.Close()
	listener, err := net.FileListener(file)
	require.NoError(m.t, err)
	return listener
}

func (m *testMember) rejectConnections() {
	listener := m.duplicateListener()
	var group sync.WaitGroup
	group.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	})
	m.stopRejecting = func() {
		listener.Close()
		group.Wait()
	}
}

func (m *testMember) start() {
	m.stopRejecting()
	m.machine = &listMachine{t: m.t, lastIndex: 1}
	config := m.config
	config.Listener = m.duplicateListener()
	if config.StateMachine == nil {
		config.StateMachine = m.machine
	}
	node, err := Start(config)
	require.NoError(m.t, err)
	m.Node = node
}

func (m *testMember) stop() {
	if m.Node == nil {
		return
	}
	require.NoError(m.t, m.Err())
	require.NoError(m.t, m.Close())
	m.Node = nil
	m.rejectConnections()
}

func startMembers(members ...*testMember) {
	for _, member := range members {
		member.start()
	}
}

func stopMembers(members ...*testMember) {
	for _, member := range members {
		member.stop()
	}
}

func (m *testMember) removeRuntimeDirectory() {
	require.NoError(m.t, os.RemoveAll(m.config.RuntimeDirectory))
}

func (m *testMember) removeDataDirectory() {
	require.NoError(m.t, os.RemoveAll(m.config.DataDirectory))
}

// saveDirectory copies path and returns a function that puts the copy back.
func saveDirectory(t testing.TB, path string) (restore func()) {
	saved := t.TempDir()
	require.NoError(t, os.CopyFS(saved, os.DirFS(path)))
	return func() {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.CopyFS(path, os.DirFS(saved)))
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func (c *testCluster) getRunningMembers() []*testMember {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return m.Node == nil })
}

// waitForLeader returns the leader and the other running members.
func (c *testCluster) waitForLeader() (leader *testMember, followers []*testMember) {
	c.t.Helper()
	waitUntil(c.t, "a leader is current", func() bool {
		followers = c.getRunningMembers()
		for i, member := range followers {
			if member.GetStatus().Leader == member.config.Name && member.GetReplicaLag().CurrentFor > 0 {
				leader, followers = member, slices.Delete(followers, i, i+1)
				return true
			}
		}
		return false
	})
	return leader, followers
}

// propose has count new commands acknowledged through member.
func (c *testCluster) propose(member *testMember, count int) {
	c.t.Helper()
	for range count {
		attempt := 0
		waitUntil(c.t, "a proposal is applied", func() bool {
			attempt++
			command := fmt.Sprintf("command-%d-%d-%064d", len(c.acknowledged), attempt, 0)
			result, err := member.Propose(c.t.Context(), []byte(command))
			if err == nil {
				require.Equal(c.t, command, string(result.Data))
				c.acknowledged = append(c.acknowledged, command)
			}
			return err == nil
		})
	}
}

// checkConvergence waits until every running member is proven, and holds the
// same commands, the acknowledged ones included.
func (c *testCluster) checkConvergence() []string {
	c.t.Helper()
	members := c.getRunningMembers()
	for _, member := range members {
		waitUntil(c.t, member.config.Name+" is proven and serves reads", func() bool {
			_, err := member.WaitForRead(context.Background())
			return err == nil && member.GetStatus().State == StateProven
		})
		applied := map[string]bool{}
		for _, command := range member.machine.getCommands() {
			require.False(c.t, applied[command], "%s applied %q twice", member.config.Name, command)
			applied[command] = true
		}
		for _, command := range c.acknowledged {
			require.True(c.t, applied[command], "%s lacks acknowledged %q", member.config.Name, command)
		}
	}
	waitUntil(c.t, "all members hold the same commands", func() bool {
		return !slices.ContainsFunc(members, func(m *testMember) bool {
			return !slices.Equal(m.machine.getCommands(), members[0].machine.getCommands())
		})
	})
	return members[0].machine.getCommands()
}

// requireRefusals checks that no member accepts a proposal or a read.
func requireRefusals(t testing.TB, members ...*testMember) {
	t.Helper()
	errs := make([]error, 2*len(members))
	var group sync.WaitGroup
	for i, member := range members {
		group.Go(func() { _, errs[2*i] = member.Propose(t.Context(), []byte("refused")) })
		group.Go(func() { _, errs[2*i+1] = member.WaitForRead(t.Context()) })
	}
	group.Wait()
	for _, err := range errs {
		require.True(t, errors.Is(err, ErrRefused) && errors.Is(err, ErrNoMajority), "expected a refusal, received %v", err)
	}
}
