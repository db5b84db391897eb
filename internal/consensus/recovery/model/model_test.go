// Package model checks the Promela model of the recovery rules with spin.
package model

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var includesLargeModels = flag.Bool("large", false, "also check the configurations that take minutes")

var stateCountPattern = regexp.MustCompile(`(\d+) states, stored`)

// runVerifier searches the whole state space of the model under the given macro definitions.
func runVerifier(t *testing.T, definitions string) (output string) {
	t.Helper()
	for _, program := range []string{"spin", "gcc"} {
		_, err := exec.LookPath(program)
		if err != nil && os.Getenv("CI") != "true" {
			t.Skip(err)
		}
		require.NoError(t, err)
	}
	modelPath, err := filepath.Abs("recovery.pml")
	require.NoError(t, err)
	generateCommand := []string{"spin"}
	for definition := range strings.FieldsSeq(definitions) {
		generateCommand = append(generateCommand, "-D"+definition)
	}
	directory := t.TempDir()
	for _, arguments := range [][]string{
		append(generateCommand, "-a", modelPath),
		{"gcc", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
		{"./pan", "-m2000000", "-w20", "-n"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		text, err := command.CombinedOutput()
		require.NoError(t, err, "%s", text)
		output = string(text)
	}
	return output
}

func TestRulesLoseNoEntry(t *testing.T) {
	t.Parallel()
	configurations := map[string]string{
		"2_voters":                        "REPLICA_COUNT=2",
		"3_voters":                        "REPLICA_COUNT=3",
		"5_voters":                        "REPLICA_COUNT=5",
		"1_to_3_voters":                   "REPLICA_COUNT=3 OLD_VOTERS=1",
		"3_to_1_voters":                   "REPLICA_COUNT=3 NEW_VOTERS=1",
		"stale_receipts_and_one_old_disk": "RECEIPTS=STALE_RECEIPTS MAX_OLD_DISKS=1",
	}
	if *includesLargeModels {
		configurations["current_receipts"] = "RECEIPTS=CURRENT_RECEIPTS"
		configurations["4_voters"] = "REPLICA_COUNT=4"
		configurations["replace_1_of_3_voters"] = "REPLICA_COUNT=4 OLD_VOTERS=7 NEW_VOTERS=14"
		configurations["1_to_5_voters"] = "OLD_VOTERS=1"
		configurations["3_to_5_voters"] = "OLD_VOTERS=7"
		configurations["5_to_3_voters"] = "NEW_VOTERS=7"
	}
	for name, definitions := range configurations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output := runVerifier(t, definitions)
			require.Contains(t, output, "errors: 0")
			require.NotContains(t, output, "max search depth too small")
			require.NotContains(t, output, "Search not completed")
			t.Log(stateCountPattern.FindString(output))
		})
	}
}

func TestModelFindsCounterexamples(t *testing.T) {
	t.Parallel()
	for name, definitions := range map[string]string{
		"outvoting_misses_a_former_single_voter": "OUTVOTE_ONE_OLD_DISK OLD_VOTERS=1 MAX_OLD_DISKS=1",
		"outvoting_misses_two_old_disks":         "OUTVOTE_ONE_OLD_DISK MAX_OLD_DISKS=2",
		"restored_record":                        "TRUST_RESTORED_RECORD MAX_OLD_DISKS=1",
		"no_fence":                               "NO_FENCE MAX_OLD_DISKS=1",
		"no_vote_floor":                          "NO_VOTE_FLOOR MAX_OLD_DISKS=1",
		// The assumptions in docs/guarantees.md are necessary.
		"stale_receipts_and_two_old_disks": "RECEIPTS=STALE_RECEIPTS MAX_OLD_DISKS=2",
		"later_members_are_unknown":        "REPLICA_COUNT=3 OLD_VOTERS=1 HAS_SEEDS=0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, definitions), "pan:1: assertion violated")
		})
	}
}
