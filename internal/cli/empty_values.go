package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagsWithEmptyValue are the flags for which "" is a choice: no listener, no
// separate audit log, the first page. For any other flag it is taken for an
// unset shell variable, which would drop a filter, an idempotency key or the
// choice of a cluster.
var flagsWithEmptyValue = []string{"listen", "metrics-address", "audit-log", "page-token"}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// rejectEmptyValues is the PersistentPreRunE of every command.
func rejectEmptyValues(command *cobra.Command, arguments []string) (err error) {
	if command.DisableFlagParsing {
		return nil // Shell completion passes the empty word at the cursor.
	}
	if index := slices.IndexFunc(arguments, isBlank); index >= 0 {
		return fmt.Errorf("argument %d is empty", index+1)
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		if (len(values) == 0 || slices.ContainsFunc(values, isBlank)) && !slices.Contains(flagsWithEmptyValue, flag.Name) {
			err = fmt.Errorf("--%s is empty: give it a value or omit it", flag.Name)
		}
	})
	return err
}
