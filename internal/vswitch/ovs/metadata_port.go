package ovs

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/metadata"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

// This file attaches the metadata proxy to the bridge, as the OpenFlow port flow.PortMetadata.

// metadataPort is empty without Config.Metadata. maintenance.mutex guards all but proxy.
type metadataPort struct {
	proxy *metadata.Proxy
	// link is nil until the agent may change the bridge.
	link *metadata.Link
	// hasStarted is set after the first maintenance pass.
	hasStarted bool
}

func (row *interfaceRow) isMetadataDevice() bool {
	return strings.HasPrefix(row.Name, metadata.DevicePrefix) && row.getPortID() == ""
}

// planMetadataPort returns the changes that attach device, unless that is "", and detach those of earlier processes.
func planMetadataPort(bridge *bridgeRow, interfaces []attachedInterface, device string) (changes []settingChange) {
	for _, row := range interfaces {
		switch hasRequest := row.NumberRequest != nil && *row.NumberRequest == flow.PortMetadata; {
		case row.Name == device && hasRequest:
			device = ""
		case row.isMetadataDevice():
			if row.Name == device {
				device = "" // The next pass adds it again.
			}
			changes = append(changes, newChange("delete port "+row.Name, newMutation("Bridge", bridge.UUID, "ports", ovsdb.MutateOperationDelete, ovsdb.UUID{GoUUID: row.port.UUID})))
		case hasRequest && device != "":
			changes = append(changes, newChange(fmt.Sprintf("clear ofport_request=%d of interface %s", flow.PortMetadata, row.Name),
				newUpdate("Interface", row.UUID, ovsdb.Row{"ofport_request": emptySet})))
		}
	}
	if device != "" {
		changes = append(changes, newChange("add port "+device+" for the metadata proxy", newPortInsertion(bridge, 0, ovsdb.Row{"name": device, "ofport_request": flow.PortMetadata})...))
	}
	return changes
}

// maintainMetadataPort repairs the port of a bridge that the agent owns. So does the first pass
// on a pinned bridge, because the ports that need the proxy would otherwise be down after each restart.
func (s *Switch) maintainMetadataPort(database *database, bridge *bridgeRow, isOwned bool) error {
	port, device := &s.metadata, ""
	isFirst := !port.hasStarted
	if port.hasStarted = true; !isOwned && (!isFirst || !s.GetState().Fence.IsPinned()) {
		return nil
	}
	if port.link != nil && !port.link.IsIntact() {
		port.link.Close()
		port.link = nil
	}
	if port.proxy != nil && port.link == nil {
		var link *metadata.Link
		if err := control.RunInNamespace(s.config.RunDirectory, func() (err error) {
			link, err = metadata.NewLink(s.config.Bridge, port.proxy.TakeAbandoned())
			return err
		}); err != nil {
			return fmt.Errorf("cannot start the metadata proxy: %w", err)
		}
		port.link = link
		for _, listener := range link.Listeners {
			go port.proxy.Serve(listener)
		}
	}
	if port.link != nil {
		device = port.link.Device
	}
	changes := planMetadataPort(bridge, database.listInterfaces(bridge), device)
	if err := s.applyChanges(database, changes); err != nil || len(changes) == 0 {
		return err
	}
	return control.RunInNamespace(s.config.RunDirectory, func() error { return metadata.DeleteDevices(s.config.Bridge) })
}

// getDevice returns "" if there is no link.
func (p *metadataPort) getDevice() string {
	if p.link == nil {
		return ""
	}
	return p.link.Device
}

func (p *metadataPort) close() {
	if p.proxy != nil {
		p.proxy.Close()
	}
	if p.link != nil {
		p.link.Close()
	}
}

// explainMetadataDefect returns why the ports in networks with metadata cannot reach the proxy, or "".
func (s *Switch) explainMetadataDefect(o *observation) string {
	if s.metadata.proxy == nil {
		return "its network has metadata, but the agent has no --metadata-url"
	}
	index := slices.IndexFunc(o.interfaces, func(row attachedInterface) bool { return row.Name == o.metadataDevice })
	if index < 0 || o.interfaces[index].getNumber() != flow.PortMetadata {
		return fmt.Sprintf("the metadata proxy is not attached as OpenFlow port %d", flow.PortMetadata)
	}
	if o.interfaces[index].isDown() || slices.Contains(o.blockedPorts, flow.PortMetadata) {
		return fmt.Sprintf("interface %s of the metadata proxy is down or blocked", o.metadataDevice)
	}
	return ""
}

func (s *Switch) setMetadataClients(clients vswitch.MetadataClients) {
	if s.metadata.proxy != nil {
		s.metadata.proxy.SetClients(clients)
	}
}
