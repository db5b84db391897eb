package ovs

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// listForeignMeters returns the sorted IDs in the agent's range whose meters have another configuration than the agent's.
func (l *link) listForeignMeters() ([]uint32, error) {
	meters, err := l.ListMeters()
	return selectForeignMeters(meters), err
}

// selectForeignMeters takes the result of openflow.Connection.ListMeters, and modifies it.
func selectForeignMeters(meters map[flow.MeterConfig]bool) []uint32 {
	maps.DeleteFunc(meters, func(meter flow.MeterConfig, isCorrect bool) bool {
		return isCorrect || !meter.IsReserved()
	})
	var numbers []uint32
	for meter := range meters {
		numbers = append(numbers, meter.ID)
	}
	slices.Sort(numbers)
	return numbers
}

func listMeters(flows iter.Seq[openflow.Flow]) (meters []flow.MeterConfig) {
	for current := range flows {
		if meter, found := current.GetMeter(); found {
			meters = append(meters, meter)
		}
	}
	return meters
}

func (s *Switch) reportRefusedMeters(refused []flow.MeterConfig) {
	var err error
	if len(refused) > 0 {
		err = errors.New("the datapath refuses meters; if ovs-vswitchd has logged a broken meter implementation, upgrade it or reboot")
	}
	s.reportAuxiliaryTask(taskMeters, err)
}

// addMeters creates the meters of change. A flow whose meter the switch refuses is written without it, so that
// its port still gets DHCP, and the rest of the table does not depend on it. The caller holds mutex.
func (s *Switch) addMeters(change *tableChange) error {
	refused, err := s.link.AddMeters(listMeters(slices.Values(change.puts)))
	if len(refused) == 0 {
		return err
	}
	s.reportRefusedMeters(refused)
	isRefused := make(map[flow.MeterConfig]bool, len(refused))
	for _, meter := range refused {
		isRefused[meter] = true
	}
	var puts []openflow.Flow
	for _, put := range change.puts {
		if meter, found := put.GetMeter(); found && isRefused[meter] {
			put = put.RemoveMeter()
			if !change.deletesByCookie && s.link.installed[put.ComputeID()] == hashContent(put) {
				change.difference.Modifies--
				continue
			}
		}
		puts = append(puts, put)
	}
	change.puts = puts
	return nil
}

// recordMeteredFlows follows the write of change.
func (l *link) recordMeteredFlows(change *tableChange) {
	if change.isWholeTable {
		clear(l.meteredFlows)
	}
	for _, deleted := range change.deletes {
		if flow.Table(deleted.Table).HasMeters() && !change.deletesByCookie {
			delete(l.meteredFlows, deleted.ComputeID())
		}
	}
	for _, metered := range change.meteredFlows {
		l.meteredFlows[metered.ComputeID()] = metered
	}
}

// deleteUnusedTenantMeters asks the switch about each that is not in used, because meteredFlows can be incomplete, and a deletion takes the meter's flows with it.
func (l *link) deleteUnusedTenantMeters(existing map[flow.MeterConfig]bool, used []flow.MeterConfig) error {
	candidates := maps.Clone(existing)
	for _, meter := range used {
		delete(candidates, meter)
	}
	for meter := range candidates {
		if !meter.BelongsToTenant() {
			continue
		}
		flowCount, err := l.CountMeterFlows(meter.Meter)
		if err == nil && flowCount == 0 {
			err = l.DeleteMeters([]flow.Meter{meter.Meter})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// repairMeters corrects the meters that are changed or missing. If a flow can then have
// its meter again, it has the table synchronized. The caller holds mutex.
func (s *Switch) repairMeters(link *link) error {
	if len(link.meteredFlows) == 0 || !link.IsMaster() {
		return nil
	}
	isCorrect, err := link.ListMeters()
	if err != nil {
		return err
	}
	used := listMeters(maps.Values(link.meteredFlows))
	if link.hasMissFlows.Load() {
		used = append(used, listMissMeters()...)
	}
	if err := link.deleteUnusedTenantMeters(isCorrect, used); err != nil {
		return err
	}
	wrong := slices.DeleteFunc(used, func(meter flow.MeterConfig) bool { return isCorrect[meter] })
	refused, err := link.AddMeters(wrong)
	if err != nil {
		return err
	}
	s.reportRefusedMeters(refused)
	if len(refused) == len(wrong) {
		return nil
	}
	s.logger.Info("changed a setting", "change", fmt.Sprintf("restore %d meters", len(wrong)-len(refused)))
	s.requestReadBack()
	return nil
}
