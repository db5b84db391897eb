package metadata

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The limits of each port. A request above the last three waits.
const (
	maxConnectionCount              = 32
	maxUpstreamCount                = 2
	requestsPerSecond, requestBurst = 50, 200
)

const (
	// clientTimeout is how long a request waits for the view, which a restarted agent reads after its flows have begun to forward.
	clientTimeout = 10 * time.Second
	// lingerTimeout is how long a guest has to acknowledge the end of a response.
	lingerTimeout = 10 * time.Second
)

var (
	errUnknownClient = errors.New("the agent does not know the port")
	errTooBusy       = errors.New("the port has too many requests")
)

// clientTable has the clients and their connections. The zero value is ready.
type clientTable struct {
	mutex    sync.Mutex
	clients  vswitch.MetadataClients
	ports    map[uint16]*portLimits
	isClosed bool
}

// portLimits belongs to a slot, so that a port gains nothing by further IPs.
type portLimits struct {
	connections map[*connection]bool
	requests    *rate.Limiter
	upstream    *semaphore.Weighted
}

// connection is from one client for all its life.
type connection struct {
	*net.TCPConn
	table   *clientTable
	limits  *portLimits
	address entry.IP
	// linkLocal is the guest's own address in a connection over IPv6.
	linkLocal netip.Addr
	// client is set, under the table's mutex, before identified is closed.
	client     vswitch.MetadataClient
	identified chan struct{}
}

func (t *clientTable) replace(clients vswitch.MetadataClients) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clients = clients
	for slot, limits := range t.ports {
		for current := range limits.connections {
			t.identifyConnection(current)
		}
		if len(limits.connections) == 0 && limits.requests.Tokens() >= requestBurst {
			delete(t.ports, slot)
		}
	}
}

func (t *clientTable) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for _, limits := range t.ports {
		for current := range limits.connections {
			resetConnection(current.TCPConn)
		}
	}
}

// identifyConnection resets a connection whose address has lost its client. The caller holds mutex.
func (t *clientTable) identifyConnection(c *connection) {
	switch client := t.clients[c.address]; c.client {
	case client:
	case vswitch.MetadataClient{}:
		c.client = client
		close(c.identified)
	default:
		resetConnection(c.TCPConn)
		delete(c.limits.connections, c)
	}
}

// decodeProxiedAddress returns an entry.MetadataSource.ProxiedIP, and for IPv6 the address that the switch has translated.
func decodeProxiedAddress(remote netip.Addr) (proxiedIP entry.IP, linkLocal netip.Addr) {
	if remote.Is4() {
		return entry.NewIP(remote), netip.Addr{}
	}
	proxied := entry.NewIPv6(remote)
	return entry.IP(proxied.High), entry.IPv6{High: entry.LinkLocalRange.IP.High, Low: proxied.Low}.Addr()
}

// addConnection returns nil if the port is at its limit.
func (t *clientTable) addConnection(accepted *net.TCPConn) *connection {
	address, linkLocal := decodeProxiedAddress(accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
	slot := entry.GetProxiedSlot(address)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ports == nil {
		t.ports = map[uint16]*portLimits{}
	}
	if t.ports[slot] == nil {
		t.ports[slot] = &portLimits{map[*connection]bool{}, rate.NewLimiter(requestsPerSecond, requestBurst), semaphore.NewWeighted(maxUpstreamCount)}
	}
	if len(t.ports[slot].connections) >= maxConnectionCount || t.isClosed {
		return nil
	}
	added := &connection{TCPConn: accepted, table: t, limits: t.ports[slot], address: address, linkLocal: linkLocal, identified: make(chan struct{})}
	added.limits.connections[added] = true
	t.identifyConnection(added)
	return added
}

// resetConnection discards what the kernel has not delivered yet.
func resetConnection(target *net.TCPConn) {
	_, _ = target.SetLinger(0), target.Close() // Both fail only for a closed connection.
}

// admitRequest waits until the connection's client is known and may call the upstream. The caller must then call release.
func (c *connection) admitRequest(ctx context.Context) (client vswitch.MetadataClient, release func(), err error) {
	select {
	case <-c.identified:
	case <-time.After(clientTimeout):
		return client, nil, errUnknownClient
	}
	if c.limits.requests.Wait(ctx) != nil || c.limits.upstream.Acquire(ctx, 1) != nil {
		return client, nil, errTooBusy
	}
	return c.client, func() { c.limits.upstream.Release(1) }, nil
}

// Close leaves no data to the kernel, which would retransmit it to whichever port has the address then, and outside any limit.
func (c *connection) Close() error {
	_ = c.CloseWrite() // After a failure nothing is unacknowledged.
	ctx, cancel := context.WithTimeout(context.Background(), lingerTimeout)
	defer cancel()
	for interval := time.Millisecond; c.hasUnacknowledgedData() && wait.Sleep(ctx, interval) == nil; {
		interval = min(2*interval, 100*time.Millisecond)
	}
	if ctx.Err() != nil {
		_ = c.SetLinger(0)
	}
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	delete(c.limits.connections, c)
	return c.TCPConn.Close()
}

func (c *connection) hasUnacknowledgedData() (hasData bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			// The count stays after a reset, which takes the peer's address.
			byteCount, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			_, err := unix.Getpeername(int(descriptor))
			hasData = byteCount > 0 && err == nil
		})
	}
	return hasData
}

// limitedListener resets the connections of a port above maxConnectionCount.
type limitedListener struct {
	*net.TCPListener
	table *clientTable
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if added := l.table.addConnection(accepted); added != nil {
			return added, nil
		}
		resetConnection(accepted)
	}
}
