package ovs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

// From Open vSwitch 3.3, dpctl refuses all zone limits while the database has any. This file then writes the agent's
// limits there too. It is not the default, because each change costs a disk write and a reconfiguration of all bridges.

// limitOwnerKey, in the external_ids of a CT_Zone row, says that an agent has set its limit. The value is the bridge.
const limitOwnerKey = "holdfast-bridge"

var errLimitsInDatabase = errors.New("Open vSwitch accepts zone limits only through its database")

// zoneRow is a row of CT_Zone. The replica omits that table, because earlier releases lack its limit.
type zoneRow struct {
	ID          ovsdb.UUID   `json:"_uuid"`
	Policy      ovsdb.OvsSet `json:"timeout_policy"`
	ExternalIDs ovsdb.OvsMap `json:"external_ids"`
}

// selectRows decodes the rows of table, with the given columns, into the slice at rows.
func (d *database) selectRows(ctx context.Context, rows any, table string, columns ...string) error {
	results, err := d.transact(ctx, []ovsdb.Operation{{Op: ovsdb.OperationSelect, Table: table, Columns: columns}})
	if err != nil {
		return err
	}
	content, err := json.Marshal(results[0].Rows)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, rows)
}

// readZoneRows returns the UUID of the Datapath row of datapathType, and its zones.
func (d *database) readZoneRows(ctx context.Context, datapathType string) (datapathID string, zones map[uint16]zoneRow, err error) {
	var roots []struct {
		Datapaths ovsdb.OvsMap `json:"datapaths"`
	}
	var datapaths []struct {
		ID    ovsdb.UUID   `json:"_uuid"`
		Zones ovsdb.OvsMap `json:"ct_zones"`
	}
	var rows []zoneRow
	if err := errors.Join(d.selectRows(ctx, &roots, "Open_vSwitch", "datapaths"), d.selectRows(ctx, &datapaths, "Datapath", "_uuid", "ct_zones"),
		d.selectRows(ctx, &rows, "CT_Zone", "_uuid", "timeout_policy", "external_ids")); err != nil {
		return "", nil, err
	}
	rowsByID := map[any]zoneRow{}
	for _, row := range rows {
		rowsByID[row.ID] = row
	}
	for _, current := range datapaths {
		if len(roots) == 0 || roots[0].Datapaths.GoMap[datapathType] != current.ID {
			continue
		}
		zones = map[uint16]zoneRow{}
		for key, id := range current.Zones.GoMap {
			if number, isNumber := key.(float64); isNumber && rowsByID[id].ID.GoUUID != "" {
				zones[uint16(number)] = rowsByID[id]
			}
		}
		return current.ID.GoUUID, zones, nil
	}
	return "", nil, fmt.Errorf("the database has no datapath %s", datapathType)
}

// writeZoneLimits sets the limits of those zones that are in usedZones, and removes the agent's limits of all others.
func (d *database) writeZoneLimits(ctx context.Context, datapathType string, limits map[uint16]int, usedZones []uint16) error {
	datapathID, rows, err := d.readZoneRows(ctx, datapathType)
	if err != nil {
		return err
	}
	var operations []ovsdb.Operation
	owner := ovsdb.OvsMap{GoMap: map[any]any{limitOwnerKey: d.bridgeName}}
	for _, zone := range slices.Sorted(maps.Keys(limits)) {
		switch row, exists := rows[zone]; {
		case !slices.Contains(usedZones, zone):
		case exists:
			operations = append(operations, newUpdate("CT_Zone", row.ID.GoUUID, ovsdb.Row{"limit": limits[zone]}),
				newMutation("CT_Zone", row.ID.GoUUID, "external_ids", ovsdb.MutateOperationInsert, owner))
		default:
			name := fmt.Sprint("zone", zone)
			operations = append(operations,
				ovsdb.Operation{Op: ovsdb.OperationInsert, Table: "CT_Zone", UUIDName: name, Row: ovsdb.Row{"limit": limits[zone], "external_ids": owner}},
				newMutation("Datapath", datapathID, "ct_zones", ovsdb.MutateOperationInsert, ovsdb.OvsMap{GoMap: map[any]any{zone: ovsdb.UUID{GoUUID: name}}}))
		}
	}
	for zone, row := range rows {
		switch {
		case row.ExternalIDs.GoMap[limitOwnerKey] != d.bridgeName || slices.Contains(usedZones, zone):
		case len(row.Policy.GoSet) > 0: // The operator's timeout policy keeps the row.
			operations = append(operations, newUpdate("CT_Zone", row.ID.GoUUID, ovsdb.Row{"limit": emptySet}),
				newMutation("CT_Zone", row.ID.GoUUID, "external_ids", ovsdb.MutateOperationDelete, owner))
		default:
			operations = append(operations, newMutation("Datapath", datapathID, "ct_zones", ovsdb.MutateOperationDelete, zone))
		}
	}
	if len(operations) == 0 {
		return nil
	}
	return d.reconfigure(ctx, operations)
}

// setZoneLimits writes limits by the way that Open vSwitch accepts. The agent has no limit in the database for a zone outside usedZones afterwards.
func (s *Switch) setZoneLimits(target datapath, limits map[uint16]int, usedZones []uint16) error {
	err := target.setZoneLimits(limits)
	if !errors.Is(err, errLimitsInDatabase) {
		return err
	}
	s.hasDatabaseLimits.Store(true)
	// The last call follows the end of the Switch's own connection.
	ctx, cancel := context.WithTimeout(context.Background(), control.Timeout)
	defer cancel()
	database, err := connectDatabase(ctx, s.config)
	if err == nil {
		defer database.client.Close()
		err = database.writeZoneLimits(ctx, target.kind, limits, usedZones)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errLimitsInDatabase, err)
	}
	return nil
}
