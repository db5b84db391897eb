package ovs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	stateFormat = 1
	// stateLength is within one page, so that SIGKILL cannot interrupt the write that replaces the state.
	stateLength = 2048
)

// Keys of the bridge's external_ids.
const (
	clusterKey          = "holdfast-cluster"
	hypervisorKey       = "holdfast-hypervisor"
	generationOffsetKey = "holdfast-generation-offset"
)

// pin is the part of the state that the bridge's external_ids hold too, so that it survives a reboot.
type pin struct {
	cluster, hypervisor string
	// generationOffset is added to the epoch to give the role generation, which
	// must rise even when an adoption lowers the epoch.
	generationOffset uint64
}

func parsePin(externalIDs map[string]string) pin {
	offset, _ := strconv.ParseUint(externalIDs[generationOffsetKey], 10, 64) // Absent means 0.
	return pin{externalIDs[clusterKey], externalIDs[hypervisorKey], offset}
}

func (p pin) getExternalIDs() map[string]string {
	return map[string]string{clusterKey: p.cluster, hypervisorKey: p.hypervisor,
		generationOffsetKey: strconv.FormatUint(p.generationOffset, 10)}
}

// storedState is the content of the state file.
type storedState struct {
	Format int
	vswitch.State
	GenerationOffset uint64
	// BindingsHash is that of the bindings of the table, or 0. IsCommitting means that the table may lack the batch at Fence.
	BindingsHash uint64 `json:",omitzero"`
	IsCommitting bool   `json:",omitzero"`
	// PendingViewCount is the number of views of which the table lacks slices. Their adds and deletes can cancel in FlowCount.
	PendingViewCount int `json:",omitzero"`
}

func (s storedState) getPin() pin {
	return pin{s.Fence.Cluster, s.Fence.Hypervisor, s.GenerationOffset}
}

// stateFile needs no fsync: the flows that it describes do not survive a reboot either.
type stateFile struct {
	*os.File
}

// openStateFile locks the file against a second agent.
func openStateFile(config Config) (stateFile, error) {
	if err := os.MkdirAll(config.RuntimeDirectory, 0o700); err != nil {
		return stateFile{}, err
	}
	file, err := os.OpenFile(filepath.Join(config.RuntimeDirectory, "switch-"+config.Bridge+".json"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return stateFile{}, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return stateFile{}, errors.Join(fmt.Errorf("another agent holds the lock on %s: %w", file.Name(), err), file.Close())
	}
	return stateFile{file}, nil
}

// Close unlocks explicitly, because a child process that has not yet called exec shares the lock.
func (f stateFile) Close() error {
	return errors.Join(unix.Flock(int(f.Fd()), unix.LOCK_UN), f.File.Close())
}

func (f stateFile) loadState() (storedState, error) {
	state := storedState{Format: stateFormat}
	content, err := io.ReadAll(f)
	if err == nil && len(content) > 0 {
		err = json.Unmarshal(content, &state)
	}
	if err == nil && state.Format != stateFormat {
		err = fmt.Errorf("format %d is not the supported format %d", state.Format, stateFormat)
	}
	if err != nil {
		return storedState{Format: stateFormat}, fmt.Errorf("read %s: %w", f.Name(), err)
	}
	return state, nil
}

func (f stateFile) saveState(state storedState) error {
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if len(content) > stateLength {
		return fmt.Errorf("switch state of %d bytes exceeds %d bytes", len(content), stateLength)
	}
	_, err = f.WriteAt(append(content, bytes.Repeat([]byte{' '}, stateLength-len(content))...), 0)
	return err
}

// writeRuntimeFile replaces the file at path atomically with value as JSON. Like stateFile, it needs no fsync.
func writeRuntimeFile(path string, value any) error {
	content, err := json.Marshal(value)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = os.WriteFile(path+".tmp", content, 0o600)
	}
	if err == nil {
		err = os.Rename(path+".tmp", path)
	}
	return err
}
