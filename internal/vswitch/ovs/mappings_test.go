package ovs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBridgeMappingsAreValidated(t *testing.T) {
	mappings, err := ParseBridgeMappings([]string{"public:br-ex", "site:storage:br-storage"}, "br-int")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"public": "br-ex", "site:storage": "br-storage"}, mappings)
	for _, pairs := range [][]string{{"public"}, {":br-ex"}, {"public:"}, {"public:br-int"}, {"a:br-ex", "b:br-ex"}, {"a:br-1", "a:br-2"}} {
		_, err := ParseBridgeMappings(pairs, "br-int")
		require.ErrorContains(t, err, pairs[len(pairs)-1])
	}
}
