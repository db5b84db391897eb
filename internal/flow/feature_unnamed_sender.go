package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// unnamedSenderFeature keeps a port from passing for the former owner of its address by sending to a guest's own MAC instead of its alias.
// The sender's switch takes that MAC for a physical machine's and names no owner, so the receiver takes the sender for one too.
var unnamedSenderFeature = feature{
	option:     entry.OptionUnnamedSendersChecked,
	successors: map[shape][]shape{shapeFormerMAC: {shapeFormerMAC, shapeUnnamedSender}},
	templates: map[shape]template{
		shapeUnnamedSender: func(address, interfaceMAC, slot uint64) Rule {
			rule := guestMACFeature.templates[shapeFormerMAC](address, interfaceMAC, slot)
			return Rule{rule.Table, rule.Priority + 1, append(rule.Matches, matchAliasPrefix(FieldEthSource)),
				slices.Concat([]Action{SetField{FieldEthSource, uint64(GetGatewayHostMAC(0))}}, rule.Actions)}
		},
	},
}
