package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const learnedFileName = "controllers.json"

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
	config     *Config
	background *sync.WaitGroup
	// latest is nil unless it is saved, or about to be.
	latest    atomic.Pointer[[]string]
	saveMutex sync.Mutex
}

// readJSONFile reports whether it has filled value. The agent can run without each of its files.
func readJSONFile(directory, name string, value any, logger *slog.Logger) bool {
	if directory == "" {
		return false
	}
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring an unreadable file", "path", filepath.Join(directory, name), "error", err)
	}
	return err == nil
}

func listAddresses(controllers []Controller) (addresses []string) {
	for _, controller := range controllers {
		addresses = append(addresses, controller.Address)
	}
	slices.Sort(addresses)
	return addresses
}

// listInitialControllers returns the saved controllers, or else the seeds.
func (l *learnedControllers) listInitialControllers() (controllers []Controller) {
	var record learnedRecord
	addresses := listAddresses(l.config.Controllers)
	if readJSONFile(l.config.StateDirectory, learnedFileName, &record, l.config.Logger) && slices.Equal(record.Seeds, addresses) {
		addresses = record.Addresses
		l.latest.Store(&addresses)
	}
	for _, address := range slices.Compact(addresses) {
		controllers = append(controllers, Controller{Address: address, Weight: 1})
	}
	return l.addSeeds(controllers)
}

// addSeeds completes the names of controllers, and appends the other seeds as last choices.
func (l *learnedControllers) addSeeds(controllers []Controller) []Controller {
	for _, seed := range l.config.Controllers {
		index := slices.IndexFunc(controllers, func(other Controller) bool { return other.Address == seed.Address })
		if index < 0 {
			controllers = append(controllers, Controller{Name: seed.Name, Address: seed.Address})
		} else if controllers[index].Name == "" {
			controllers[index].Name = seed.Name
		}
	}
	return controllers
}

// recordPlacement returns the announced controllers and the seeds. It does not wait for the disk.
func (l *learnedControllers) recordPlacement(placement []*protocol.Placement) (controllers []Controller) {
	for _, listed := range placement {
		if !slices.ContainsFunc(controllers, func(other Controller) bool { return other.Address == listed.Address }) {
			controllers = append(controllers, Controller{Name: listed.Name, Address: listed.Address, Weight: listed.Weight, Zone: listed.Zone})
		}
	}
	addresses, latest := listAddresses(controllers), l.latest.Load()
	if len(addresses) > 0 && l.config.StateDirectory != "" && (latest == nil || !slices.Equal(*latest, addresses)) {
		l.latest.Store(&addresses)
		l.background.Go(l.saveLatest)
	}
	return l.addSeeds(controllers)
}

// saveLatest writes the file. After a failure, the next placement tries again.
func (l *learnedControllers) saveLatest() {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	latest, directory := l.latest.Load(), l.config.StateDirectory
	if latest == nil {
		return
	}
	content, _ := json.Marshal(learnedRecord{listAddresses(l.config.Controllers), *latest}) // It has only strings.
	err := os.MkdirAll(directory, 0o700)
	if err == nil {
		err = renameio.WriteFile(filepath.Join(directory, learnedFileName), content, 0o600, renameio.WithTempDir(directory))
	}
	if err != nil {
		l.latest.CompareAndSwap(latest, nil)
		l.config.Logger.Warn("cannot save the learned controllers; after a restart the agent needs a configured one", "error", err)
	}
}
