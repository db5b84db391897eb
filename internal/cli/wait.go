package cli

import (
	"cmp"
	"context"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/pflag"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// maximumWaitTimeout is the API's limit for WaitForVersion.
const maximumWaitTimeout = 5 * time.Minute

// waitOptions holds --wait and --wait-timeout.
type waitOptions struct {
	isEnabled bool
	timeout   time.Duration
}

func (w *waitOptions) addFlags(flags *pflag.FlagSet, defaultTimeout time.Duration) {
	flags.BoolVar(&w.isEnabled, "wait", false, "return when the switches hold the result, even if nothing changes")
	flags.DurationVar(&w.timeout, "wait-timeout", defaultTimeout, "how long --wait waits before it names the lagging hypervisors")
}

func (w *waitOptions) validate() error {
	if w.timeout < time.Millisecond || w.timeout > maximumWaitTimeout {
		return newExitError(exitInvalid, "--wait-timeout %s is outside 1ms to %s", w.timeout, maximumWaitTimeout)
	}
	return nil
}

type waitResult struct {
	Reached              bool     `json:"reached"`
	AffectedCount        uint32   `json:"affected_count"`
	LaggingHypervisors   []string `json:"lagging_hypervisors"`
	DuplicateHypervisors []string `json:"duplicate_hypervisors,omitempty"`
	Problems             []string `json:"problems,omitempty"`
	SkippedHypervisors   []string `json:"skipped_hypervisors,omitempty"`
	// DownPorts describes the first of DownPortCount.
	DownPorts     []string `json:"down_ports,omitempty"`
	DownPortCount uint32   `json:"down_port_count,omitempty"`
}

// finishWrite waits for the switches if asked to, and prints result. request
// selects the switches.
func (o *operator) finishWrite(result writeResult, wait waitOptions, request *holdfastv1.WaitForVersionRequest) error {
	var waitError error
	if wait.isEnabled {
		result.Wait, waitError = o.waitForVersion(result.Version, wait.timeout, request)
	}
	printError := o.printResult(result, func(output io.Writer) {
		if result.isEarlierOutcome {
			printLine(output, "nothing to apply: the intent had the result of %s at the earlier command with this request ID", formatCount(result.OperationCount, "operation"))
		} else if result.Unchanged {
			printLine(output, "nothing to apply: version %d already has the result of %s", result.Version, formatCount(result.OperationCount, "operation"))
		} else {
			printLine(output, "applied %s at version %d", formatCount(result.OperationCount, "operation"), result.Version)
		}
		switch {
		case result.Wait == nil || !result.Wait.Reached:
		case result.Wait.DownPortCount > 0:
			printLine(output, "installed on %s; %s without a usable interface:", formatCount(result.Wait.AffectedCount, "affected switch"), formatCount(result.Wait.DownPortCount, "port"))
			for _, description := range result.Wait.DownPorts {
				printLine(output, "  %s", description)
			}
		case result.Wait.AffectedCount == 0 && len(result.Wait.SkippedHypervisors) > 0:
		case result.Wait.AffectedCount == 0:
			printLine(output, "no switch needs these resources")
		default:
			printLine(output, "live on %s", formatCount(result.Wait.AffectedCount, "affected switch"))
		}
		if result.Wait != nil {
			printSkippedHypervisors(output, result.Wait.SkippedHypervisors)
			for _, problem := range result.Wait.Problems {
				printLine(output, "problem: %s", problem)
			}
		}
	})
	return cmp.Or(waitError, printError)
}

// waitForVersion fails with exitCheckFailed whatever the cause, because the
// other exit codes would deny that the transaction was applied.
func (o *operator) waitForVersion(version uint64, timeout time.Duration, request *holdfastv1.WaitForVersionRequest) (*waitResult, error) {
	ctx, cancel := context.WithTimeout(o.command.Context(), timeout+o.timeout)
	defer cancel()
	request.Version, request.TimeoutMs = version, uint32(timeout.Milliseconds())
	response, err := o.client.Intent().WaitForVersion(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, newExitError(exitCheckFailed, "version %d is committed, but waiting for the switches failed: %w", version, err)
	}
	lagging := append([]string{}, response.Msg.GetLaggingHypervisors()...)
	result := &waitResult{Reached: response.Msg.GetReached(), AffectedCount: response.Msg.GetAffectedCount(), LaggingHypervisors: lagging}
	result.SkippedHypervisors, result.DownPortCount = response.Msg.GetSkippedHypervisors(), response.Msg.GetDownPortCount()
	for _, status := range response.Msg.GetDownPorts() {
		result.DownPorts = append(result.DownPorts, describePortStatus(status))
	}
	for _, problem := range response.Msg.GetProblems() {
		result.Problems = append(result.Problems, problem.GetHypervisor()+": "+describeProblem(problem))
	}
	result.DuplicateHypervisors = response.Msg.GetDuplicateHypervisors()
	if len(result.DuplicateHypervisors) > 0 {
		return result, newExitError(exitCheckFailed, "version %d is committed, but is not confirmed on %d of %s: %s; duplicate identity, each used by two agents: %s",
			version, len(lagging), formatCount(result.AffectedCount, "switch"), summarizeNames(lagging, len(lagging)),
			summarizeNames(result.DuplicateHypervisors, len(result.DuplicateHypervisors)))
	}
	if !result.Reached && len(result.Problems) > 0 {
		return result, newExitError(exitCheckFailed, "version %d is committed, but after %s it is not live on %d of %s: %s",
			version, timeout, len(lagging), formatCount(result.AffectedCount, "switch"), summarizeNames(lagging, len(lagging)))
	}
	if !result.Reached {
		return result, newExitError(exitCheckFailed, "version %d is committed, but after %s it is missing on %d of %s: %s",
			version, timeout, len(lagging), formatCount(result.AffectedCount, "switch"), summarizeNames(lagging, len(lagging)))
	}
	return result, nil
}
