package session

import (
	"context"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
)

const (
	// A new connection takes about that many of the controller's packets.
	packetsPerHandshake = 16
	// A saturated controller accepts connections that many times more slowly.
	saturatedHandshakeDivisor = 4
	// maxAcceptDelay bounds the wait in the listener's queue, which leaves a handshake 2 s of the agent's timeout.
	// The queue would otherwise grow to that timeout, and every turn would go to a connection that is about to close.
	maxAcceptDelay = 3 * time.Second
)

func getPeakHandshakeRate() rate.Limit {
	return rate.Limit(min(maxHandshakeRate, handshakeRatePerCore*runtime.GOMAXPROCS(0)))
}

// observeLink gives handshakes no more of an overloaded link than the deltas have. They would
// otherwise displace the present agents' packets, and those agents would start to dial too.
func (srv *Server) observeLink(now time.Time) {
	handshakeRate := getPeakHandshakeRate()
	isOverloaded, isFillingLink := srv.packetLimiter.GetRecentOverload(now)
	srv.isLinkOverloaded.Store(isOverloaded)
	srv.isLossFree.Store(srv.packetLimiter.IsLossFree(now))
	if isOverloaded {
		handshakeRate = min(handshakeRate, rate.Limit(srv.packetLimiter.GetRate()/packetsPerHandshake))
		if srv.config.ReportOverload != nil {
			srv.config.ReportOverload(isFillingLink)
		}
	}
	if srv.IsSaturated() {
		handshakeRate = min(handshakeRate, getPeakHandshakeRate()/saturatedHandshakeDivisor)
	}
	srv.handshakeLimiter.SetLimit(handshakeRate)
}

// admitHandshake waits for the turn of an accepted connection.
// One that its agent has closed in the listener's queue, or that has exceeded maxAcceptDelay there, gets none.
func (srv *Server) admitHandshake(ctx context.Context, accepted net.Conn) bool {
	info, err := tcpinfo.Get(lossrepair.Wrap(accepted).GetSocket())
	isExpired := err == nil && (info.State == unix.BPF_TCP_CLOSE_WAIT || time.Duration(info.Last_data_recv)*time.Millisecond > maxAcceptDelay)
	if isExpired || srv.handshakeLimiter.Wait(ctx) != nil {
		return false
	}
	srv.sender.pacer.ChargePackets(packetsPerHandshake)
	return true
}

// scheduleTailLossProbe does nothing on an overloaded link, whose queue would make every write seem lost.
func (c *connection) scheduleTailLossProbe() {
	if !c.server.isLinkOverloaded.Load() {
		c.repair.ScheduleTailLossProbe(lossrepair.GetTailLossProbeDelay(c.isLossy.Load() || !c.server.isLossFree.Load()))
	}
}
