package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session/saturation"
)

// The controller has no weight, and is saturated like most masters.
func TestFullControllerAdmitsOnlyAgentsThatItIsFresherThan(t *testing.T) {
	server := newTestServer()
	server.hasState.Store(true)
	server.load.state.Store(&saturation.State{Load: saturation.Load{IsSaturated: true}, IsShared: true})
	for index := range spareSessionCount {
		server.sessions[fmt.Sprint("hv-", index)] = &connection{}
	}
	for _, test := range []struct {
		sendDelay  time.Duration
		hello      *protocol.Hello
		isAdmitted bool
	}{
		{0, &protocol.Hello{}, false},
		{300 * time.Millisecond, &protocol.Hello{LastResort: true, SwitchLagMs: 800}, true},
		{700 * time.Millisecond, &protocol.Hello{LastResort: true, SwitchLagMs: 800}, false},
		{700 * time.Millisecond, &protocol.Hello{LastResort: true, SwitchLagMs: 3000}, true},
		{700 * time.Millisecond, &protocol.Hello{LastResort: true}, true},
		{2 * time.Second, &protocol.Hello{LastResort: true}, false},
	} {
		server.load.sendDelay.Store(int64(test.sendDelay))
		require.Equal(t, test.isAdmitted, server.admitSession(test.hello) == nil, "%+v", test)
	}
}
