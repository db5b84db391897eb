package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

// decisionsValue is the pflag.Value of --disputed-entry.
type decisionsValue map[uint64]intent.Decision

func addDisputedEntryFlag(flags *pflag.FlagSet) map[uint64]intent.Decision {
	decisions := decisionsValue{}
	flags.Var(decisions, "disputed-entry",
		"the outcome, applied or rejected, of an earlier release's log entry at which the controller has stopped; may be repeated")
	return decisions
}

func (decisionsValue) Type() string { return "INDEX=OUTCOME" }

func (v decisionsValue) String() string {
	var items []string
	for _, index := range slices.Sorted(maps.Keys(v)) {
		items = append(items, fmt.Sprint(index, "=", v[index]))
	}
	return strings.Join(items, ",")
}

func (v decisionsValue) Set(text string) error {
	indexText, outcome, _ := strings.Cut(text, "=")
	index, err := strconv.ParseUint(indexText, 10, 64)
	if decision := intent.Decision(outcome); err == nil && (decision == intent.DecisionApplied || decision == intent.DecisionRejected) {
		v[index] = decision
		return nil
	}
	return fmt.Errorf("expected INDEX=%s or INDEX=%s", intent.DecisionApplied, intent.DecisionRejected)
}
