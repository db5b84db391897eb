package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Run many agents on in-memory switches",
		Long: "Run the agents hv-0, hv-1, ... in one process, for tests and capacity planning. Each has its own\n" +
			"certificate, connections, input and in-memory switch.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	caFile := flags.String("ca-file", "", "PEM `file` with the CA certificate")
	caKeyFile := flags.String("ca-key-file", "", "PEM `file` with the CA key, which issues the agents' certificates")
	count := flags.Uint("hypervisors", 20, "`number` of agents")
	firstIndex := flags.Uint("first-index", 0, "`index` in the first agent's name")
	stateDirectory := flags.String("state-directory", "", "`directory` in which each agent gets a state directory (default: none)")
	options := addAgentFlags(flags)
	logWriter := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		controllers, err := options.parseSeeds()
		if err != nil {
			return err
		}
		authority, err := pki.LoadAuthority(*caFile, *caKeyFile)
		if err != nil {
			return err
		}
		var agents []*agent.Agent
		for index := range *count {
			hypervisor := fmt.Sprintf("hv-%d", *firstIndex+index)
			credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: hypervisor})
			if err != nil {
				return err
			}
			config := agent.Config{Hypervisor: hypervisor, Controllers: controllers, Credentials: credentials, Switch: memory.New(), WritesInline: true, Tuning: options.tuning, Logger: getLogger(command.Context())}
			if *stateDirectory != "" {
				config.StateDirectory = filepath.Join(*stateDirectory, hypervisor)
			}
			created, err := agent.New(config)
			if err != nil {
				return err
			}
			agents = append(agents, created)
		}
		if getEmbedding(command.Context()) == nil {
			agent.ConfigureFleetRuntime()
		}
		return options.runAgents(command.Context(), agents, logWriter.GetDroppedCount)
	}
	return command
}
