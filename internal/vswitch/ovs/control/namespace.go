package control

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/platform/netns"
)

// RunInNamespace calls function in the network namespace of ovs-vswitchd,
// where its interfaces are. That is normally the agent's own.
func RunInNamespace(runDirectory string, function func() error) error {
	processID, err := getProcessID(runDirectory)
	if err != nil {
		return fmt.Errorf("%w from ovs-vswitchd: %w", ErrNoAnswer, err)
	}
	if processID == 0 {
		return errors.New("ovs-vswitchd is outside the agent's PID namespace")
	}
	return netns.RunInProcessNamespace(int(processID), function)
}

// getProcessID asks the kernel, because the number in a stale pidfile may belong to any process.
func getProcessID(runDirectory string) (int32, error) {
	connection, err := dial(runDirectory)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	file, err := connection.File()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	credentials, err := unix.GetsockoptUcred(int(file.Fd()), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return credentials.Pid, nil
}
