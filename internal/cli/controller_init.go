package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// foundingFlags describe a founding member of a new cluster incarnation.
type foundingFlags struct {
	dataDirectory string
	options       consensus.CreateOptions
	members       []string
}

func addFoundingFlags(command *cobra.Command) *foundingFlags {
	var founding foundingFlags
	flags := command.Flags()
	addDirectoryFlags(flags, &founding.dataDirectory, &founding.options.RuntimeDirectory)
	flags.StringVar(&founding.options.Name, "name", "", "`name` of the member that will own the data directory")
	flags.StringVar(&founding.options.ClusterID, "cluster-id", "", "`ID` of the new cluster; never reuse one, because agents recognize their cluster by it")
	flags.StringArrayVar(&founding.members, "member", nil, "one founding `member`: name=NAME,peer=HOST:PORT,api=HOST:PORT,agent=HOST:PORT[,voter=false]")
	requireFlags(command, "data-directory", "name", "cluster-id", "member")
	return &founding
}

func (f *foundingFlags) parseOptions() (consensus.CreateOptions, error) {
	options := f.options
	if options.ClusterID == "" {
		return options, newExitError(exitInvalid, "--cluster-id is empty")
	}
	for _, text := range f.members {
		member, err := parseFoundingMember(text)
		if err != nil {
			return options, newExitError(exitInvalid, "invalid --member %q: %w", text, err)
		}
		options.Members = append(options.Members, member)
	}
	if !slices.ContainsFunc(options.Members, func(member consensus.Member) bool { return member.Voter }) {
		return options, newExitError(exitInvalid, "every --member has voter=false, expected at least one voter")
	}
	return options, nil
}

func parseFoundingMember(text string) (member consensus.Member, err error) {
	voter := "true"
	fields := map[string]*string{
		"name": &member.Name, "peer": &member.PeerAddress, "api": &member.APIAddress, "agent": &member.AgentAddress, "voter": &voter,
	}
	for pair := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(pair, "=")
		if fields[key] == nil {
			return member, fmt.Errorf("key %q is unknown or repeated, expected name, peer, api, agent or voter", key)
		}
		*fields[key] = value
		delete(fields, key)
	}
	member.Voter, err = strconv.ParseBool(voter)
	if err != nil {
		return member, fmt.Errorf("voter is %q, expected true or false", voter)
	}
	return member, controller.ValidateMember(member)
}

func newControllerInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the data directory of a founding member",
		Long: `Create the data directory of a founding member of a new cluster.

Run it once on each founding member, with the same release, --cluster-id and
--member flags. Never run it to replace a lost disk: start the controller with
an empty directory and --peers instead.`,
		Args: cobra.NoArgs,
	}
	founding := addFoundingFlags(command)
	featureVersion := command.Flags().Uint32("feature-version", intent.SupportedFeatureVersion, "feature `version` of the new cluster; lower it only for agents or members of an earlier release")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := founding.parseOptions()
		if err == nil {
			err = controller.Initialize(founding.dataDirectory, options, *featureVersion)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Initialized %s as member %s of cluster %s.\n", founding.dataDirectory, options.Name, options.ClusterID)
		}
		return err
	}
	return command
}
