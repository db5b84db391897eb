package ovs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// This file decides whether a bridge that is not pinned belongs to another controller.

// foreignOrigin is the first evidence of another controller. It lasts until an adoption and survives
// a reboot, because every bridge is empty between a start of ovs-vswitchd and its controller's first write.
type foreignOrigin struct {
	// BridgeUUID voids the evidence for a bridge that was deleted and created again.
	BridgeUUID string
	Evidence   string
}

func (s *Switch) getOriginPath() string {
	return filepath.Join(cmp.Or(s.config.StateDirectory, s.config.RuntimeDirectory), "foreign-"+s.config.Bridge+".json")
}

// loadOrigin takes an unreadable file as evidence, for any bridge.
func (s *Switch) loadOrigin() {
	var origin foreignOrigin
	content, err := os.ReadFile(s.getOriginPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err == nil {
		err = json.Unmarshal(content, &origin)
	}
	if err != nil {
		origin = foreignOrigin{Evidence: fmt.Sprintf("the record of its origin, %s, is unreadable: %v", s.getOriginPath(), err)}
	}
	s.origin.Store(&origin)
}

func (s *Switch) saveOrigin(origin *foreignOrigin) error {
	content, err := json.Marshal(origin)
	if err != nil {
		return err
	}
	directory := filepath.Dir(s.getOriginPath())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(s.getOriginPath(), content, 0o600, renameio.WithTempDir(directory))
}

// GetForeignOrigin implements vswitch.Host.
func (s *Switch) GetForeignOrigin() string {
	origin, bridge := s.origin.Load(), s.database.Load().getBridge()
	if origin == nil || s.GetState().Fence.IsPinned() || bridge != nil && origin.BridgeUUID != "" && origin.BridgeUUID != bridge.UUID {
		return ""
	}
	return origin.Evidence
}

// examineOrigin records new evidence. The caller holds mutex, and has updated FlowCount.
func (s *Switch) examineOrigin() error {
	bridge := s.database.Load().getBridge()
	if bridge == nil || s.GetState().Fence.IsPinned() || s.GetForeignOrigin() != "" {
		return nil
	}
	evidence, err := s.findForeignEvidence(bridge)
	if evidence != "" {
		origin := &foreignOrigin{bridge.UUID, evidence}
		s.origin.Store(origin)
		if err := s.saveOrigin(origin); err != nil {
			s.logger.Error("cannot record that the bridge is foreign; after a reboot the agent may take it while it is empty", "error", err)
		}
	}
	return err
}

func (s *Switch) findForeignEvidence(bridge *bridgeRow) (string, error) {
	if flowCount := s.GetState().FlowCount; flowCount > 0 {
		return fmt.Sprintf("it had %d flows of another origin", flowCount), nil
	}
	if len(bridge.Controllers) > 0 {
		return "it has an OpenFlow controller", nil
	}
	for _, row := range s.database.Load().listInterfaces(bridge) {
		if row.Name != tunnelName && row.capturesTunnelTraffic() {
			return "it has the Geneve port " + row.Name, nil
		}
	}
	for _, key := range slices.Sorted(maps.Keys(bridge.ExternalIDs)) {
		if strings.HasPrefix(key, "ovn-") || strings.HasPrefix(key, "ct-zone-") {
			return "it has OVN's external_ids:" + key, nil
		}
	}
	var meters map[flow.MeterConfig]bool
	var err error
	if planProtocol(bridge) != nil {
		meters, err = openflow.ListMetersWithoutOpenFlow14(context.Background(), s.getManagementSocket(), requestTimeout, bridge.Protocols)
	} else if link := s.liveLink.Load(); link != nil {
		meters, err = link.ListMeters()
	}
	if numbers := selectForeignMeters(meters); len(numbers) > 0 {
		return fmt.Sprint("it had meter ", numbers[0]), nil
	}
	return "", err
}

// checkOrigin refuses a write to a foreign bridge, unless it is an adoption. The caller holds mutex.
func (s *Switch) checkOrigin(mode vswitch.SynchronizeMode) error {
	if mode != vswitch.Fenced {
		return nil
	}
	if err := s.examineOrigin(); err != nil {
		return err
	}
	if evidence := s.GetForeignOrigin(); evidence != "" {
		return fmt.Errorf("%w: %s", vswitch.ErrForeign, evidence)
	}
	return nil
}

// forgetOrigin follows an accepted write.
func (s *Switch) forgetOrigin() {
	if s.origin.Swap(nil) == nil {
		return
	}
	if err := os.RemoveAll(s.getOriginPath()); err != nil {
		s.logger.Warn("cannot remove the record of the bridge's origin", "error", err)
	}
}

// previewDatapath describes what an adoption changes outside the database and the table.
func (s *Switch) previewDatapath(datapathType string, ports []vswitch.LocalPort) (changes []string) {
	if len(ports) > 0 {
		changes = append(changes, fmt.Sprintf("take over the ports' conntrack zones, from %d to %d, with their entries and limits", ports[0].Slot, ports[len(ports)-1].Slot))
	}
	if datapathType == userspaceDatapath {
		changes = append(changes, "reassemble fragments from "+minFragmentSize+" bytes")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := s.liveLink.Load()
	if link == nil {
		return append(changes, "overwrite any meter that has a port's number, and set the fragment mode to normal")
	}
	if meters, err := link.listForeignMeters(); err != nil || len(meters) > 0 {
		changes = append(changes, fmt.Sprintf("overwrite the meters %v, each when a port needs its number", meters))
	}
	if isNormal, err := link.IsFragmentModeNormal(); err != nil || !isNormal {
		changes = append(changes, "set the fragment mode to normal")
	}
	return changes
}
