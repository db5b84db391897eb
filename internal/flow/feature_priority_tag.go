package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// priorityTagFeature treats a frame with VLAN ID 0, whose tag has only a priority (IEEE 802.1Q), as untagged.
var priorityTagFeature = feature{
	option: entry.OptionPriorityTagsRemoved,
	staticRules: []Rule{
		{TableClassify, priorityGuard, []Match{matchExact(FieldVLAN, VLANPresent)}, []Action{PopVLAN{}, Resubmit{TableInnerTag}}},
		// With vlan-limit above 1, a second tag would select another provider network.
		{TableInnerTag, priorityNormal, []Match{matchExact(FieldVLAN, 0)}, []Action{Resubmit{TableClassify}}},
		{Table: TableInnerTag},
	},
}
