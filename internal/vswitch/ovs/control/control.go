// Package control reaches a running ovs-vswitchd: its control socket, as ovs-appctl does, and its network namespace.
package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Timeout bounds one command on the control socket.
const Timeout = 5 * time.Second

// ErrNoAnswer is any failure of a command other than its refusal.
var ErrNoAnswer = errors.New("no answer")

// dial connects to the socket of ovs-vswitchd that ovs-appctl uses.
func dial(runDirectory string) (*net.UnixConn, error) {
	processID, err := os.ReadFile(filepath.Join(runDirectory, "ovs-vswitchd.pid"))
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("ovs-vswitchd.%s.ctl", strings.TrimSpace(string(processID)))
	return net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(runDirectory, name)})
}

// RunCommand returns the output of `ovs-appctl command arguments...`.
func RunCommand(runDirectory, command string, arguments ...string) (string, error) {
	connection, err := dial(runDirectory)
	if err != nil {
		return "", fmt.Errorf("%w to ovs-vswitchd command %s: %w", ErrNoAnswer, command, err)
	}
	defer connection.Close()
	var reply struct{ Result, Error string }
	err = connection.SetDeadline(time.Now().Add(Timeout))
	if err == nil {
		err = json.NewEncoder(connection).Encode(map[string]any{"id": 0, "method": command, "params": append([]string{}, arguments...)})
	}
	if err == nil {
		err = json.NewDecoder(connection).Decode(&reply)
	}
	if err != nil {
		return "", fmt.Errorf("%w to ovs-vswitchd command %s: %w", ErrNoAnswer, command, err)
	}
	if reply.Error != "" {
		return "", fmt.Errorf("ovs-vswitchd command %s: %s", command, strings.Join(strings.Fields(reply.Error), " "))
	}
	return reply.Result, nil
}
