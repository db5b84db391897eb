package flow

import "slices"

// Without entry.OptionPackedFlags, each subfield of registerFlags has a whole register. The templates name
// the subfields, and this file converts their rules. A constructor returns the unpacked flow, which packFlags marks.

// unpackedRegisters is indexed by subfield.
var unpackedRegisters = [FieldCount]Field{
	RegisterPhase: registerFlags, RegisterRequest: FieldRegister12, RegisterDestination: FieldRegister13, RegisterOrigin: FieldRegister14, RegisterDelivering: FieldRegister15,
}

// flagShapes lists the shapes before shapeOptionStatic whose flows can use a subfield.
var flagShapes = [...]shape{
	shapeIsolation, shapeFeatureStatic, shapeDHCPServer, shapePairARP, shapePairAnnouncement, shapePortDelivery, shapeProviderInput,
	shapeProviderARPInput, shapeProviderARP, shapeMigrationCopy, shapeTransfer, shapeMigrationARP, shapePhysicalCopy, shapeForeignDestination,
	shapeFragmentStart, shapeFragmentTracked, shapeOwnPairARP, shapeFloatingOwner, shapePortBroadcast, shapeOwnClaim, shapePortAnnouncement, shapePortARPInput,
}

// packedShapes has, for each of flagShapes, the number that replaces it in the key of a flow whose match differs when packed.
var packedShapes = func() (numbers [256]shape) {
	for index, kind := range flagShapes {
		numbers[kind] = wideShapeLimit + shape(index)
	}
	return numbers
}()

// packedValueBit marks a packed flow of which only the actions differ, and which therefore keeps its key.
// Only shapeMigrationCopy needs the bit for an operand, and its match always differs.
const packedValueBit = 1 << 63

func (k Key) getShape() shape {
	kind := shape(k[0] >> shapeShift)
	if kind >= wideShapeLimit {
		return flagShapes[kind-wideShapeLimit]
	}
	return kind
}

func (f Flow) withShape(kind shape) Flow {
	f.Key[0] = uint64(kind)<<shapeShift | f.Key[0]&(1<<shapeShift-1)
	return f
}

// packFlags returns the packed form of an unpacked flow, which is f if the two rules are equal.
func (f Flow) packFlags() Flow {
	kind := f.Key.getShape()
	if packedShapes[kind] == 0 {
		return f
	}
	rule := f.expandShape(kind)
	switch packed, unpacked := rule.normalize(), rule.unpackFlags(); {
	case !slices.Equal(packed.Matches, unpacked.Matches):
		return f.withShape(packedShapes[kind])
	case !slices.Equal(packed.Actions, unpacked.Actions):
		f.Value |= packedValueBit
	}
	return f
}

// expandFlagShape is Expand for one of flagShapes.
func (f Flow) expandFlagShape(kind shape) Rule {
	isPacked := shape(f.Key[0]>>shapeShift) != kind
	if kind != shapeMigrationCopy && f.Value&packedValueBit != 0 {
		isPacked, f.Value = true, f.Value&^packedValueBit
	}
	if isPacked {
		return f.expandShape(kind).normalize()
	}
	return f.expandShape(kind).unpackFlags()
}

func (f Field) unpack() Field {
	if f.isSubfield() {
		return unpackedRegisters[f]
	}
	return f
}

func (r Rule) unpackFlags() Rule {
	r.Matches, r.Actions = slices.Clone(r.Matches), slices.Clone(r.Actions)
	for index, match := range r.Matches {
		r.Matches[index].Field = match.Field.unpack()
		if match.IsExact() {
			r.Matches[index].Mask = match.Field.unpack().FullMask()
		}
	}
	for index, action := range r.Actions {
		switch action := action.(type) {
		case SetField:
			r.Actions[index] = SetField{action.Field.unpack(), action.Value}
		case Push:
			r.Actions[index] = Push{action.Field.unpack()}
		case Pop:
			r.Actions[index] = Pop{action.Field.unpack()}
		}
	}
	return r.normalize()
}

// hasPackedRequest tells the layout of a packet for the agent, whose RegisterRequest is never 0.
func hasPackedRequest(flags uint64) bool { return flags>>fields[RegisterRequest].offset != 0 }

// FindRequestField returns the field that holds RegisterRequest in a packet for the agent.
func (v *Values) FindRequestField() Field {
	if hasPackedRequest(v[registerFlags].Low) {
		return RegisterRequest
	}
	return RegisterRequest.unpack()
}

// NewPacketFields returns the low 64 bits of the fields that a packet for the agent has arrived with. In either layout it sets RegisterRequest.
func NewPacketFields(matches []Match) (packetFields [FieldCount]uint64) {
	var values Values
	for _, match := range matches {
		// An unknown field decodes as FieldConjunctionID, which no packet has.
		if match.Field != FieldConjunctionID {
			values.Set(match.Field, match.Value)
		}
	}
	for field, value := range values {
		packetFields[field] = value.Low
	}
	packetFields[RegisterRequest] = values.Get(values.FindRequestField()).Low
	return packetFields
}

// NewResumeActions returns the actions that restore the pipeline fields of a result of NewPacketFields, in the layout in which they arrived.
func NewResumeActions(packetFields *[FieldCount]uint64) []Action {
	var values Values
	for field := range values {
		values[field].Low = packetFields[field]
	}
	values.Set(values.FindRequestField(), Bits{Low: packetFields[RegisterRequest]})
	return values.newRestoreActions()
}

// newRestoreActions sets the registers, the tunnel fields and the metadata that are not 0.
func (v *Values) newRestoreActions() (actions []Action) {
	for field := FieldRegister0; field <= FieldMetadata; field++ {
		if value := v[field].Low; value != 0 {
			actions = append(actions, SetField{field, value})
		}
	}
	return actions
}
