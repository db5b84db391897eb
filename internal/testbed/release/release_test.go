package release

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinaryIsThePreviousRelease(t *testing.T) {
	output, err := run(exec.Command(GetBinary(t), "version"))
	require.NoError(t, err)
	require.Contains(t, output, BuildVersion)
}
