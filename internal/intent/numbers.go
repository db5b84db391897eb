package intent

// allocateNumber assigns name to the first free number of scope after the one
// that was allocated last, wrapping from limit to 1. It returns 0 if none is free.
func (t *transaction) allocateNumber(table tableID, scope, limit uint32, name string) uint32 {
	stored, _ := t.tables[table].Get(newPairKey(scope, 0))
	d := decoder{remaining: stored}
	number := t.findFreeNumber(table, scope, d.readFixed()+1)
	if number > limit {
		number = t.findFreeNumber(table, scope, 1)
		if number > limit {
			return 0
		}
	}
	t.putName(table, newPairKey(scope, number), name)
	t.putKey(table, newPairKey(scope, 0), newScopeKey(number))
	return number
}

func (t *transaction) findFreeNumber(table tableID, scope, number uint32) uint32 {
	// Get is the faster way to learn that the first candidate is free.
	if _, isUsed := t.tables[table].Get(newPairKey(scope, number)); !isUsed {
		return number
	}
	if bitmap := t.slotBitmaps[scope]; bitmap != nil && table == tableSlots {
		return bitmap.findFree(number)
	}
	first := number
	for key := range t.tables[table].Ascend(newPairKey(scope, number)) {
		if string(key) != string(newPairKey(scope, number)) {
			break
		}
		if number++; number-first == maxScannedSlots && table == tableSlots {
			return t.buildSlotBitmap(scope).findFree(number)
		}
	}
	return number
}

func newLimitError(field, value string, limit int, subject string) *Error {
	return newError(Code_RESOURCE_EXHAUSTED, field, value, "exceeds the limit of %d %s", limit, subject)
}

// assignNumber allocates the Number of a new resource whose kind has a number table.
func (t *transaction) assignNumber(resource Resource) *Error {
	kind, metadata := resource.GetKind(), resource.GetMetadata()
	if getNumberTable(kind) == 0 || metadata.Number != 0 {
		return nil
	}
	metadata.Number = t.allocateNumber(getNumberTable(kind), 0, MaxNumber, metadata.ID)
	if metadata.Number == 0 {
		return newLimitError("id", metadata.ID, MaxNumber, "resources of this kind")
	}
	return nil
}

// releaseNumbers frees the Number and the tenant reference of a deleted resource.
func (t *transaction) releaseNumbers(resource Resource) {
	declared, metadata := resource.GetKind().getDescriptor(), resource.GetMetadata()
	if declared.numberTable != 0 {
		t.deleteKey(declared.numberTable, newPairKey(0, metadata.Number))
	}
	if declared.scopedNumberTable != 0 {
		t.deleteKey(declared.scopedNumberTable, newPairKey(metadata.Number, 0))
	}
	if statesTenant(resource) {
		t.releasedTenants = append(t.releasedTenants, metadata.Tenant)
	}
}

// getTenant returns zeros if no resource states the tenant called name.
func (s *Snapshot) getTenant(name string) (number, referenceCount uint32) {
	stored, _ := s.tables[tableTenants].Get([]byte(name))
	return decodeTenant(stored)
}

func decodeTenant(stored []byte) (number, referenceCount uint32) {
	d := decoder{remaining: stored}
	return d.readNumber(), d.readNumber()
}

func (t *transaction) putTenant(name string, number, referenceCount uint32) {
	t.value.reset().writeNumber(number)
	t.value.writeNumber(referenceCount)
	t.putKey(tableTenants, []byte(name), t.value.buffer)
}

// assignTenant moves a resource that states its tenant from metadata.Tenant, if any, to the tenant called name.
func (t *transaction) assignTenant(metadata *Metadata, name string) *Error {
	number, referenceCount := t.getTenant(name)
	if number == 0 {
		number = t.allocateNumber(tableTenantNumbers, 0, MaxNumber, name)
		if number == 0 {
			return newLimitError("tenant", name, MaxNumber, "tenants")
		}
	}
	if number != metadata.Tenant {
		if metadata.Tenant != 0 {
			t.releasedTenants = append(t.releasedTenants, metadata.Tenant)
		}
		metadata.Tenant = number
		t.putTenant(name, number, referenceCount+1)
	}
	return nil
}

func (t *transaction) releaseTenant(number uint32) {
	name := t.GetTenantName(number)
	if _, referenceCount := t.getTenant(name); referenceCount > 1 {
		t.putTenant(name, number, referenceCount-1)
		return
	}
	t.deleteKey(tableTenants, []byte(name))
	t.deleteKey(tableTenantNumbers, newPairKey(0, number))
	t.deleteKey(tableGroupIndexes, newPairKey(number, 0))
}
