package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/go-logr/logr"
	"github.com/ovn-org/libovsdb/cache"
	"github.com/ovn-org/libovsdb/client"
	"github.com/ovn-org/libovsdb/model"
	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The row types list only the columns in use; see ovs-vswitchd.conf.db(5).
type (
	rootRow struct {
		UUID            string            `ovsdb:"_uuid"`
		Bridges         []string          `ovsdb:"bridges"`
		AppliedSequence int               `ovsdb:"cur_cfg"`
		OtherConfig     map[string]string `ovsdb:"other_config"`
	}
	bridgeRow struct {
		UUID         string            `ovsdb:"_uuid"`
		Name         string            `ovsdb:"name"`
		Ports        []string          `ovsdb:"ports"`
		Controllers  []string          `ovsdb:"controller"`
		Protocols    []string          `ovsdb:"protocols"`
		FailMode     *string           `ovsdb:"fail_mode"`
		DatapathType string            `ovsdb:"datapath_type"`
		HasSTP       bool              `ovsdb:"stp_enable"`
		HasRSTP      bool              `ovsdb:"rstp_enable"`
		ExternalIDs  map[string]string `ovsdb:"external_ids"`
	}
	portRow struct {
		UUID        string   `ovsdb:"_uuid"`
		Name        string   `ovsdb:"name"`
		Interfaces  []string `ovsdb:"interfaces"`
		IsProtected bool     `ovsdb:"protected"`
	}
	interfaceRow struct {
		UUID          string            `ovsdb:"_uuid"`
		Name          string            `ovsdb:"name"`
		Type          string            `ovsdb:"type"`
		Options       map[string]string `ovsdb:"options"`
		Number        *int              `ovsdb:"ofport"`
		NumberRequest *int              `ovsdb:"ofport_request"`
		Error         *string           `ovsdb:"error"`
		LinkState     *string           `ovsdb:"link_state"`
		BFD           map[string]string `ovsdb:"bfd"`
		ExternalIDs   map[string]string `ovsdb:"external_ids"`
	}
)

// database is one connection to ovsdb-server, with a replica of the rows above.
type database struct {
	client     client.Client
	replica    *cache.TableCache
	bridgeName string
	changed    chan struct{}
	// isClosed means that the replica is no longer updated.
	isClosed atomic.Bool
	// isPaused means that the last probe got no answer.
	isPaused atomic.Bool
	// previousLinkStates is from the previous connection.
	previousLinkStates map[string]*string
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
	d := &database{client: connection, replica: connection.Cache(), bridgeName: config.Bridge, changed: make(chan struct{}, 1)}
	if d.replica == nil {
		return nil, client.ErrNotConnected
	}
	d.replica.AddEventHandler(&cache.EventHandlerFuncs{
		AddFunc:    func(string, model.Model) { wait.Signal(d.changed) },
		UpdateFunc: func(string, model.Model, model.Model) { wait.Signal(d.changed) },
		DeleteFunc: func(string, model.Model) { wait.Signal(d.changed) },
	})
	_, err = connection.Monitor(ctx, connection.NewMonitor(
		client.WithTable(root, &root.Bridges, &root.AppliedSequence, &root.OtherConfig),
		client.WithTable(bridge, &bridge.Name, &bridge.Ports, &bridge.Controllers, &bridge.Protocols,
			&bridge.FailMode, &bridge.DatapathType, &bridge.HasSTP, &bridge.HasRSTP, &bridge.ExternalIDs),
		client.WithTable(port, &port.Interfaces, &port.IsProtected),
		client.WithTable(iface, &iface.Name, &iface.Type, &iface.Options, &iface.Number, &iface.NumberRequest,
			&iface.Error, &iface.LinkState, &iface.BFD, &iface.ExternalIDs)))
	if err != nil {
		connection.Close()
		return nil, err
	}
	return d, nil
}

// The replica replaces a row instead of modifying it, so the following methods return its own rows, for reading only.

// getRoot returns an empty row if the database is not initialized.
func (d *database) getRoot() *rootRow {
	for _, row := range d.replica.Table("Open_vSwitch").RowsShallow() {
		return row.(*rootRow)
	}
	return &rootRow{}
}

// listBridges sorts by name.
func (d *database) listBridges() (bridges []*bridgeRow) {
	for _, row := range d.replica.Table("Bridge").RowsShallow() {
		bridges = append(bridges, row.(*bridgeRow))
	}
	slices.SortFunc(bridges, func(a, b *bridgeRow) int { return cmp.Compare(a.Name, b.Name) })
	return bridges
}

// getBridge returns nil if the bridge does not exist.
func (d *database) getBridge() *bridgeRow {
	for _, bridge := range d.listBridges() {
		if bridge.Name == d.bridgeName {
			return bridge
		}
	}
	return nil
}

// createBridge creates the bridge in secure mode and without a controller, since
// a later change of either setting flushes the table.
func (d *database) createBridge(ctx context.Context, datapathType string) error {
	root := &rootRow{UUID: d.getRoot().UUID}
	if root.UUID == "" {
		return errors.New("the database is not initialized: run `ovs-vsctl --no-wait init`")
	}
	return d.insertAndMutate(ctx, []model.Model{
		&interfaceRow{UUID: "interface", Name: d.bridgeName, Type: "internal"},
		&portRow{UUID: "port", Name: d.bridgeName, Interfaces: []string{"interface"}},
		&bridgeRow{UUID: "bridge", Name: d.bridgeName, Ports: []string{"port"}, FailMode: new(secureFailMode), DatapathType: datapathType},
	}, root, model.Mutation{Field: &root.Bridges, Mutator: ovsdb.MutateOperationInsert, Value: []string{"bridge"}})
}

// setExternalIDs sets the given keys of the bridge's external_ids and leaves the others.
func (d *database) setExternalIDs(ctx context.Context, values map[string]string) error {
	current := d.getBridge()
	if current == nil {
		return fmt.Errorf("bridge %s does not exist", d.bridgeName)
	}
	bridge := &bridgeRow{UUID: current.UUID}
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
	_, err = d.transact(ctx, append(operations, mutation...))
	return err
}

// reconfigure commits operations and waits until ovs-vswitchd has applied them, as ovs-vsctl does.
func (d *database) reconfigure(ctx context.Context, operations []ovsdb.Operation) error {
	rootID := d.getRoot().UUID
	results, err := d.transact(ctx, append(operations,
		newMutation("Open_vSwitch", rootID, "next_cfg", ovsdb.MutateOperationAdd, 1),
		ovsdb.Operation{Op: ovsdb.OperationSelect, Table: "Open_vSwitch", Where: selectRow(rootID), Columns: []string{"next_cfg"}}))
	if err != nil {
		return err
	}
	var sequence float64
	for _, row := range results[len(operations)+1].Rows {
		sequence, _ = row["next_cfg"].(float64)
	}
	if !pollUntil(ctx, func() bool { return d.getRoot().AppliedSequence >= int(sequence) }) {
		return fmt.Errorf("ovs-vswitchd has not applied the change within %s", control.Timeout)
	}
	return nil
}

func (d *database) transact(ctx context.Context, operations []ovsdb.Operation) ([]ovsdb.OperationResult, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results, err := d.client.Transact(ctx, operations...)
	if err != nil {
		return nil, err
	}
	failures, err := ovsdb.CheckOperationResults(results, operations)
	for _, failure := range failures {
		err = errors.Join(err, failure)
	}
	return results, err
}
