package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTableEscapesCellsAndFillsEmptyOnes(t *testing.T) {
	var output strings.Builder
	rows := newTable(&output, "A", "B", "C")
	rows.addRow("é\x1b[2J\t\n", "", []string{"\u202e", "\x9b"})
	require.NoError(t, rows.Flush())
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	require.Len(t, lines, 2)
	assert.Equal(t, []string{`é\x1b[2J\t\n`, "-", `\u202e,` + "\ufffd"}, strings.Fields(lines[1]))
}
