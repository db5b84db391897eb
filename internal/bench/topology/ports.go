package topology

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

const (
	firstLoopbackPort = 10000
	portLimit         = 1 << 16
)

// selectPort returns a random port outside the kernel's ephemeral range, so that
// no outgoing connection takes the port of a controller while that controller is down.
func selectPort() (int, error) {
	const path = "/proc/sys/net/ipv4/ip_local_port_range"
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var first, last int
	if _, err := fmt.Sscan(string(content), &first, &last); err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	switch {
	case first > firstLoopbackPort:
		return firstLoopbackPort + rand.IntN(first-firstLoopbackPort), nil
	case last+1 < portLimit:
		return last + 1 + rand.IntN(portLimit-last-1), nil
	}
	return firstLoopbackPort + rand.IntN(portLimit-firstLoopbackPort), nil // Every port is ephemeral.
}

// PortReservations keeps other testbed processes from choosing the same
// loopback ports, also while nothing listens on them. A reservation is an
// abstract Unix socket, which the kernel releases when its process exits.
type PortReservations struct {
	locks []net.Listener
}

// ReserveFreeAddress reserves a loopback address on which nothing listens.
func (r *PortReservations) ReserveFreeAddress() (string, error) {
	var err error
	for range 1000 {
		var port int
		port, err = selectPort()
		if err != nil {
			break
		}
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		if err = r.ReserveAddress(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port: %w", err)
}

// ReserveAddress reserves address, or fails if it is reserved or in use.
func (r *PortReservations) ReserveAddress(address string) error {
	lock, err := net.Listen("unix", "@holdfast-testbed-"+address)
	if err != nil {
		return fmt.Errorf("address %s is reserved by another holdfast process: %w", address, err)
	}
	// A child that is forked while the probe is open would keep the port bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	probe, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	r.locks = append(r.locks, lock)
	return probe.Close()
}

// Release ends all reservations.
func (r *PortReservations) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
	r.locks = nil
}
