// Command replay executes a history with the state machine of the release that it is built in.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"reflect"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

// The input and the output mirror replayInput and replayOutput in intent/releases_test.go.
func main() {
	var input struct {
		FeatureVersion uint32
		BudgetNames    []string
		Steps          []struct {
			Command []byte
			Limits  []uint64
			IsProbe bool
		}
	}
	var output struct {
		Results    [][]byte
		Costs      []string
		Checkpoint []byte
	}
	exitOnError(json.NewDecoder(os.Stdin).Decode(&input))
	state := intent.NewStateAt(input.FeatureVersion)
	for _, step := range input.Steps {
		settings := state.Peek().GetSettings()
		settings.Quotas = nil
		for index, name := range input.BudgetNames {
			settings.Quotas = append(settings.Quotas, &intent.QuotaSetting{Name: name, Limit: &step.Limits[index]})
		}
		target, command := state, new(intent.Command)
		if step.IsProbe {
			target = state.Snapshot().Fork()
		}
		exitOnError(command.UnmarshalVT(step.Command))
		outcome := target.Apply(target.GetVersion()+1, time.Time{}, command)
		result, err := outcome.Result.MarshalVT()
		exitOnError(err)
		output.Results = append(output.Results, result)
		if cost := reflect.ValueOf(outcome).FieldByName("Cost"); cost.IsValid() { // Release 2 has none.
			output.Costs = append(output.Costs, fmt.Sprint(cost.FieldByName("OperationCount")))
		}
	}
	var checkpoint bytes.Buffer
	_, err := state.Snapshot().WriteTo(&checkpoint)
	exitOnError(err)
	output.Checkpoint = checkpoint.Bytes()
	exitOnError(json.NewEncoder(os.Stdout).Encode(output))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
