package controller_test

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestFullAgentListenerNamesTheLimitOfOpenFiles(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	controller.Kill()
	controller.Command = slices.Concat([]string{"sh", "-c", `ulimit -n 256 && exec "$@"`, "sh"}, controller.Command)
	f.startControllers(controller)
	f.requireNoError(f.WaitUntilReady(f.ctx))
	countWarnings := func() int {
		log, err := os.ReadFile(controller.LogFile)
		f.requireNoError(err)
		return strings.Count(string(log), `raise the limit of open files" max_connections=90`)
	}
	require.Zero(t, countWarnings())
	f.waitUntil(func() error {
		for range 100 {
			connection, err := net.Dial("tcp", controller.AgentAddress)
			f.requireNoError(err)
			t.Cleanup(func() { _ = connection.Close() })
		}
		if countWarnings() == 0 {
			return errors.New("the log does not name the limit of open files")
		}
		return nil
	})
}
