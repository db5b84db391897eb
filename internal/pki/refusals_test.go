package pki

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalsAreLoggedAtABoundedRateAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusals RefusalLog
		var output strings.Builder
		logger := slog.New(slog.NewTextHandler(&output, nil))
		for index := range 2001 {
			refusals.Record(logger, "agent", "192.0.2.1:1", fmt.Errorf("certificate \"hv-%d\" has expired at %[1]d", index))
			refusals.Record(logger, "agent", "192.0.2.1:2", io.EOF)
			refusals.Record(logger, "agent", "192.0.2.1:3", &net.OpError{Op: "read", Err: errors.New("connection reset")})
			time.Sleep(11 * time.Millisecond)
		}
		refusals.Record(logger, "API", "192.0.2.1:4", &net.OpError{Op: "remote error", Err: errors.New("tls: bad certificate")})
		require.Equal(t, refusalBurst+2+1, strings.Count(output.String(), "\n"))
		require.Equal(t, []Refusal{
			{"agent", 2001, "192.0.2.1:1", `certificate "hv-2000" has expired at 2000`}, {"API", 1, "192.0.2.1:4", "remote error: tls: bad certificate"},
		}, refusals.ListRefusals())

		for length := range maxCauseLength {
			refusals.Record(logger, "agent", "192.0.2.1:1", errors.New(strings.Repeat("x", length+1)))
		}
		require.Len(t, refusals.ListRefusals(), maxRefusalCauses+1)
		time.Sleep(refusalRetention + time.Second)
		require.Empty(t, refusals.ListRefusals())
	})
}
