package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/nalora-cloud/holdfast/internal/configfile"
)

// applyConfigFile sets each flag that the file names and the command line does
// not. A key may use underscores for hyphens, and a list repeats the flag.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --config: %w", err)
	}
	var settings map[string]yaml.Node
	if err := configfile.Decode(path, content, &settings); err != nil {
		return err
	}
	keys := slices.SortedFunc(maps.Keys(settings), func(a, b string) int {
		return cmp.Or(settings[a].Line-settings[b].Line, strings.Compare(a, b))
	})
	earlierKeys := map[*pflag.Flag]string{}
	for _, key := range keys {
		node, flag := settings[key], flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		if flag == nil || flag.Name == "config" || flag.Name == "help" {
			return fmt.Errorf("%s:%d: unknown setting %q: expected a flag name from --help", path, node.Line, key)
		}
		if earlier, found := earlierKeys[flag]; found {
			return fmt.Errorf("%s:%d: setting %q repeats %q of line %d", path, node.Line, key, earlier, settings[earlier].Line)
		}
		earlierKeys[flag] = key
		if flag.Changed {
			continue
		}
		if err := applySetting(flags, flag, &node); err != nil {
			return fmt.Errorf("%s:%d: %w", path, node.Line, err)
		}
	}
	return nil
}

func applySetting(flags *pflag.FlagSet, flag *pflag.Flag, node *yaml.Node) error {
	isRepeatable := flag.DefValue == "[]"
	if _, isList := flag.Value.(pflag.SliceValue); isList {
		isRepeatable = true
	}
	isNull := node.Tag == "!!null"
	values := []*yaml.Node{node}
	switch {
	case node.Kind == yaml.SequenceNode && isRepeatable:
		values = node.Content
	case node.Kind != yaml.ScalarNode || !isNull && !isBlank(node.Value):
	case flag.DefValue == "" || flag.DefValue == "[]":
		return nil // The flag stays unset, so a required one is reported.
	case !slices.Contains(flagsWithEmptyValue, flag.Name):
		return fmt.Errorf("setting %q is blank: give it a value, or omit it for the default %s", flag.Name, flag.DefValue)
	case isNull:
		return fmt.Errorf("setting %q is blank: write \"\" for none, or omit it for the default %s", flag.Name, flag.DefValue)
	}
	var failures []error
	for _, value := range values {
		switch {
		case isRepeatable && (value.Kind != yaml.ScalarNode || value.Tag == "!!null" || isBlank(value.Value)):
			return fmt.Errorf("setting %q: expected a value or a list of values that are not blank", flag.Name)
		case value.Kind != yaml.ScalarNode:
			return fmt.Errorf("setting %q: expected a single value", flag.Name)
		}
		failures = append(failures, flags.Set(flag.Name, value.Value))
	}
	return errors.Join(failures...)
}
