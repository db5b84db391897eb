package ovs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
)

// The interval between two listings of the zones doubles between these bounds, because each walks the conntrack table.
const (
	minSequencePollInterval = 2 * time.Second
	maxSequencePollInterval = time.Minute
)

// sequenceCheck turns the userspace datapath's check of TCP sequence numbers, which is one flag for all zones, off for
// transferred connections, whose entries have arbitrary numbers. It turns the check on again when their entries are gone.
type sequenceCheck struct {
	mutex sync.Mutex
	// path keeps the keys of zones for the next agent.
	path string
	// zones has, for each zone that has had a transfer, the TCP connections that remain
	// of its first listing since. It is empty if the agent has not turned the check off.
	zones        map[uint16][]string
	isListed     bool
	pollInterval time.Duration
	nextPoll     time.Time
}

// loadZones leaves c usable after an error.
func (c *sequenceCheck) loadZones(config Config) error {
	c.path, c.zones = filepath.Join(config.RuntimeDirectory, "transfers-"+config.Bridge+".json"), map[uint16][]string{}
	content, err := os.ReadFile(c.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var zones []uint16
	if err == nil {
		err = json.Unmarshal(content, &zones)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", c.path, err)
	}
	c.addZones(zones)
	return nil
}

// addZones reports whether any of zones is new.
func (c *sequenceCheck) addZones(zones []uint16) bool {
	previousCount := len(c.zones)
	for _, zone := range zones {
		c.zones[zone] = nil
	}
	c.isListed, c.pollInterval, c.nextPoll = false, minSequencePollInterval, time.Now().Add(minSequencePollInterval)
	return len(c.zones) > previousCount
}

// disableCheck must be called for each transfer to zones.
func (c *sequenceCheck) disableCheck(target datapath, zones []uint16) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status, err := target.runCommand("ct-get-tcp-seq-chk")
	isDisabled := strings.Contains(status, "disabled")
	if err != nil || isDisabled && len(c.zones) == 0 { // The operator's setting stays.
		return err
	}
	// An outdated file would let the next agent cut connections. Without a file, it leaves the check off.
	if c.addZones(zones) && writeRuntimeFile(c.path, slices.Sorted(maps.Keys(c.zones))) != nil {
		err = os.RemoveAll(c.path)
	}
	if !isDisabled {
		_, disableErr := target.runCommand("ct-disable-tcp-seq-chk")
		err = errors.Join(err, disableErr)
	}
	return err
}

// restoreCheck turns the check on if a listing is due and shows that no transferred connection remains.
func (c *sequenceCheck) restoreCheck(target datapath) (isRestored bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.zones) == 0 || target.kind == kernelDatapath || time.Now().Before(c.nextPoll) {
		return false, nil
	}
	c.nextPoll, c.pollInterval = time.Now().Add(c.pollInterval), min(2*c.pollInterval, maxSequencePollInterval)
	// One zone with a connection decides, so the others need only their first listing.
	hasConnection := false
	for zone, previous := range c.zones {
		if c.isListed && (hasConnection || len(previous) == 0) {
			continue
		}
		output, err := target.runCommand("dump-conntrack", fmt.Sprint("zone=", zone))
		if err != nil {
			return false, err
		}
		c.zones[zone] = slices.DeleteFunc(conntrack.ParseTCPTuples(output), func(tuple string) bool {
			_, found := slices.BinarySearch(previous, tuple)
			return c.isListed && !found
		})
		hasConnection = hasConnection || len(c.zones[zone]) > 0
	}
	c.isListed = true
	if hasConnection {
		return false, nil
	}
	if _, err := target.runCommand("ct-enable-tcp-seq-chk"); err != nil {
		return false, err
	}
	clear(c.zones)
	return true, os.RemoveAll(c.path)
}
