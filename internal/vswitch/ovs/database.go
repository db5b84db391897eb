package ovs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/go-logr/logr"
	"github.com/ovn-org/libovsdb/cache"
	"github.com/ovn-org/libovsdb/client"
	"github.com/ovn-org/libovsdb/model"
	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	tunnelName      = "holdfast-geneve"
	openFlowVersion = "OpenFlow14"
	secureFailMode  = "secure"
)

// The row types list only the columns in use; see ovs-vswitchd.conf.db(5).
type (
	rootRow struct {
		UUID    string   `ovsdb:"_uuid"`
		Bridges []string `ovsdb:"bridges"`
	}
	bridgeRow struct {
		UUID         string            `ovsdb:"_uuid"`
		Name         string            `ovsdb:"name"`
		Ports        []string          `ovsdb:"ports"`
		Controllers  []string          `ovsdb:"controller"`
		Protocols    []string          `ovsdb:"protocols"`
		FailMode     *string           `ovsdb:"fail_mode"`
		DatapathType string            `ovsdb:"datapath_type"`
		ExternalIDs  map[string]string `ovsdb:"external_ids"`
	}
	portRow struct {
		UUID       string   `ovsdb:"_uuid"`
		Name       string   `ovsdb:"name"`
		Interfaces []string `ovsdb:"interfaces"`
	}
	interfaceRow struct {
		UUID          string            `ovsdb:"_uuid"`
		Name          string            `ovsdb:"name"`
		Type          string            `ovsdb:"type"`
		Options       map[string]string `ovsdb:"options"`
		Number        *int              `ovsdb:"ofport"`
		NumberRequest *int              `ovsdb:"ofport_request"`
		Error         *string           `ovsdb:"error"`
		ExternalIDs   map[string]string `ovsdb:"external_ids"`
	}
)

// database is one connection to ovsdb-server, with a replica of the rows above.
type database struct {
	client     client.Client
	replica    *cache.TableCache
	bridgeName string
	changed    chan struct{}
}

// connectDatabase returns once the replica is complete. The client does not
// reconnect by itself, because it would expose a purged replica meanwhile.
func connectDatabase(ctx context.Context, config Config) (*database, error) {
	root, bridge, port, iface := &rootRow{}, &bridgeRow{}, &portRow{}, &interfaceRow{}
	schema, err := model.NewClientDBModel("Open_vSwitch",
		map[string]model.Model{"Open_vSwitch": root, "Bridge": bridge, "Port": port, "Interface": iface})
	if err != nil {
		return nil, err
	}
	logger := logr.Discard()
	connection, err := client.NewOVSDBClient(schema, client.WithLogger(&logger),
		client.WithEndpoint("unix:"+filepath.Join(config.RunDirectory, "db.sock")))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := connection.Connect(ctx); err != nil {
		return nil, err
	}
	d := &database{connection, connection.Cache(), config.Bridge, make(chan struct{}, 1)}
	if d.replica == nil {
		return nil, client.ErrNotConnected
	}
	d.replica.AddEventHandler(&cache.EventHandlerFuncs{
		AddFunc:    func(string, model.Model) { wait.Signal(d.changed) },
		UpdateFunc: func(string, model.Model, model.Model) { wait.Signal(d.changed) },
		DeleteFunc: func(string, model.Model) { wait.Signal(d.changed) },
	})
	_, err = connection.Monitor(ctx, connection.NewMonitor(
		client.WithTable(root, &root.Bridges),
		client.WithTable(bridge, &bridge.Name, &bridge.Ports, &bridge.Controllers, &bridge.Protocols,
			&bridge.FailMode, &bridge.ExternalIDs),
		client.WithTable(port, &port.Interfaces),
		client.WithTable(iface, &iface.Name, &iface.Number, &iface.Error, &iface.ExternalIDs)))
	if err != nil {
		connection.Close()
		return nil, err
	}
	return d, nil
}

// getBridge returns nil if the bridge does not exist.
func (d *database) getBridge() *bridgeRow {
	for _, row := range d.replica.Table("Bridge").Rows() {
		if bridge := row.(*bridgeRow); bridge.Name == d.bridgeName {
			return bridge
		}
	}
	return nil
}

func (d *database) listInterfaces(bridge *bridgeRow) (interfaces []*interfaceRow) {
	for _, portID := range bridge.Ports {
		// The replica changes row by row, so a row that is being added or removed may be absent.
		if port, found := d.replica.Table("Port").Row(portID).(*portRow); found {
			for _, interfaceID := range port.Interfaces {
				if row, found := d.replica.Table("Interface").Row(interfaceID).(*interfaceRow); found {
					interfaces = append(interfaces, row)
				}
			}
		}
	}
	return interfaces
}

