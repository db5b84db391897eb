package pki

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// refusalRetention is how long a cause stays listed after its last connection. It exceeds the peers' longest backoff.
	refusalRetention = 30 * time.Second
	// Each cause gets refusalBurst log records, and then one for each refusalInterval.
	refusalBurst, refusalInterval = 10, 10 * time.Second
	// maxRefusalCauses and maxCauseLength bound what peers can vary through their certificates.
	maxRefusalCauses, maxCauseLength = 16, 200
)

// variablePattern matches the times, addresses and names in an error.
var variablePattern = regexp.MustCompile(`\d+|"[^"]*"`)

// Refusal describes the recent connections that one listener has refused for one cause.
type Refusal struct {
	Listener string
	Count    uint64
	// LastAddress and LastError are those of the last connection.
	LastAddress, LastError string
}

type refusalKey struct{ listener, cause string }

type refusalState struct {
	Refusal
	lastTime time.Time
	limiter  *rate.Limiter
	// unloggedCount is the number of connections since the last log record.
	unloggedCount uint64
}

// RefusalLog logs refused connections at a bounded rate, and keeps their causes. The zero value is ready.
type RefusalLog struct {
	mutex  sync.Mutex
	states map[refusalKey]*refusalState
}

// GetRefusalLog returns the log that all listeners with c share.
func (c *Credentials) GetRefusalLog() *RefusalLog { return &c.refusals }

// isDisconnection reports whether err is the end of a connection that neither side has refused.
func isDisconnection(err error) bool {
	if operationError, found := errors.AsType[*net.OpError](err); found && (operationError.Op == "remote error" || operationError.Op == "local error") {
		return false // A TLS alert.
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return err == nil || isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled)
}

// Record takes the error that has ended a connection from address. It ignores nil and a mere disconnection.
func (l *RefusalLog) Record(logger *slog.Logger, listener, address string, err error, attributes ...any) {
	if isDisconnection(err) {
		return
	}
	message, now := err.Error(), time.Now()
	message = message[:min(len(message), maxCauseLength)]
	key := refusalKey{listener, variablePattern.ReplaceAllString(message, "")}
	l.mutex.Lock()
	l.deleteExpired(now)
	if l.states[key] == nil && len(l.states) >= maxRefusalCauses {
		key.cause = ""
	}
	state := l.states[key]
	if state == nil {
		state = &refusalState{limiter: rate.NewLimiter(rate.Every(refusalInterval), refusalBurst)}
		l.states[key] = state
	}
	state.Refusal, state.lastTime = Refusal{listener, state.Count + 1, address, message}, now
	state.unloggedCount++
	count, isLogged := state.unloggedCount, state.limiter.AllowN(now, 1)
	if isLogged {
		state.unloggedCount = 0
	}
	l.mutex.Unlock()
	if isLogged {
		logger.With(attributes...).Warn("refused a connection", "listener", listener, "address", address, "error", message, "connection_count", count)
	}
}

func (l *RefusalLog) deleteExpired(now time.Time) {
	if l.states == nil {
		l.states = map[refusalKey]*refusalState{}
	}
	maps.DeleteFunc(l.states, func(_ refusalKey, state *refusalState) bool { return now.Sub(state.lastTime) > refusalRetention })
}

// ListRefusals returns the causes of the last 30 s, the most frequent first.
func (l *RefusalLog) ListRefusals() (refusals []Refusal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteExpired(time.Now())
	for _, state := range l.states {
		refusals = append(refusals, state.Refusal)
	}
	slices.SortFunc(refusals, func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.LastError, b.LastError))
	})
	return refusals
}
