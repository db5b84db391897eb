package cli

import (
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/spf13/pflag"
)

// checkAddressFlags checks the syntax of the addresses among a daemon's flags. Whether one can be used shows only later.
func checkAddressFlags(flags *pflag.FlagSet) error {
	// Each getter fails only for a flag that this daemon lacks.
	peers, _ := flags.GetStringSlice("peers")
	routes, _ := flags.GetStringToString("peer-route")
	addressesByFlag := map[string][]string{"peers": peers, "peer-route": slices.Sorted(maps.Values(routes))}
	for _, name := range []string{"api-address", "peer-address", "agent-address", "metrics-address", "listen"} {
		if address, _ := flags.GetString(name); address != "" {
			addressesByFlag[name] = []string{address}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(addressesByFlag)) {
		for _, address := range addressesByFlag[name] {
			if err := checkAddress(name, address); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkAddress(flagName, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return exitError{exitInvalid, fmt.Errorf("--%s %q: expected host:port: %w", flagName, address, err)}
	}
	return nil
}
