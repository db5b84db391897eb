package dial

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

// hostRecord is what the process knows about one host name.
type hostRecord struct {
	// addresses is the last answer. A failed lookup keeps it: TLS rejects an address that has changed hands.
	addresses []string
	err       error
	// lookupDone is nil unless the lookup that began at lookupStart is running.
	lookupDone  chan struct{}
	lookupStart time.Time
}

var (
	hostMutex   sync.Mutex
	hostRecords = map[string]*hostRecord{}
	// lookupHost is a variable for tests.
	lookupHost = net.DefaultResolver.LookupHost
)

// Resolve returns the IP addresses of the host in address, each with its port. If the name
// servers fail or are slow, it returns their previous answer. A lookup outlives ctx, so a
// caller with a timeout shorter than the resolver's gets the answer on a later call.
func Resolve(ctx context.Context, address string) ([]string, error) {
	host, port, isName := splitHostName(address)
	if !isName {
		return []string{address}, nil
	}
	record, started := startLookup(host)
	var timeout <-chan time.Time
	if len(started.addresses) > 0 {
		timeout = time.After(time.Until(started.lookupStart.Add(firstRedialDelay)))
	}
	select {
	case <-started.lookupDone:
	case <-timeout:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered yet", Name: host, IsTimeout: true}
	}
	hostMutex.Lock()
	defer hostMutex.Unlock()
	if len(record.addresses) == 0 {
		return nil, record.err
	}
	addresses := make([]string, len(record.addresses))
	for index, ip := range record.addresses {
		addresses[index] = net.JoinHostPort(ip, port)
	}
	return addresses, nil
}

// Prefetch resolves a new address in the background, so that it can be dialed during a later outage of the name servers.
func Prefetch(address string) {
	host, _, isName := splitHostName(address)
	hostMutex.Lock()
	isKnown := hostRecords[host] != nil && len(hostRecords[host].addresses) > 0
	hostMutex.Unlock()
	if isName && !isKnown {
		startLookup(host)
	}
}

// splitHostName finds no name in a malformed address, which the dial then reports.
func splitHostName(address string) (host, port string, isName bool) {
	host, port, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}

// startLookup joins a running lookup of host, or starts one. It also returns a copy of the record.
func startLookup(host string) (*hostRecord, hostRecord) {
	hostMutex.Lock()
	defer hostMutex.Unlock()
	record := hostRecords[host]
	if record == nil {
		record = &hostRecord{}
		hostRecords[host] = record
	}
	if record.lookupDone == nil {
		record.lookupDone, record.lookupStart = make(chan struct{}), time.Now()
		go func() {
			addresses, err := lookupHost(context.Background(), host)
			hostMutex.Lock()
			defer hostMutex.Unlock()
			if err == nil {
				record.addresses = addresses
			}
			close(record.lookupDone)
			record.err, record.lookupDone = err, nil
		}()
	}
	return record, *record
}
