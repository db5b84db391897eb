package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/statemachine"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

func newForceQuorumCommand() *cobra.Command {
	var dataDirectory string
	var options consensus.ForceOptions
	var files pki.Files
	var confirmed bool
	var decisions map[uint64]intent.Decision
	command := &cobra.Command{
		Use:   "force-quorum",
		Short: "Make a stopped controller the only voter of a new cluster incarnation",
		Long: `Make a stopped controller the only voter of a new cluster incarnation.

Use it only when a majority of the disks is lost for good; with a majority of
intact disks, "holdfast resume" loses nothing. Acknowledged changes that this
disk lacks are lost. The command therefore refuses, names the controller to use
and changes nothing if another has a better log. It knows the logs that were
reported to this controller before it stopped. With this controller's
credentials it also asks the others that are running.

Afterwards stop all others, start them with empty data directories, and run
"holdfast adopt": agents keep their tables until then.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if !confirmed {
				return newExitError(exitInvalid, "forcing a quorum can lose acknowledged changes: confirm with --accept-data-loss")
			}
			if files != (pki.Files{}) {
				options.Credentials, err = loadControllerCredentials(files)
				if err != nil {
					return exitError{exitInvalid, err}
				}
			}
			options.Command, err = intent.NewBeginIncarnationCommand().MarshalVT()
			if err != nil {
				return err
			}
			options.NewMachine = func(provenance consensus.Provenance) consensus.SkippingMachine {
				machine := statemachine.New()
				machine.SetUpgrade(statemachine.Upgrade{Provenance: provenance, Decisions: decisions})
				return statemachine.SkippingMachine{Machine: machine, DataDirectory: dataDirectory}
			}
			options.DialerAdapter = sockets.GetNetwork(command.Context()).AdaptDialer
			silentNames, err := consensus.ForceQuorum(dataDirectory, options)
			switch {
			case errors.Is(err, consensus.ErrWorseLog):
				return newExitError(exitCheckFailed, "%w, or pass --lost if its disk no longer exists", err)
			case errors.Is(err, consensus.ErrHasQuorum), errors.Is(err, consensus.ErrOtherIncarnation):
				return exitError{exitCheckFailed, err}
			case err != nil:
				return err
			}
			printLine(command.OutOrStdout(), "The member in %s is now the only voter of cluster %s.", dataDirectory, options.ClusterID)
			if len(silentNames) > 0 {
				printLine(command.ErrOrStderr(), "The current logs of %s were not compared: keep their data directories.", strings.Join(silentNames, ", "))
			}
			return nil
		},
	}
	flags := command.Flags()
	addDirectoryFlags(flags, &dataDirectory, &options.RuntimeDirectory)
	decisions = addDisputedEntryFlag(flags)
	flags.StringVar(&options.ClusterID, "cluster-id", "", "`ID` of the new incarnation; it must differ from all earlier ones")
	flags.BoolVar(&confirmed, "accept-data-loss", false, "confirm that changes that are not on this disk may be lost")
	flags.StringSliceVar(&options.LostNames, "lost", nil, "`controllers` that reported a better log and whose disks have been lost since")
	addCredentialFlags(flags, &files)
	command.MarkFlagsRequiredTogether("ca-file", "certificate-file", "key-file")
	requireFlags(command, "data-directory", "cluster-id")
	return command
}

// loadControllerCredentials rejects any other role, to which every member would seem silent.
func loadControllerCredentials(files pki.Files) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(files)
	if err == nil && credentials.GetIdentity().Role != pki.RoleController {
		return nil, newExitError(exitInvalid, "--certificate-file has the identity %s, expected a controller's", credentials.GetIdentity())
	}
	return credentials, err
}
