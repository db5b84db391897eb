package cli

import (
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// memberChangeOptions allows time for a new controller to catch up.
var memberChangeOptions = operatorOptions{timeout: 5 * time.Minute}

func newMemberCommand() *cobra.Command {
	return newParentCommand("member", "List, add, remove, replace and weight controllers",
		newMemberListCommand(), newMemberAddCommand(), newMemberPromoteCommand(),
		newMemberRemoveCommand(), newMemberReplaceCommand(), newMemberWeightCommand())
}

func newMemberListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the controllers and their addresses", Args: cobra.NoArgs}
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, _ []string) error {
		status, err := o.getClusterStatus()
		if err != nil {
			return err
		}
		type memberRow struct {
			Name         string `json:"name"`
			Voter        bool   `json:"voter"`
			Weight       uint32 `json:"weight"`
			Drained      bool   `json:"drained"`
			APIAddress   string `json:"api_address"`
			PeerAddress  string `json:"peer_address"`
			AgentAddress string `json:"agent_address"`
			Zone         string `json:"zone"`
		}
		rows := []memberRow{}
		for _, controller := range status.GetControllers() {
			member := controller.GetMember()
			rows = append(rows, memberRow{member.GetName(), member.GetVoter(), controller.GetWeight(), controller.GetDrained(),
				member.GetApiAddress(), member.GetPeerAddress(), member.GetAgentAddress(), member.GetZone()})
		}
		return o.printResult(map[string]any{"members": rows}, func(output io.Writer) {
			members := newTable(output, "CONTROLLER", "VOTER", "WEIGHT", "DRAINED", "API_ADDRESS", "PEER_ADDRESS", "AGENT_ADDRESS", "ZONE")
			for _, row := range rows {
				members.addRow(row.Name, row.Voter, row.Weight, row.Drained, row.APIAddress, row.PeerAddress, row.AgentAddress, row.Zone)
			}
			members.Flush()
		})
	})
}

// addMemberFlags adds the zone and the required addresses of a new member.
func addMemberFlags(command *cobra.Command) *holdfastv1.Member {
	member := new(holdfastv1.Member)
	for name, address := range map[string]*string{"api": &member.ApiAddress, "peer": &member.PeerAddress, "agent": &member.AgentAddress} {
		command.Flags().StringVar(address, name+"-address", "", "`host:port` at which others reach the new controller's "+name+" listener")
		requireFlags(command, name+"-address")
	}
	command.Flags().StringVar(&member.Zone, "zone", "", "`name` of the new controller's zone; its own --zone takes precedence")
	return member
}

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --api-address HOST:PORT --peer-address HOST:PORT --agent-address HOST:PORT",
		Short: "Add a non-voting controller",
		Long:  "Add a non-voting controller. Then start it with an empty data directory and --peers.\n`holdfast member promote` makes it a voter.",
		Args:  cobra.ExactArgs(1),
	}
	member := addMemberFlags(command)
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		member.Name = arguments[0]
		response, err := callAPI(o, o.client.Cluster().AddMember, &holdfastv1.AddMemberRequest{Member: member})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(response.Members, func(listed *holdfastv1.Member) bool { return listed.Name == member.Name && listed.Voter }) {
			return o.printSummary(response, "%s is already a voter", member.Name)
		}
		return o.printSummary(response, "added %s as a non-voter", member.Name)
	})
}

func newMemberPromoteCommand() *cobra.Command {
	command := &cobra.Command{Use: "promote NAME", Short: "Make a controller a voter once it has caught up", Args: cobra.ExactArgs(1)}
	return defineOperatorCommand(command, memberChangeOptions, func(o *operator, arguments []string) error {
		response, err := callAPI(o, o.client.Cluster().PromoteMember, &holdfastv1.PromoteMemberRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return o.printSummary(response, "%s is a voter", arguments[0])
	})
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a controller from the cluster", Args: cobra.ExactArgs(1)}
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		response, err := callAPI(o, o.client.Cluster().RemoveMember, &holdfastv1.RemoveMemberRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return o.printSummary(response, "removed %s", arguments[0])
	})
}

func newMemberReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD_NAME NEW_NAME --api-address HOST:PORT --peer-address HOST:PORT --agent-address HOST:PORT",
		Short: "Replace a controller with a new one",
		Long: `Add a controller, wait until it has caught up, give it the role of another and
remove that one. Start the new controller first, with an empty data directory
and --peers. After a timeout, repeat the command.`,
		Args: cobra.ExactArgs(2),
	}
	replacement := addMemberFlags(command)
	return defineOperatorCommand(command, memberChangeOptions, func(o *operator, arguments []string) error {
		replacement.Name = arguments[1]
		response, err := callAPI(o, o.client.Cluster().ReplaceMember, &holdfastv1.ReplaceMemberRequest{Name: arguments[0], Replacement: replacement})
		if err != nil {
			return err
		}
		return o.printSummary(response, "replaced %s with %s", arguments[0], replacement.Name)
	})
}

func newMemberWeightCommand() *cobra.Command {
	command := &cobra.Command{Use: "weight NAME WEIGHT", Short: "Set a controller's relative share of the agents (default 100)", Args: cobra.ExactArgs(2)}
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		weight, err := strconv.ParseUint(arguments[1], 10, 32)
		if err != nil {
			return newExitError(exitInvalid, "invalid WEIGHT %q: expected an integer from 0 to 10000", arguments[1])
		}
		response, err := callAPI(o, o.client.Cluster().SetWeight, &holdfastv1.SetWeightRequest{Controller: arguments[0], Weight: uint32(weight)})
		if err != nil {
			return err
		}
		return o.printSummary(response, "%s has weight %d", arguments[0], weight)
	})
}
