package apiserver

import (
	"io"
	"strings"
	"testing"
)

func TestPoolBoundsRequestBytes(t *testing.T) {
	pool := &Pool{MaxCalls: 10, MaxBytes: 100}
	requireOutcome := func(err error, expected string) {
		t.Helper()
		if outcome := GetOutcome(err); outcome != expected {
			t.Fatalf("outcome is %s, expected %s", outcome, expected)
		}
	}
	first, second, streamed, last := &Reservation{pool: pool}, &Reservation{pool: pool}, &Reservation{pool: pool}, &Reservation{pool: pool}
	requireOutcome(first.acquire(60), "ok")
	requireOutcome(second.acquire(60), ReasonOverloaded)
	second.Release()
	requireOutcome(streamed.acquire(0), "ok")
	_, err := io.ReadAll(meteredBody{io.NopCloser(strings.NewReader(strings.Repeat("x", 41))), streamed})
	requireOutcome(err, ReasonOverloaded)
	streamed.Release()
	first.Release()
	requireOutcome(last.acquire(100), "ok")
}
