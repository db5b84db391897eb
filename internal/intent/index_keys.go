package intent

import "slices"

// retainedKeys says which index keys of an operation's old form belong to its new form as well.
type retainedKeys struct {
	// addresses says that the networks, MACs and IPs are equal. It also covers
	// a port's memberships of the groups that both forms have.
	addresses bool
	slot      bool
}

// findRetainedKeys needs the references of c.New to be resolved.
func (c Change) findRetainedKeys() (retained retainedKeys) {
	switch old := c.Old.(type) {
	case *Port:
		if port, isPut := c.New.(*Port); isPut {
			retained.addresses = port.Network == old.Network && port.MAC == old.MAC && slices.Equal(port.IPs, old.IPs)
			retained.slot = port.Hypervisor == old.Hypervisor
		}
	case *Router:
		router, isPut := c.New.(*Router)
		retained.addresses = isPut && slices.Equal(router.Interfaces, old.Interfaces)
	}
	return retained
}

// hasMembership reports whether the index key of group is retained. other is the form that group is not taken from.
func (r retainedKeys) hasMembership(other Resource, group GroupReference) bool {
	return r.addresses && slices.Contains(other.(*Port).Groups, group)
}

// keyList collects keys of any tables.
type keyList struct {
	buffer []byte
	items  []keyListItem
}

type keyListItem struct {
	table      tableID
	start, end int
}

func (l *keyList) reset() { l.buffer, l.items = l.buffer[:0], l.items[:0] }

func (l *keyList) getKey(item keyListItem) []byte { return l.buffer[item.start:item.end] }

func (l *keyList) add(table tableID, key []byte) {
	l.items = append(l.items, keyListItem{table, len(l.buffer), len(l.buffer) + len(key)})
	l.buffer = append(l.buffer, key...)
}

// addIndexKeys adds the index keys of form, which may be nil, except those that it shares with other according to retained.
func (l *keyList) addIndexKeys(form, other Resource, retained retainedKeys) {
	switch resource := form.(type) {
	case *Hypervisor:
		l.add(tableTunnels, newScopeKey(uint32(resource.TunnelIP)))
	case *Router:
		if retained.addresses {
			return
		}
		for _, attachment := range resource.Interfaces {
			l.add(tableAttachments, newScopeKey(attachment.Network))
			l.add(tableMACs, newMACKey(attachment.Network, attachment.MAC))
			l.add(tableIPs, newPairKey(attachment.Network, uint32(attachment.IP)))
		}
	case *SecurityRule:
		l.add(tableRules, newNameKey(resource.Group, resource.ID))
		if resource.RemoteGroup.Number != 0 {
			l.add(tableRemoteRules, newNameKey(resource.RemoteGroup.Number, resource.ID))
		}
	case *Port:
		if !retained.addresses {
			l.add(tableMACs, newMACKey(resource.Network, resource.MAC))
			for _, ip := range resource.IPs {
				l.add(tableIPs, newPairKey(resource.Network, uint32(ip)))
			}
		}
		for _, group := range resource.Groups {
			if !retained.hasMembership(other, group) {
				l.add(tableMembers, newNameKey(group.Number, resource.ID))
			}
		}
		if resource.Slot != 0 && !retained.slot {
			l.add(tableSlots, newPairKey(resource.Hypervisor, uint32(resource.Slot)))
		}
	}
}

func (l *keyList) addOldIndexKeys(current *operation) {
	l.addIndexKeys(current.Old, current.New, current.retained)
}

// removeFromIndexes is the inverse of the add methods, for current.Old.
func (t *transaction) removeFromIndexes(current *operation) {
	t.keys.reset()
	t.keys.addOldIndexKeys(current)
	for _, item := range t.keys.items {
		t.deleteKey(item.table, t.keys.getKey(item))
	}
}
