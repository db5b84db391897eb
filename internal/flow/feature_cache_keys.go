package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// The upper bits of ct_label are a connection's cache generation, and the next one is never set.
const (
	generationOffset, generationWidth = 112, 16
	// MaxCacheGeneration is the highest generation of a connection.
	MaxCacheGeneration = 1<<generationWidth - 2
	priorityCacheKey   = 1000
)

// cacheKeyFeature has two flows that match no packet. Their lookups add bits of ct_label to the masks of megaflows.
// See journal/cache-generations.md.
var cacheKeyFeature = feature{
	option: entry.OptionCacheKeys,
	staticRules: []Rule{
		// A connection with a new generation has no megaflow, so its next packet is translated by the current table.
		newCacheKeyRule(TableZone, generationOffset, generationWidth),
		// Only an admitted packet reads this bit, so a revalidator deletes the megaflow of a denied one instead of modifying it.
		newCacheKeyRule(TableCommit, generationOffset-1, 1),
	},
}

func newCacheKeyRule(table Table, offset, width int) Rule {
	bits := getLowMask(width).shiftLeft(offset)
	return Rule{table, priorityCacheKey, []Match{{FieldConntrackLabel, bits, bits}}, nil}
}
