package apiserver

import (
	"log/slog"
	"strings"

	"golang.org/x/time/rate"
)

const errorLogBurst = 100

// errorLog receives the lines of an http.Server.ErrorLog, which any client can cause.
type errorLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

// Write omits failed handshakes, which connectionTable.recordState reports with their errors.
func (l *errorLog) Write(line []byte) (int, error) {
	if message := strings.TrimSpace(string(line)); !strings.HasPrefix(message, "http: TLS handshake error") && l.limiter.Allow() {
		l.logger.Info(message)
	}
	return len(line), nil
}
