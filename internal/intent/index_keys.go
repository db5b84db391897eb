package intent

// retainedKeys says which index keys of an operation's old form belong to its new form as well.
type retainedKeys struct {
	// addresses says that the networks, MACs and IPs are equal. It also covers
	// a port's memberships of the groups that both forms have.
	addresses bool
	slot      bool
}

// findRetainedKeys needs the references of o.New to be resolved.
func (o *operation) findRetainedKeys() retainedKeys {
	if find := o.kind.getDescriptor().findRetainedKeys; find != nil && o.Old != nil && o.New != nil {
		return find(o.Old, o.New)
	}
	return retainedKeys{}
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

func (l *keyList) addOldIndexKeys(current *operation) {
	if current.Old != nil {
		current.Old.listIndexKeys(l, current.New, current.retained)
		l.addLinkKeys(current.Old)
	}
}

// removeFromIndexes is the inverse of addToIndexes, for current.Old.
func (t *transaction) removeFromIndexes(current *operation) {
	t.keys.reset()
	t.keys.addOldIndexKeys(current)
	for _, item := range t.keys.items {
		t.deleteKey(item.table, t.keys.getKey(item))
	}
}
