package convergence

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var hypervisorCount = flag.Int("hypervisors", 100, "an even number; with more, deltas take more of the links than the controllers' probes")

// intentSize describes networks that have ports on every second hypervisor, so a change reaches half of the switches.
type intentSize struct{ hypervisorCount, networkCount, portsPerNetwork int }

// getDefaultSize gives each switch 30,000 flows.
func getDefaultSize() intentSize {
	return intentSize{hypervisorCount: *hypervisorCount, networkCount: 20, portsPerNetwork: 1000}
}

const (
	changeInterval = 10 * time.Millisecond
	// callerCount bounds the calls in progress at one second of changes. Further ones wait in the client.
	callerCount   = 100
	retryInterval = 100 * time.Millisecond
)

// load is an open-loop client: it starts changes at a fixed rate, and repeats each until it is acknowledged.
type load struct {
	*node
	client *client.Client
	// interval is the time between two changes.
	interval atomic.Int64

	mutex sync.Mutex
	// changes are in the order of their start.
	changes []*change
}

type change struct {
	operation *holdfastv1.Operation
	startedAt time.Time
	// version is 0 until the change is acknowledged.
	version uint64
	latency time.Duration
}

func (w *world) newLoad() *load {
	l := &load{node: w.newNode(pki.RoleAdmin, "client")}
	config := client.Config{TLS: l.credentials.NewClientConfig(""), Dialer: l.host.StartProcess().NewDialer(&net.Dialer{})}
	for _, c := range w.controllers {
		config.Endpoints = append(config.Endpoints, c.getAddress(apiPort))
	}
	l.interval.Store(int64(changeInterval))
	var err error
	l.client, err = client.New(config)
	require.NoError(w.t, err)
	return l
}

func getHypervisorName(index int) string { return fmt.Sprint("hv-", index) }

// putPort moves the port within its network's half of the hypervisors for each generation.
func (s intentSize) putPort(network, index, generation int) *holdfastv1.Operation {
	name := fmt.Sprint("network-", network)
	// Consecutive MACs would make snapshots more compressible than real ones.
	suffix := uint32(xxh3.HashString(fmt.Sprint(network, "-", index)))
	return intenttest.Put(&holdfastv1.Port{
		Id: fmt.Sprint("port-", network, "-", index), Network: name, SecurityGroups: []string{name},
		Hypervisor: getHypervisorName((network + 2*(index+generation)) % s.hypervisorCount),
		Mac:        net.HardwareAddr(binary.BigEndian.AppendUint32([]byte{2, 0}, suffix)).String(),
		Ips:        []string{fmt.Sprintf("10.1.%d.%d", index>>8, index&0xff)},
	})
}

func (s intentSize) putPorts(network, generation int) (operations []*holdfastv1.Operation) {
	for index := range s.portsPerNetwork {
		operations = append(operations, s.putPort(network, index, generation))
	}
	return operations
}

func (l *load) importIntent(ctx context.Context) {
	l.commit(ctx, intenttest.Repeat(l.hypervisorCount, func(index int) any {
		return &holdfastv1.Hypervisor{Id: getHypervisorName(index), TunnelIp: fmt.Sprintf("172.16.%d.%d", index/200, index%200+1)}
	})...)
	for network := range l.networkCount {
		name := fmt.Sprint("network-", network)
		l.commit(ctx, append([]*holdfastv1.Operation{
			intenttest.Put(&holdfastv1.Network{Id: name, Tenant: name, Cidrs: []string{"10.0.0.0/8"}}),
			intenttest.Put(&holdfastv1.SecurityGroup{Id: name, Tenant: name}),
			intenttest.Put(&holdfastv1.SecurityRule{Id: name, SecurityGroup: name, Direction: "ingress", RemoteGroup: name}),
		}, l.putPorts(network, 0)...)...)
	}
	require.NoError(l.t, ctx.Err(), "import")
}

// commit returns 0 if ctx ends first. Every transaction of the load is valid in any order.
func (l *load) commit(ctx context.Context, operations ...*holdfastv1.Operation) uint64 {
	for request := client.NewApplyRequest(operations...); ; {
		version, err := l.client.Apply(ctx, request)
		if err == nil || wait.Sleep(ctx, retryInterval) != nil {
			return version
		}
		if !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrOutcomeUnknown) {
			assert.NoError(l.t, err)
			return 0
		}
	}
}

// run migrates one port after another until ctx ends.
func (l *load) run(ctx context.Context) {
	backlog := make(chan *change, time.Hour/changeInterval)
	for range callerCount {
		go func() {
			for next := range backlog {
				version := l.commit(ctx, next.operation)
				l.mutex.Lock()
				next.version, next.latency = version, time.Since(next.startedAt)
				l.mutex.Unlock()
			}
		}()
	}
	defer close(backlog)
	for count := 0; wait.Sleep(ctx, time.Duration(l.interval.Load())) == nil; count++ {
		round := count / l.networkCount
		started := &change{startedAt: time.Now(), operation: l.putPort(count%l.networkCount, round%l.portsPerNetwork, 1+round/l.portsPerNetwork)}
		l.mutex.Lock()
		l.changes = append(l.changes, started)
		l.mutex.Unlock()
		backlog <- started
	}
}

// getDueVersion returns the highest version of the changes that are older than age, and the number of those without one.
func (l *load) getDueVersion(age time.Duration) (version uint64, unacknowledgedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dueCount, _ := slices.BinarySearchFunc(l.changes, time.Now().Add(-age), func(c *change, limit time.Time) int { return c.startedAt.Compare(limit) })
	for _, due := range l.changes[:dueCount] {
		version = max(version, due.version)
		if due.version == 0 {
			unacknowledgedCount++
		}
	}
	return version, unacknowledgedCount
}

// getMaxLatency returns the longest wait for an acknowledgement among the changes since start, including a wait that has not ended.
func (l *load) getMaxLatency(start time.Time) (latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, c := range l.changes {
		switch {
		case !c.startedAt.After(start):
		case c.version == 0:
			latency = max(latency, time.Since(c.startedAt))
		default:
			latency = max(latency, c.latency)
		}
	}
	return latency
}