// getBindings maps each external_ids:iface-id to its OpenFlow port. The result
// is incomplete while ovs-vswitchd has not yet examined an interface.
func getBindings(interfaces []*interfaceRow) (bindings vswitch.Bindings, isComplete bool) {
	bindings, isComplete = vswitch.Bindings{}, true
	for _, row := range interfaces {
		portID := row.ExternalIDs["iface-id"]
		if row.Number == nil {
			isComplete = isComplete && portID == "" && row.Name != tunnelName
		} else if portID != "" && *row.Number > 0 && *row.Number < vswitch.TunnelPort {
			// Of two interfaces with one ID, the higher number is normally the newer interface.
			name := entry.HashPortName(portID)
			bindings[name] = max(bindings[name], uint32(*row.Number))
		}
	}
	return bindings, isComplete
}

func findTunnel(interfaces []*interfaceRow) *interfaceRow {
	if index := slices.IndexFunc(interfaces, func(row *interfaceRow) bool { return row.Name == tunnelName }); index >= 0 {
		return interfaces[index]
	}
	return nil
}

// checkTunnel reports a Geneve port to which ovs-vswitchd gave another number than the flows use.
func checkTunnel(tunnel *interfaceRow) error {
	switch {
	case tunnel.Number == nil || *tunnel.Number == vswitch.TunnelPort:
		return nil
	case tunnel.Error != nil:
		return fmt.Errorf("interface %s: %s", tunnelName, *tunnel.Error)
	}
	return fmt.Errorf("interface %s has ofport %d, expected %d", tunnelName, *tunnel.Number, vswitch.TunnelPort)
}

// createBridge creates the bridge in secure mode and without a controller, since
// a later change of either setting flushes the table.
func (d *database) createBridge(ctx context.Context, datapathType string) error {
	root := &rootRow{}
	for root.UUID = range d.replica.Table("Open_vSwitch").Rows() {
	}
	if root.UUID == "" {
		return errors.New("the database is not initialized: run `ovs-vsctl --no-wait init`")
	}
	return d.insertAndMutate(ctx, []model.Model{
		&interfaceRow{UUID: "interface", Name: d.bridgeName, Type: "internal"},
		&portRow{UUID: "port", Name: d.bridgeName, Interfaces: []string{"interface"}},
		&bridgeRow{UUID: "bridge", Name: d.bridgeName, Ports: []string{"port"}, FailMode: new(secureFailMode), DatapathType: datapathType},
	}, root, model.Mutation{Field: &root.Bridges, Mutator: ovsdb.MutateOperationInsert, Value: []string{"bridge"}})
}

func (d *database) createTunnel(ctx context.Context, bridge *bridgeRow) error {
	return d.insertAndMutate(ctx, []model.Model{
		&interfaceRow{UUID: "interface", Name: tunnelName, Type: "geneve", NumberRequest: new(vswitch.TunnelPort),
			Options: map[string]string{"remote_ip": "flow", "key": "flow"}},
		&portRow{UUID: "port", Name: tunnelName, Interfaces: []string{"interface"}},
	}, bridge, model.Mutation{Field: &bridge.Ports, Mutator: ovsdb.MutateOperationInsert, Value: []string{"port"}})
}

func (d *database) enableOpenFlowVersion(ctx context.Context, bridge *bridgeRow) error {
	return d.insertAndMutate(ctx, nil, bridge,
		model.Mutation{Field: &bridge.Protocols, Mutator: ovsdb.MutateOperationInsert, Value: []string{openFlowVersion}})
}

// setExternalIDs sets the given keys of the bridge's external_ids and leaves the others.
func (d *database) setExternalIDs(ctx context.Context, values map[string]string) error {
	bridge := d.getBridge()
	if bridge == nil {
		return fmt.Errorf("bridge %s does not exist", d.bridgeName)
	}
	return d.insertAndMutate(ctx, nil, bridge,
		model.Mutation{Field: &bridge.ExternalIDs, Mutator: ovsdb.MutateOperationDelete, Value: slices.Collect(maps.Keys(values))},
		model.Mutation{Field: &bridge.ExternalIDs, Mutator: ovsdb.MutateOperationInsert, Value: values})
}

// insertAndMutate inserts rows and mutates parent in one transaction.
func (d *database) insertAndMutate(ctx context.Context, rows []model.Model, parent model.Model, mutations ...model.Mutation) error {
	operations, err := d.client.Create(rows...)
	if err != nil {
		return err
	}
	mutation, err := d.client.Where(parent).Mutate(parent, mutations...)
	if err != nil {
		return err
	}
	operations = append(operations, mutation...)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results, err := d.client.Transact(ctx, operations...)
	if err != nil {
		return err
	}
	failures, err := ovsdb.CheckOperationResults(results, operations)
	for _, failure := range failures {
		err = errors.Join(err, failure)
	}
	return err
}
