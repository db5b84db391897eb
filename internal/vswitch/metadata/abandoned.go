package metadata

import (
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file resets the connections that were open when the previous agent ended. Their guests send nothing while they wait for the response.

// resetTimeout covers four transmissions of a SYN.
const resetTimeout = 10 * time.Second

// connectionRecords has an empty file for each open connection, named after its remote address. Without
// that file the guest only waits for its own timeout, so no error of the directory fails a request.
type connectionRecords struct {
	// directory is "" to keep no records.
	directory string
	// isClosed keeps the records of a stopping proxy, whose resets may not leave the Link.
	isClosed atomic.Bool
}

func (r *connectionRecords) recordState(connection net.Conn, state http.ConnState) {
	if r.directory == "" {
		return
	}
	switch path := filepath.Join(r.directory, connection.RemoteAddr().String()); {
	case state == http.StateNew:
		_, _ = os.Mkdir(r.directory, 0o700), os.WriteFile(path, nil, 0o600)
	case state == http.StateClosed && !r.isClosed.Load():
		_ = os.Remove(path)
	}
}

// TakeAbandoned returns the remote addresses of the connections of an earlier Link or process, and deletes their records.
// It must precede the Serve of a new Link.
func (p *Proxy) TakeAbandoned() (remotes []netip.AddrPort) {
	files, _ := os.ReadDir(p.records.directory) // It does not exist before the first connection.
	for _, file := range files {
		if remote, err := netip.ParseAddrPort(file.Name()); err == nil {
			remotes = append(remotes, remote)
			_ = os.Remove(filepath.Join(p.records.directory, file.Name()))
		}
	}
	return remotes
}

// resetAbandoned sends a SYN from the proxy's port at local to remote. A guest that still has that connection answers with an ACK,
// from which the kernel takes the sequence number of its reset (RFC 9293, 3.5.1). It must precede the listener on that port.
// After a failure, the guest waits for its own timeout.
func resetAbandoned(local netip.Addr, remote netip.AddrPort) {
	family, source, destination := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: local.As16(), Port: flow.MetadataTCPPort}),
		unix.Sockaddr(&unix.SockaddrInet6{Addr: remote.Addr().As16(), Port: int(remote.Port())})
	if local.Is4() {
		family, source, destination = unix.AF_INET, &unix.SockaddrInet4{Addr: local.As4(), Port: flow.MetadataTCPPort},
			&unix.SockaddrInet4{Addr: remote.Addr().As4(), Port: int(remote.Port())}
	}
	socket, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return
	}
	time.AfterFunc(resetTimeout, func() { _ = unix.Close(socket) })
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil && unix.Bind(socket, source) == nil {
		_ = unix.Connect(socket, destination) // It returns EINPROGRESS.
	}
}
