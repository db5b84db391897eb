package ovstest

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

// Namespace is a network namespace that ends with its test.
type Namespace struct{ *netns.Namespace }

// NewNamespace creates a namespace with its loopback interface up. It skips the
// test without the privilege to do so, or fails it with CI=true.
func NewNamespace(t testing.TB) *Namespace {
	t.Helper()
	RequirePrograms(t, "ip", "ethtool", "ping")
	created, err := netns.New()
	if err != nil {
		SkipOutsideCI(t, fmt.Sprintf("creating a network namespace needs root: %v", err))
	}
	namespace := &Namespace{created}
	t.Cleanup(func() { _ = namespace.Close() })
	namespace.MustRun(t, "ip link set lo up")
	return namespace
}

// Enter calls function in the namespace. Sockets and processes that it creates
// stay there. A nil Namespace is that of this process.
func (n *Namespace) Enter(function func() error) error {
	if n == nil {
		return function()
	}
	return n.Namespace.Enter(function)
}

// Run runs commandLine, whose words are separated by spaces, in the namespace.
func (n *Namespace) Run(commandLine string, arguments ...any) (output string, err error) {
	words := strings.Fields(fmt.Sprintf(commandLine, arguments...))
	err = n.Enter(func() error {
		output, err = getOutput(exec.Command(words[0], words[1:]...))
		return err
	})
	return output, err
}

// MustRun is Run, and fails the test on error.
func (n *Namespace) MustRun(t testing.TB, commandLine string, arguments ...any) string {
	t.Helper()
	output, err := n.Run(commandLine, arguments...)
	if err != nil {
		t.Fatal(err)
	}
	return output
}
