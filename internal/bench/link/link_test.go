package link

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// startRelay returns the two ends of a relayed connection.
func startRelay(t *testing.T, path Path) (dialer, listener net.Conn) {
	dialer, dialerSide := net.Pipe()
	listener, listenerSide := net.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go path.Relay(ctx, dialerSide, listenerSide)
	return dialer, listener
}

func readByte(connection net.Conn, timeout time.Duration) (byte, error) {
	var buffer [1]byte
	_ = connection.SetReadDeadline(time.Now().Add(timeout)) // Fails only if the read does.
	_, err := connection.Read(buffer[:])
	return buffer[0], err
}

func writeByte(t *testing.T, connection net.Conn, value byte) {
	t.Helper()
	if _, err := connection.Write([]byte{value}); err != nil {
		t.Fatal(err)
	}
}

func TestDelayIsPipelinedAndOneWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := Path{Forward: new(Link), Backward: new(Link), QueueLength: 8}
		path.Forward.AddDelay(3 * time.Second)
		dialer, listener := startRelay(t, path)
		start := time.Now()
		writeByte(t, dialer, 1)
		writeByte(t, dialer, 2)
		writeByte(t, listener, 3)
		if value, err := readByte(dialer, time.Millisecond); value != 3 || err != nil {
			t.Fatalf("backward read returned %d, %v; expected 3", value, err)
		}
		for expected := byte(1); expected <= 2; expected++ {
			value, err := readByte(listener, time.Minute)
			if value != expected || err != nil || time.Since(start) != 3*time.Second {
				t.Fatalf("forward read returned %d, %v after %v; expected %d after 3s", value, err, time.Since(start), expected)
			}
		}
	})
}

func TestOverlappingBlocksHoldDataAndClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := Path{Forward: new(Link), Backward: new(Link), QueueLength: 8}
		undos := []func(){path.Forward.Block(), path.Forward.Block()}
		dialer, listener := startRelay(t, path)
		writeByte(t, dialer, 1)
		dialer.Close()
		for _, undo := range undos {
			if _, err := readByte(listener, time.Minute); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("read across a blocked link returned %v, expected a timeout", err)
			}
			undo()
		}
		if value, err := readByte(listener, time.Minute); value != 1 || err != nil {
			t.Fatalf("read after the last undo returned %d, %v; expected 1", value, err)
		}
		if _, err := readByte(listener, time.Minute); !errors.Is(err, io.EOF) {
			t.Fatalf("read after the close returned %v, expected EOF", err)
		}
	})
}
