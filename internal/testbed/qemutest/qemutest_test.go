package qemutest

import (
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

var guestMessage = flag.String("guest-message", "", "make TestFailureInGuestFailsTheTest fail in the guest with this message")

func TestFailureInGuestFailsTheTest(t *testing.T) {
	if *guestMessage != "" {
		Run(t, func(t *testing.T) {
			require.DirExists(t, "/sys/module/openvswitch")
			t.Fatal(*guestMessage, os.Getenv("SUFFIX"))
		}, "SUFFIX=$HOME")
		return
	}
	requireKernel(t)
	output, err := exec.Command(os.Args[0], "-test.run", t.Name(), "-guest-message", "it's expected").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "it's expected $HOME")
}

func TestRunPatternKeepsSubtestFilters(t *testing.T) {
	require.Equal(t, `^TestA$/^kernel$`, buildRunPattern("TestA/kernel", ""))
	require.Equal(t, `^TestA$/^a\.b$/Seed3`, buildRunPattern("TestA/a.b", "A/./Seed3"))
}
