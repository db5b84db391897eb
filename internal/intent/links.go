package intent

import (
	"cmp"
	"iter"
)

// link is a reference by ID to a resource of any kind, also a router or a port. Those change too often, and have
// references of their own, so they cannot be targets that are resolved ahead of execution. A link is checked in the end state.
type link struct {
	// field names the link in errors.
	field  string
	target Kind
	// table has a newLinkKey for each link.
	table tableID
	// getTargetID returns "" if the referrer has no link.
	getTargetID  func(referrer Resource) string
	sharesTenant bool

	// The remaining functions may be nil.

	// encodeValue writes the value of the link's key.
	encodeValue func(referrer Resource, value *encoder)
	// mayHaveLinks spares an operation on a target the lookup of its links, if its old form shows that there were none.
	mayHaveLinks func(old Resource) bool
	// updateTarget runs for an existing target after cause, an operation on it or on a referrer, and may run repeatedly.
	updateTarget func(t *transaction, target Resource, cause *operation) *Error
}

// incomingLink is a link as its target sees it.
type incomingLink struct {
	*link
	referrer Kind
}

func newLinkKey(targetID, referrerID string) []byte { return []byte(targetID + "\x00" + referrerID) }

// addLinkKeys lists the keys that putLinkKeys has written for referrer.
func (l *keyList) addLinkKeys(referrer Resource) {
	for _, declared := range referrer.GetKind().getDescriptor().links {
		if targetID := declared.getTargetID(referrer); targetID != "" {
			l.add(declared.table, newLinkKey(targetID, referrer.GetMetadata().ID))
		}
	}
}

func (t *transaction) putLinkKeys(referrer Resource) {
	for _, declared := range referrer.GetKind().getDescriptor().links {
		if targetID := declared.getTargetID(referrer); targetID != "" {
			t.value.reset()
			if declared.encodeValue != nil {
				declared.encodeValue(referrer, &t.value)
			}
			t.putKey(declared.table, newLinkKey(targetID, referrer.GetMetadata().ID), t.value.buffer)
		}
	}
}

// scanLinks iterates over the IDs of the referrers of a target in table, and over the values of their links.
func (s *Snapshot) scanLinks(table tableID, targetID string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range s.tables[table].AscendPrefix(newLinkKey(targetID, "")) {
			if !yield(string(key[len(targetID)+1:]), value) {
				return
			}
		}
	}
}

// checkLinks checks the links to and from the resource of current, in the end state.
func (t *transaction) checkLinks(current *operation) *Error {
	for _, incoming := range kinds.incomingLinks[current.kind] {
		if current.Old != nil && (incoming.mayHaveLinks == nil || incoming.mayHaveLinks(current.Old)) {
			if err := t.checkLinkTarget(incoming, current.id, current); err != nil {
				return err
			}
		}
	}
	for _, declared := range current.kind.getDescriptor().links {
		for _, form := range [...]Resource{current.Old, current.New} {
			if form == nil || declared.getTargetID(form) == "" {
				continue
			}
			if err := t.checkLinkTarget(incomingLink{declared, current.kind}, declared.getTargetID(form), current); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *transaction) checkLinkTarget(incoming incomingLink, targetID string, cause *operation) *Error {
	name := resourceName{incoming.target, targetID}
	if target := t.findEndForm(name); target != nil && incoming.updateTarget != nil {
		return incoming.updateTarget(t, target, cause)
	} else if target != nil {
		return nil
	}
	for referrerID := range t.scanLinks(incoming.table, targetID) {
		referrer := resourceName{incoming.referrer, referrerID}
		if cause.resourceName == name {
			return newReferenceConflict(targetID, referrer)
		}
		return attributeLinkError(newConflict(incoming.field, targetID, "the %s does not exist", incoming.target), referrer, cause)
	}
	return nil
}

// attributeLinkError turns err, which names a field of referrer, into an error of cause.
func attributeLinkError(err *Error, referrer resourceName, cause *operation) *Error {
	if cause.resourceName == referrer {
		return err
	}
	return newConflict("id", cause.id, "conflicts with %s %q: %v", referrer.kind, referrer.id, err)
}

// findEndForm returns the resource as the transaction leaves it, or nil.
func (t *transaction) findEndForm(name resourceName) Resource {
	if form, isChanged := t.findNewForm(name); isChanged {
		return form
	}
	return t.FindResource(name.kind, name.id)
}

// checkLinkTenants follows checkLinks. It reads the changes, because a resource can inherit a tenant without an operation.
func (t *transaction) checkLinkTenants() *Error {
	for _, change := range t.changes {
		if change.New == nil {
			continue
		}
		kind, metadata := change.New.GetKind(), change.New.GetMetadata()
		for _, declared := range kind.getDescriptor().links {
			if err := t.checkLinkTenant(declared, change.New); err != nil {
				return err
			}
		}
		for _, incoming := range kinds.incomingLinks[kind] {
			if !incoming.sharesTenant || change.Old == nil || change.Old.GetMetadata().Tenant == metadata.Tenant {
				continue
			}
			for referrerID := range t.scanLinks(incoming.table, metadata.ID) {
				if err := cmp.Or(t.chargeWork(referrerWork), t.checkLinkTenant(incoming.link, t.FindResource(incoming.referrer, referrerID))); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (t *transaction) checkLinkTenant(declared *link, referrer Resource) *Error {
	if !declared.sharesTenant || declared.getTargetID(referrer) == "" {
		return nil
	}
	target, source := t.findEndForm(resourceName{declared.target, declared.getTargetID(referrer)}).GetMetadata(), referrer.GetMetadata()
	if target.Tenant == source.Tenant {
		return nil
	}
	return newConflict(declared.field, target.ID, "the %s belongs to tenant %q, but %s %q refers to it and belongs to tenant %q",
		declared.target, t.GetTenantName(target.Tenant), referrer.GetKind(), source.ID, t.GetTenantName(source.Tenant))
}
