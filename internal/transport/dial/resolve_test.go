package dial

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// useNameServer replaces the resolver, and returns the address of a listener on 127.0.0.1 under a name.
func useNameServer(t *testing.T, lookup func() ([]string, error)) (address string) {
	previous := lookupHost
	hostRecords, lookupHost = map[string]*hostRecord{}, func(context.Context, string) ([]string, error) { return lookup() }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	t.Cleanup(func() {
		listener.Close()
		waitForLookup()
		lookupHost = previous
	})
	return "controller.test:" + port
}

func waitForLookup() {
	hostMutex.Lock()
	done := hostRecords["controller.test"].lookupDone
	hostMutex.Unlock()
	if done != nil {
		<-done
	}
}

func dialOnce(t *testing.T, address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	conn, err := Connect(ctx, &net.Dialer{}, address)
	if err == nil {
		conn.Close()
	}
	return err
}

func TestLookupOutlivesTheDialsThatTimeOut(t *testing.T) {
	var lookupCount atomic.Int32
	answer := make(chan struct{})
	address := useNameServer(t, func() ([]string, error) {
		lookupCount.Add(1)
		<-answer
		return []string{"127.0.0.1"}, nil
	})
	defer close(answer)
	for range 3 {
		require.ErrorContains(t, dialOnce(t, address, time.Millisecond), "lookup controller.test: no name server has answered yet")
	}
	answer <- struct{}{}
	require.EqualValues(t, 1, lookupCount.Load())
	waitForLookup()
	require.NoError(t, dialOnce(t, address, time.Minute), "the name server is silent again")
}

func TestDialUsesThePrefetchedAddressUntilAnotherIsKnown(t *testing.T) {
	var answer atomic.Pointer[[]string]
	address := useNameServer(t, func() ([]string, error) {
		if addresses := answer.Load(); addresses != nil {
			return *addresses, nil
		}
		return nil, &net.DNSError{Err: "server misbehaving"}
	})
	require.ErrorContains(t, dialOnce(t, address, time.Minute), "server misbehaving")

	// Nothing listens on the first address.
	answer.Store(&[]string{"127.0.0.2", "127.0.0.1"})
	Prefetch(address)
	waitForLookup()
	answer.Store(nil)
	require.NoError(t, dialOnce(t, address, time.Minute))
	waitForLookup()

	answer.Store(&[]string{"127.0.0.2"})
	_, err := Resolve(t.Context(), address)
	require.NoError(t, err)
	waitForLookup()
	require.ErrorContains(t, dialOnce(t, address, time.Minute), "127.0.0.2")
}
