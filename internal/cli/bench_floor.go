package cli

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/bench/floor"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

func newBenchFloorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:    "floor --directory DIR --index N [--sync-directory DIR]",
		Short:  "Run a role of the floor's probe; bench controller and bench fleet start it",
		Args:   cobra.NoArgs,
		Hidden: true,
	}
	syncDirectory := command.Flags().String("sync-directory", "", "be a voter, and sync a file in `directory`; without it, be a receiver")
	addBenchRoleFlags(command, func(cluster *topology.Topology, index int, _ []string) error {
		config, err := floor.NewConfig(cluster)
		if err != nil {
			return err
		}
		voters, addresses := floor.ListAddresses(cluster)
		if *syncDirectory != "" {
			addresses = voters
		}
		if index < 0 || index >= len(addresses) {
			return newExitError(exitInvalid, "--index %d is out of range: the role has %d processes", index, len(addresses))
		}
		socket, err := floor.Listen(addresses[index])
		if err != nil {
			return err
		}
		if *syncDirectory != "" {
			return floor.RunVoter(command.Context(), config, index, socket, *syncDirectory)
		}
		return floor.RunReceiver(command.Context(), config, index, socket)
	})
	return command
}

// startFloorRole starts "bench floor" if cluster has a floor. A process of its own shares neither the stalls nor
// the scheduler of this one. It ends with the calling thread, which therefore stays locked and may call exec.
func startFloorRole(cluster *topology.Topology, index int, flags ...string) error {
	if !cluster.HasFloor {
		return nil
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.Command(binary, append([]string{"bench", "floor", "--directory", cluster.Directory, "--index", strconv.Itoa(index)}, flags...)...)
	child.Stderr, child.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	if err := child.Start(); err != nil {
		return fmt.Errorf("start the floor's probe: %w", err)
	}
	return nil
}
