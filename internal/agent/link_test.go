package agent

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// scriptedSocket discards writes, and reads from source.
type scriptedSocket struct {
	net.Conn
	source io.Reader
	closed chan struct{}
}

func (s *scriptedSocket) Read(buffer []byte) (int, error) { return s.source.Read(buffer) }
func (s *scriptedSocket) Write(data []byte) (int, error)  { return len(data), nil }
func (s *scriptedSocket) SetDeadline(time.Time) error     { return nil }

func (s *scriptedSocket) Close() error {
	close(s.closed)
	return nil
}

func TestOnlyTheSocketOfALostControllerClosesLate(t *testing.T) {
	for name, test := range map[string]struct {
		readError          error
		lifetime           time.Duration
		minDelay, maxDelay time.Duration
	}{
		"the controller closes": {io.EOF, time.Second, closeDelay, closeDelay + closeSpread},
		"the agent then stops":  {io.EOF, time.Millisecond, time.Millisecond, time.Millisecond},
		"another error":         {io.ErrNoProgress, time.Second, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			authority, err := pki.NewAuthority()
			require.NoError(t, err)
			credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"})
			require.NoError(t, err)
			socket, dialed := &scriptedSocket{source: iotest.ErrReader(test.readError), closed: make(chan struct{})}, make(chan net.Conn, 1)
			dialed <- socket
			a, err := New(Config{
				Hypervisor: "hv-0", Credentials: credentials, Switch: memory.New(), Logger: slog.New(slog.DiscardHandler),
				Controllers: []Controller{{Address: "controller-0:7402"}},
				Dial: func(ctx context.Context, _ Controller) (net.Conn, error) {
					select {
					case first := <-dialed:
						return first, nil
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				},
			})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), test.lifetime)
			defer cancel()
			start := time.Now()
			go func() { _ = a.Run(ctx) }()
			<-socket.closed
			require.WithinRange(t, time.Now(), start.Add(test.minDelay), start.Add(test.maxDelay), name)
		})
	}
}
