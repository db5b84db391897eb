package controller

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
)

// minCorruptionInterval is the least time between two restarts. Damage that recurs
// sooner was not repaired, and is the supervisor's and the operator's to handle.
const minCorruptionInterval = time.Minute

// restartWhileCorrupt repeats run after corruption, because opening the data directory again repairs it or sets it aside.
func restartWhileCorrupt(ctx context.Context, logger *slog.Logger, minInterval time.Duration, run func() error) error {
	var restartedAt time.Time
	for {
		err := run()
		if !errors.Is(err, consensus.ErrCorrupt) || ctx.Err() != nil || time.Since(restartedAt) < minInterval {
			return err
		}
		logger.Error("restarting because the data directory is corrupt", "error", err)
		restartedAt = time.Now()
	}
}
