package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	learnedFileName      = "controllers.json"
	learnedRetryInterval = time.Minute
)

// learnedRecord is the content of the file. It has no names, because another
// member may have taken over an address.
type learnedRecord struct {
	// Seeds were configured when Addresses were learned. Other seeds may mean
	// another cluster, so they void the record.
	Seeds     []string `json:"seeds"`
	Addresses []string `json:"addresses"`
}

// learnedControllers keeps the announced controllers across restarts, so that
// an agent finds its cluster after all of its seeds have been replaced.
type learnedControllers struct {
	config  Config
	seeds   []string
	saved   []string
	latest  atomic.Pointer[[]string]
	changed chan struct{}
}

// loadLearnedControllers continues with the seeds alone if the file is unreadable.
func loadLearnedControllers(config Config) *learnedControllers {
	l := &learnedControllers{config: config, changed: make(chan struct{}, 1)}
	if config.StateDirectory == "" {
		return l
	}
	for _, seed := range config.Controllers {
		l.seeds = append(l.seeds, seed.Address)
	}
	slices.Sort(l.seeds)
	var record learnedRecord
	content, err := os.ReadFile(l.getPath())
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	if err == nil && slices.Equal(record.Seeds, l.seeds) {
		l.saved = record.Addresses
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("ignoring the learned controllers", "path", l.getPath(), "error", err)
	}
	return l
}

func (l *learnedControllers) getPath() string {
	return filepath.Join(l.config.StateDirectory, learnedFileName)
}

// listInitialControllers returns the saved controllers and the seeds, each once. A seed that was no member is a last choice.
func (l *learnedControllers) listInitialControllers() []Controller {
	controllers := slices.Clone(l.config.Controllers)
	for index, seed := range controllers {
		controllers[index].Weight = 1
		if len(l.saved) > 0 && !slices.Contains(l.saved, seed.Address) {
			controllers[index].Weight = 0
		}
	}
	for _, address := range l.saved {
		controllers = append(controllers, Controller{Address: address, Weight: 1})
	}
	return removeRepeatedAddresses(controllers)
}

func removeRepeatedAddresses(controllers []Controller) (unique []Controller) {
	for _, controller := range controllers {
		if !slices.ContainsFunc(unique, func(other Controller) bool { return other.Address == controller.Address }) {
			unique = append(unique, controller)
		}
	}
	return unique
}

// recordPlacement returns the announced controllers, and the other seeds as last choices. It does not wait for the disk.
func (l *learnedControllers) recordPlacement(placement []*protocol.Placement) (controllers []Controller) {
	var addresses []string
	for _, placed := range placement {
		controllers, addresses = append(controllers, Controller{Name: placed.Name, Address: placed.Address, Weight: placed.Weight}), append(addresses, placed.Address)
	}
	if len(addresses) > 0 {
		slices.Sort(addresses)
		l.latest.Store(&addresses)
		wait.Signal(l.changed)
	}
	for _, seed := range l.config.Controllers {
		controllers = append(controllers, Controller{Name: seed.Name, Address: seed.Address})
	}
	return removeRepeatedAddresses(controllers)
}

// saveContinuously writes each new placement, and the last one when ctx ends.
func (l *learnedControllers) saveContinuously(ctx context.Context) {
	for isRunning := l.config.StateDirectory != ""; isRunning; {
		isRunning = wait.SleepUntilSignal(ctx, learnedRetryInterval, l.changed)
		latest := l.latest.Load()
		if latest == nil || slices.Equal(*latest, l.saved) {
			continue
		}
		if err := l.saveAddresses(*latest); err != nil {
			l.config.Logger.Warn("cannot save the learned controllers; after a restart the agent needs a configured one", "error", err)
		}
	}
}

func (l *learnedControllers) saveAddresses(addresses []string) error {
	content, err := json.Marshal(learnedRecord{l.seeds, addresses})
	if err == nil {
		err = os.MkdirAll(l.config.StateDirectory, 0o700)
	}
	if err == nil {
		err = renameio.WriteFile(l.getPath(), content, 0o600, renameio.WithTempDir(l.config.StateDirectory))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", l.getPath(), err)
	}
	l.saved = addresses
	return nil
}
