package intent

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// From FeatureVersion5, the floating IP of an unbound port is also in the Translations of each port that has its PortIP as a /32 pair.
// All of their hypervisors compile it, and the learned holder of that virtual IP decides which one uses it.

// IsVirtual reports whether translation, one of the port's, belongs to the port that reserves a virtual IP.
func (p *Port) IsVirtual(translation Translation) bool {
	return !slices.Contains(p.IPs, translation.PortIP)
}

// ListOwnTranslations returns the Translations of the port's own IPs, which precede the others.
func (p *Port) ListOwnTranslations() []Translation {
	if index := slices.IndexFunc(p.Translations, p.IsVirtual); index >= 0 {
		return p.Translations[:index:index]
	}
	return slices.Clip(p.Translations)
}

// listReservedTranslations returns those that other ports can hold. p may be nil.
func (p *Port) listReservedTranslations() []Translation {
	if p == nil || p.Hypervisor != 0 {
		return nil
	}
	return p.ListOwnTranslations()
}

// computeTranslations returns the Translations that port must have, given the stored forms of the others.
func (t *transaction) computeTranslations(port *Port) []Translation {
	translations := port.ListOwnTranslations()
	for _, prefix := range port.ListVirtualPrefixes() {
		if prefix.Length != 32 {
			continue
		}
		reserver, isPort := t.findSharedResource(t.GetIPOwner(port.Network, prefix.IP)).(*Port)
		if !isPort || reserver.Hypervisor != 0 {
			continue
		}
		for _, translation := range reserver.Translations {
			if translation.PortIP == prefix.IP && !slices.Contains(translations, translation) {
				translations = append(translations, translation)
			}
		}
	}
	return translations
}

// copyVirtualTranslations follows all puts and copyTranslations.
func (t *transaction) copyVirtualTranslations() *Error {
	if t.GetFeatureVersion() < FeatureVersion5 {
		return nil
	}
	var changedIPs map[uint32]map[entry.IP]bool // By network.
	for _, change := range t.changes {
		old, _ := change.Old.(*Port)
		port, _ := change.New.(*Port)
		if port != nil && len(port.Pairs) > 0 {
			if err := t.chargeWork(len(port.Pairs)); err != nil {
				return err
			}
			t.storeTranslations(port, t.computeTranslations(port))
		}
		if old != nil && port != nil && old.Network == port.Network && slices.Equal(old.listReservedTranslations(), port.listReservedTranslations()) {
			continue
		}
		for _, form := range [...]*Port{old, port} {
			for _, translation := range form.listReservedTranslations() {
				if changedIPs == nil {
					changedIPs = map[uint32]map[entry.IP]bool{}
				}
				if changedIPs[form.Network] == nil {
					changedIPs[form.Network] = map[entry.IP]bool{}
				}
				changedIPs[form.Network][translation.PortIP] = true
			}
		}
	}
	if changedIPs == nil {
		return nil
	}
	for _, network := range slices.Sorted(maps.Keys(changedIPs)) {
		for _, port := range t.ListExtendedPorts(network) {
			if err := cmp.Or(t.chargeWork(referrerWork+len(port.Pairs)), t.refreshHolder(port, changedIPs[network])); err != nil {
				return err
			}
		}
	}
	return nil
}

// refreshHolder rewrites port if the transaction has not, and if one of its pairs is among changedIPs. The port keeps its version.
func (t *transaction) refreshHolder(port *Port, changedIPs map[entry.IP]bool) *Error {
	name := resourceName{KindPort, port.ID}
	_, isChanged := t.findNewForm(name)
	if isChanged || !slices.ContainsFunc(port.Pairs, func(pair AddressPair) bool { return pair.Prefix.Length == 32 && changedIPs[pair.Prefix.IP] }) {
		return nil
	}
	t.lastIndexes[name], t.changes = ^len(t.changes), append(t.changes, Change{Old: new(*port), New: port})
	t.storeTranslations(port, t.computeTranslations(port))
	if t.GetFeatureVersion() >= FeatureVersion6 {
		return t.chargeWork(port.countEntries()) // No index is written, and the quota of entries thus keeps a tenant's holders within the budget.
	}
	return t.chargeWork(2 * countWork(port))
}

func (t *transaction) storeTranslations(port *Port, translations []Translation) {
	if !slices.Equal(port.Translations, translations) {
		port.Translations = translations
		t.storeResource(port)
	}
}

// convertVirtualIPHolders stores the ports with pairs as FeatureVersion5 would have. It adds the old forms that oldForms lacks, by ID.
func (s *Snapshot) convertVirtualIPHolders(oldForms map[string]*Port) {
	t := &transaction{Snapshot: s}
	var ids []string
	for key := range s.tables[tableExtendedPorts].Ascend(nil) {
		ids = append(ids, getIDFromKey(key, nil))
	}
	for _, port := range listReferrers[*Port](s, KindPort, slices.Values(ids)) {
		if translations := t.computeTranslations(port); len(translations) > len(port.Translations) {
			oldForms[port.ID] = cmp.Or(oldForms[port.ID], new(*port))
			t.storeTranslations(port, translations)
		}
	}
}
