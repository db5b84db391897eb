package cli

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs"
)

// switchOptions are the flags that select an agent's switch.
type switchOptions struct {
	kind           string
	ovs            ovs.Config
	bridgeMappings []string
	metadata       metadataOptions
}

func addSwitchFlags(flags *pflag.FlagSet) *switchOptions {
	options := &switchOptions{}
	flags.StringVar(&options.kind, "switch", "ovs", "switch to program: ovs, or memory for a simulation")
	flags.StringVar(&options.ovs.Bridge, "bridge", "br-int", "Open vSwitch bridge, created if absent")
	flags.StringVar(&options.ovs.RunDirectory, "ovs-run-directory", ovs.DefaultRunDirectory, "directory of the Open vSwitch sockets")
	flags.StringVar(&options.ovs.DatapathType, "datapath-type", "system", "datapath of a bridge that the agent creates: system (kernel) or netdev")
	flags.StringSliceVar(&options.bridgeMappings, "bridge-mappings", nil, "PHYSICAL_NETWORK:BRIDGE pairs: the existing bridges that lead to provider networks")
	options.metadata.addFlags(flags)
	return options
}

// listPhysicalNetworks returns nil if --bridge-mappings is invalid, which openSwitch reports.
func (o *switchOptions) listPhysicalNetworks() []string {
	mappings, _ := ovs.ParseBridgeMappings(o.bridgeMappings, o.ovs.Bridge)
	return slices.Sorted(maps.Keys(mappings))
}

// openSwitch waits for Open vSwitch until ctx ends. closeSwitch leaves the flows in place.
func (o *switchOptions) openSwitch(ctx context.Context, runtimeDirectory, stateDirectory string) (opened vswitch.Switch, closeSwitch func() error, err error) {
	switch o.kind {
	case "memory":
		return memory.New(), func() error { return nil }, nil
	case "ovs":
		if runtimeDirectory == "" {
			return nil, nil, newExitError(exitInvalid, "--switch ovs needs --runtime-directory, which keeps the epoch and version across agent restarts")
		}
		if !slices.Contains([]string{"system", "netdev", "dummy"}, o.ovs.DatapathType) { // The last is that of tests.
			return nil, nil, newExitError(exitInvalid, "--datapath-type %q is neither system nor netdev", o.ovs.DatapathType)
		}
		if strings.ContainsAny(o.ovs.Bridge, `/\`) {
			return nil, nil, newExitError(exitInvalid, "--bridge %q has a slash or a backslash, which Open vSwitch does not accept", o.ovs.Bridge)
		}
		config := o.ovs
		config.RuntimeDirectory, config.StateDirectory = runtimeDirectory, stateDirectory
		config.BridgeMappings, err = ovs.ParseBridgeMappings(o.bridgeMappings, config.Bridge)
		if err != nil {
			return nil, nil, newExitError(exitInvalid, "--bridge-mappings: %w", err)
		}
		if config.Metadata, err = o.metadata.loadConfig(); err != nil {
			return nil, nil, err
		}
		bridge, err := ovs.Open(ctx, config)
		if err != nil {
			return nil, nil, err
		}
		return bridge, bridge.Close, nil
	}
	return nil, nil, newExitError(exitInvalid, "--switch %q is neither ovs nor memory", o.kind)
}
