package apiserver

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowWriter takes delay for a write, and records whether its stream was reset.
type slowWriter struct {
	http.ResponseWriter
	delay   time.Duration
	isReset atomic.Bool
}

func (w *slowWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return len(data), nil
}

func (w *slowWriter) SetWriteDeadline(time.Time) error {
	w.isReset.Store(true)
	return nil
}

func TestEvictionResetsTheOutcomeOfAChangeOnlyIfItsClientDoesNotRead(t *testing.T) {
	for _, test := range []struct {
		hasEffect, expectsReset bool
		delay                   time.Duration
	}{{true, false, 310 * time.Millisecond}, {true, true, 2 * time.Second}, {false, true, 310 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			pool, output := &Pool{MaxCalls: 1, MaxBytes: 1 << 20}, &slowWriter{delay: test.delay}
			c := &call{
				server: &Server{}, route: route{Policy: Policy{HasEffect: test.hasEffect}}, controller: http.NewResponseController(output),
				requestShare: requireReserved(t, pool, "writer", 100), responseShare: &Reservation{pool: &Pool{}},
			}
			var outcome atomic.Value
			time.AfterFunc(300*time.Millisecond, func() {
				_, admission := reserveCall(pool, "writer", 100)
				outcome.Store(admission)
			})
			_, err := (&responseWriter{ResponseWriter: output, call: c}).Write([]byte("version"))
			require.NoError(t, err)
			c.finish()
			require.Equal(t, "ok", outcome.Load())
			require.Equal(t, test.expectsReset, output.isReset.Load(), "%+v", test)
		})
	}
}
