package cli

import (
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newFeatureVersionCommand() *cobra.Command {
	return newParentCommand("feature-version", "Activate the behavior of an upgraded release", newRaiseCommand())
}

func newRaiseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "raise VERSION",
		Short: "Raise the feature version, as the last step of an upgrade",
		Long: `Raise the feature version, as the last step of an upgrade.

It is refused unless every controller and every agent supports VERSION, and
every agent finds that its host meets the requirements of VERSION. The refusal
and "holdfast status" name those that do not. Each switch then receives the
flows that differ, in one batch. The feature version cannot be lowered, so no
controller or agent can be downgraded afterwards.`,
		Example: "  holdfast backup before-raise.backup && holdfast feature-version raise 6",
		Args:    cobra.ExactArgs(1),
	}
	dryRun := command.Flags().Bool("dry-run", false, "run the checks and change nothing")
	allowsUnchecked := command.Flags().Bool("allow-unchecked", false, "raise although some hosts cannot be checked, such as those whose agents are down; they may lose traffic")
	return defineOperatorCommand(command, operatorOptions{timeout: 2 * time.Minute}, func(o *operator, arguments []string) error {
		version, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil || version == 0 {
			return newExitError(exitInvalid, "VERSION is %q, expected a positive number", arguments[0])
		}
		request := &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: uint32(version), DryRun: *dryRun, AllowUnchecked: *allowsUnchecked}
		response, err := callAPI(o, o.client.Cluster().RaiseFeatureVersion, request)
		if err != nil {
			return err
		}
		if count := response.GetUnconnectedCount(); count > 0 {
			o.printNotice("warning: unconnected agents were not checked, and receive no changes unless they support feature version %d: %s",
				version, summarizeNames(response.GetUnconnected(), int(count)))
		}
		switch previous := response.GetPreviousFeatureVersion(); {
		case uint64(previous) == version:
			return o.printSummary(response, "feature version %d is already active", version)
		case *dryRun:
			return o.printSummary(response, "the feature version can be raised from %d to %d", previous, version)
		default:
			return o.printSummary(response, "raised the feature version from %d to %d at version %d", previous, version, response.GetVersion())
		}
	})
}

func printFeatureVersions(output io.Writer, status *holdfastv1.GetStatusResponse) {
	// A controller of the first release reports no supported version.
	active := status.GetFeatureVersion()
	supported := max(active, status.GetSupportedFeatureVersion())
	printLine(output, "feature version: %d active, %d supported", active, supported)
	for _, blocker := range status.GetFeatureVersionBlockers() {
		printLine(output, "raise blocked: %s", blocker)
	}
	if supported > active && len(status.GetFeatureVersionBlockers()) == 0 {
		printLine(output, "to finish the upgrade, run: holdfast feature-version raise %d", supported)
	}
}
