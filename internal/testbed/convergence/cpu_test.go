package convergence

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// A simulated agent stands for about twenty, and a simulated transaction for hundreds. The costs are scaled
// accordingly from a master of the profile region: see journal/saturation.md.
const (
	coreCount = 2
	// timeSlice is how long a goroutine runs before it queues for a core again.
	timeSlice = 2 * time.Millisecond

	transactionCost, transactionCostPerAgent = 500 * time.Microsecond, 400 * time.Microsecond
	handshakeCost, datagramCost              = 2 * time.Millisecond, 200 * time.Microsecond
	// A write to an agent's connection costs agentWriteCost, and agentByteCost for each byte.
	agentWriteCost, agentByteCost = 100 * time.Microsecond, 200 * time.Nanosecond
)

// cpuModel is a controller's cores, with one FIFO run queue. It implements controller.SimulatedCPU.
type cpuModel struct {
	cores       chan struct{}
	countAgents func() int
	// slowdownPercent multiplies each cost. It is 0 while computation takes no time.
	slowdownPercent, usedTime atomic.Int64
}

func newCPUModel(countAgents func() int) *cpuModel {
	return &cpuModel{cores: make(chan struct{}, coreCount), countAgents: countAgents}
}

func (m *cpuModel) setSlowdown(factor float64) { m.slowdownPercent.Store(int64(100 * factor)) }

// compute blocks until the caller has had a core for cost.
func (m *cpuModel) compute(cost time.Duration) {
	for cost > 0 {
		slowdownPercent := time.Duration(m.slowdownPercent.Load())
		if slowdownPercent == 0 {
			return
		}
		duration := min(cost*slowdownPercent/100, timeSlice)
		m.cores <- struct{}{}
		time.Sleep(duration)
		<-m.cores
		m.usedTime.Add(int64(duration)) // As in a virtual machine whose host steals time.
		cost -= max(1, duration*100/slowdownPercent)
	}
}

// waitForCore delays a goroutine whose own cost is negligible.
func (m *cpuModel) waitForCore() {
	m.cores <- struct{}{}
	<-m.cores
}

func (m *cpuModel) GetCPUTime() time.Duration { return time.Duration(m.usedTime.Load()) }

func (m *cpuModel) ChargeTransaction(reachesSwitches bool) {
	cost := transactionCost
	if reachesSwitches && m.slowdownPercent.Load() != 0 {
		cost += time.Duration(m.countAgents()) * transactionCostPerAgent
	}
	m.compute(cost)
}

// meteredNetwork charges cpu for the handshakes and the writes of accepted connections, and for the agents' datagrams.
type meteredNetwork struct {
	sockets.Network
	cpu *cpuModel
}

func (n meteredNetwork) Listen(network, address string) (net.Listener, error) {
	listener, err := n.Network.Listen(network, address)
	if err != nil {
		return nil, err
	}
	return meteredListener{listener, n.cpu}, nil
}

func (n meteredNetwork) ListenDatagrams(listener net.Addr) (datagram.Socket, error) {
	socket, err := n.Network.ListenDatagrams(listener)
	if err != nil {
		return nil, err
	}
	return meteredSocket{socket, n.cpu}, nil
}

type meteredListener struct {
	net.Listener
	cpu *cpuModel
}

func (l meteredListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{Conn: accepted, cpu: l.cpu, isAgent: datagram.GetAddrPort(l.Addr()).Port() == agentPort}, nil
}

type meteredConn struct {
	net.Conn
	cpu     *cpuModel
	isAgent bool
	hasRead bool
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	switch {
	case !c.isAgent:
		c.cpu.waitForCore()
	case !c.hasRead && count > 0:
		c.hasRead = true
		c.cpu.compute(handshakeCost)
	}
	return count, err
}

func (c *meteredConn) Write(data []byte) (int, error) {
	if c.isAgent {
		c.cpu.compute(agentWriteCost + time.Duration(len(data))*agentByteCost)
	}
	return c.Conn.Write(data)
}

func (c *meteredConn) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *meteredConn) SetNoDelay(isSet bool) error {
	return c.Conn.(interface{ SetNoDelay(bool) error }).SetNoDelay(isSet)
}

type meteredSocket struct {
	datagram.Socket
	cpu *cpuModel
}

func (s meteredSocket) WritePackets(packets []datagram.Packet) (unsent []datagram.Packet) {
	if len(packets) > 0 && packets[0].Route.Remote.Port() != agentPort { // The others are progress reports, which are not scaled.
		s.cpu.compute(time.Duration(len(packets)) * datagramCost)
	}
	return s.Socket.WritePackets(packets)
}
