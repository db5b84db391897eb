package intent_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// replayInput and replayOutput are those of testbed/release/testdata/replay.
type replayInput struct {
	FeatureVersion uint32
	BudgetNames    [len(budgetNames)]string
	Steps          []replayStep
}

type replayStep struct {
	Command []byte
	Limits  budgetLimits
	// IsProbe executes the command on a fork.
	IsProbe bool
}

type replayOutput struct {
	Results    [][]byte
	Costs      []string
	Checkpoint []byte
}

// replayHistory is a replayInput, and what this release computes for it.
type replayHistory struct {
	replayInput
	origin   intent.Origin
	state    *intent.State
	outcomes []intent.Outcome
}

func (h *replayHistory) addStep(request *holdfastv1.ApplyRequest, limits budgetLimits, isProbe bool) (isApplied bool) {
	command, target := intent.NewTransactionCommand(request), h.state
	encoded, _ := command.MarshalVT()
	if limits.applyTo(h.state); isProbe {
		target = h.state.Snapshot().Fork()
	}
	outcome := applyFrom(target, h.origin, command)
	h.Steps, h.outcomes = append(h.Steps, replayStep{encoded, limits, isProbe}), append(h.outcomes, outcome)
	return outcome.Result.Error == nil
}

// addRequest probes each budget at the cost of request and one below, with and without the meter of the view changes.
func (h *replayHistory) addRequest(request *holdfastv1.ApplyRequest) {
	if proposal, err := intent.CheckProposal(request, h.state.Peek().GetSettings()); err != nil || proposal.NeedsRaise {
		return // No release proposes it.
	}
	if h.addStep(request, highLimits, true) {
		for _, budgetIndexes := range [][]int{{0, 1, 2}, {2, 1}} {
			least := findLeastLimits(h.state, h.origin, request, budgetIndexes...)
			h.addStep(request, least, true)
			for _, index := range budgetIndexes {
				lower := least
				lower[index] = max(0, lower[index]-1)
				h.addStep(request, lower, true)
			}
		}
	}
	h.addStep(request, highLimits, false)
}

func (h *replayHistory) requireEqualReplay(t *testing.T, program string) {
	input, err := json.Marshal(h.replayInput)
	require.NoError(t, err)
	command := exec.Command(program)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	encoded, err := command.Output()
	require.NoError(t, err)
	var output replayOutput
	require.NoError(t, json.Unmarshal(encoded, &output))
	for index, outcome := range h.outcomes {
		var expected intent.Result
		require.NoError(t, expected.UnmarshalVT(output.Results[index]))
		// The wording of a rejection is no part of the outcome. Nor is the work at which it was noticed, which depends on the order of the charges.
		isEqual := expected.Version == outcome.Result.Version && expected.Error.GetCode() == outcome.Result.Error.GetCode()
		if isEqual && expected.Error != nil && expected.Error.ExceedsBudget() && expected.Error.Field != intent.BudgetWork {
			isEqual = expected.Error.Field == outcome.Result.Error.Field && expected.Error.Value == outcome.Result.Error.Value
		}
		require.True(t, isEqual, "step %d has the result %v, expected %v", index, outcome.Result, &expected)
		if output.Costs != nil && expected.Error == nil {
			require.Equal(t, output.Costs[index], fmt.Sprint(outcome.Cost.OperationCount), "step %d", index)
		}
	}
	restored, err := intent.ReadCheckpoint(bytes.NewReader(output.Checkpoint))
	require.NoError(t, err)
	require.Equal(t, writeCheckpoint(t, restored.Snapshot()), writeCheckpoint(t, h.state.Snapshot()))
}

func TestEachReleaseComputesTheSameCostsOutcomesAndState(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("../testbed/release/testdata/replay/main.go")
	require.NoError(t, err)
	// Release N supports the feature versions up to N.
	for number, commit := range map[uint32]string{2: release.SecondCommit, 3: release.ThirdCommit, 4: release.FourthCommit, 5: release.Commit} {
		program := release.GetProgramAt(t, commit, source)
		for featureVersion := intent.FeatureVersion2; featureVersion <= number; featureVersion++ {
			t.Run(fmt.Sprintf("release=%d,feature_version=%d", number, featureVersion), func(t *testing.T) {
				t.Parallel()
				newHistory := func() *replayHistory {
					return &replayHistory{
						replayInput: replayInput{FeatureVersion: featureVersion, BudgetNames: budgetNames},
						origin:      intent.Origin{IsEarlierRelease: true, Release: max(intent.Release4, int(number))}, state: intent.NewStateAt(featureVersion),
					}
				}
				for index := range uint64(featureVersion - 1) {
					seed := 4*uint64(number) + index
					history, generator := newHistory(), intenttest.NewGeneratorAt(seed, featureVersion)
					for range stepCount / 3 {
						history.addRequest(generator.GenerateRequest())
					}
					history.requireEqualReplay(t, program)
				}
				if featureVersion >= intent.FeatureVersion4 {
					history := newHistory()
					for _, text := range providerPairHistory {
						history.addRequest(parseRequest(t, text))
					}
					history.requireEqualReplay(t, program)
				}
			})
		}
	}
}
