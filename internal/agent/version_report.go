package agent

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// The file has the switch's version in 8 bytes, and then the receipt. It is overwritten in place, within one sector.
	receiptFileName = "receipt"
	receiptFileSize = 8 + loghistory.ReceiptSize
	// An agent waits saveIntervalPerSession, on average, for each agent of its master between two saves. Some
	// agent of every master then saves each version within about that time, and a large fleet's disks stay idle.
	saveIntervalPerSession = 10 * time.Millisecond
	// defaultSessionCount applies to a master that does not state its own.
	defaultSessionCount = 100
)

// versionReporter tells controllers which log the switch has followed, and how far that log went.
// After a power cut, this lets them detect disks that are old copies: see journal/recovery-evidence.md.
type versionReporter struct {
	config  *Config
	changed chan struct{}

	mutex        sync.Mutex
	receipt      []byte
	sessionCount uint32
	// saved is the file's content at the start, until a master sends a receipt.
	saved []byte
}

func loadVersionReporter(config *Config) *versionReporter {
	r := &versionReporter{config: config, changed: make(chan struct{}, 1)}
	if !r.isPersistent() {
		return r
	}
	content, err := os.ReadFile(r.getPath())
	if len(content) == receiptFileSize {
		r.saved = content
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("ignoring the saved receipt", "path", r.getPath(), "error", err)
	}
	return r
}

func (r *versionReporter) isPersistent() bool {
	return r.config.StateDirectory != "" && r.config.StateDirectory != r.config.RuntimeDirectory
}

func (r *versionReporter) getPath() string {
	return filepath.Join(r.config.StateDirectory, receiptFileName)
}

// recordReceipt copies the receipt in status. It neither allocates nor waits for the disk.
func (r *versionReporter) recordReceipt(status *protocol.Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.receipt, r.sessionCount, r.saved = append(r.receipt[:0], status.Receipt...), status.SessionCount, nil
	wait.Signal(r.changed)
}

func (r *versionReporter) fillProbe(probe *protocol.Probe) {
	fence := r.config.Switch.GetState().Fence
	r.mutex.Lock()
	defer r.mutex.Unlock()
	probe.SwitchVersion, probe.SwitchHistory, probe.Receipt = fence.Version, uint64(fence.History), slices.Clone(r.receipt)
	// A switch that has kept its table had no power cut. Its agent was stopped, and the cluster may have gone on for any time.
	if r.saved != nil && fence.Version == 0 {
		probe.SwitchVersion, probe.Receipt = binary.BigEndian.Uint64(r.saved), r.saved[8:]
	}
	wait.Signal(r.changed) // The switch's version may be ahead of the receipt.
}

// saveContinuously keeps the file current until ctx ends.
func (r *versionReporter) saveContinuously(ctx context.Context) {
	var written []byte
	hasFailed := false
	for isRunning := r.isPersistent(); isRunning; {
		isRunning = wait.SleepUntilSignal(ctx, time.Minute, r.changed)
		content, sessionCount := r.encodeFile()
		if len(content) != receiptFileSize || slices.Equal(content, written) {
			continue
		}
		err := r.writeFile(content, written == nil)
		if err != nil && !hasFailed {
			r.config.Logger.Warn("cannot save the receipt; a recovery after a power cut cannot count this agent", "path", r.getPath(), "error", err)
		}
		written, hasFailed = content, err != nil
		if hasFailed {
			written = nil
			_ = os.Remove(r.getPath()) // An old receipt would support an old log.
		}
		// The random wait spreads the saves of all agents over time.
		_ = wait.Sleep(ctx, rand.N(2*saveIntervalPerSession*time.Duration(cmp.Or(sessionCount, defaultSessionCount))))
	}
}

func (r *versionReporter) encodeFile() (content []byte, sessionCount uint32) {
	content = binary.BigEndian.AppendUint64(nil, r.config.Switch.GetState().Fence.Version)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append(content, r.receipt...), r.sessionCount
}

func (r *versionReporter) writeFile(content []byte, mayBeNew bool) error {
	if err := durable.CreateDirectory(vfs.Default, r.config.StateDirectory); err != nil {
		return err
	}
	file, err := os.OpenFile(r.getPath(), os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil || !mayBeNew {
		return err
	}
	return durable.SyncDirectory(vfs.Default, r.config.StateDirectory)
}
