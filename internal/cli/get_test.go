package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestParseKindNamesUnsupportedFeature(t *testing.T) {
	_, err := parseKind("load-balancers")
	assert.ErrorContains(t, err, "does not support load balancers")
}
