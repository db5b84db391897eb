package topology

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// The range lies below Linux's default ephemeral range, so that no outgoing
// connection takes the port of a controller while that controller is down.
const (
	firstLoopbackPort = 10000
	loopbackPortCount = 22000
)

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
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstLoopbackPort+rand.IntN(loopbackPortCount)))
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
