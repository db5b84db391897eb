package entry

// This file has the entries that restrict a local port's traffic. They exist from feature version 5.

const portSlotShift = 32

func newPortSettingEntry(kind Kind, slot uint16, key uint32, value uint64) Entry {
	return newEscapedEntry(kind, uint64(slot)<<portSlotShift|uint64(key), value)
}

func (e Entry) getSettingSlot() uint16 { return uint16(e.Key >> portSlotShift) }

// PortDisabled says that a local port neither sends nor receives.
type PortDisabled struct {
	Slot uint16
}

// Encode returns the entry.
func (p PortDisabled) Encode() Entry { return newPortSettingEntry(KindPortDisabled, p.Slot, 0, 0) }

// PortDisabled decodes an entry of KindPortDisabled.
func (e Entry) PortDisabled() PortDisabled { return PortDisabled{e.getSettingSlot()} }

// PortBandwidth limits the IP packets that a local port sends, or with IsIngress receives.
type PortBandwidth struct {
	Slot            uint16
	IsIngress       bool
	Kbps, BurstKbit uint32
}

// Encode returns the entry.
func (p PortBandwidth) Encode() Entry {
	return newPortSettingEntry(KindPortBandwidth, p.Slot, uint32(encodeBool(p.IsIngress)), uint64(p.Kbps)<<32|uint64(p.BurstKbit))
}

// PortBandwidth decodes an entry of KindPortBandwidth.
func (e Entry) PortBandwidth() PortBandwidth {
	return PortBandwidth{e.getSettingSlot(), e.Key&1 == 1, uint32(e.Value >> 32), uint32(e.Value)}
}
