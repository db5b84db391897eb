package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/pflag"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// maximumWaitTimeout is the API's limit for WaitForVersion.
const maximumWaitTimeout = 5 * time.Minute

// waitOptions holds --wait and --wait-timeout.
type waitOptions struct {
	isEnabled bool
	timeout   time.Duration
}

func (w *waitOptions) addFlags(flags *pflag.FlagSet, defaultTimeout time.Duration) {
	flags.BoolVar(&w.isEnabled, "wait", false, "return when every affected switch has the change")
	flags.DurationVar(&w.timeout, "wait-timeout", defaultTimeout, "how long --wait waits before it names the lagging hypervisors")
}

func (w *waitOptions) validate() error {
	if w.timeout < time.Millisecond || w.timeout > maximumWaitTimeout {
		return newExitError(exitInvalid, "--wait-timeout %s is outside 1ms to %s", w.timeout, maximumWaitTimeout)
	}
	return nil
}

// transactionOptions holds the flags that apply and delete share.
type transactionOptions struct {
	wait      waitOptions
	isDryRun  bool
	requestID string
}

func (t *transactionOptions) addFlags(flags *pflag.FlagSet) {
	t.wait.addFlags(flags, 10*time.Second)
	flags.BoolVar(&t.isDryRun, "dry-run", false, "validate against the current intent and list the changes, but apply nothing")
	flags.StringVar(&t.requestID, "request-id", "", "idempotency `key`: repeating it within the retention period returns the first outcome")
}

// writeResult is the JSON output of apply, delete and import.
type writeResult struct {
	Version        uint64                       `json:"version,string"`
	OperationCount int                          `json:"operation_count"`
	DryRun         bool                         `json:"dry_run,omitzero"`
	Changes        []*holdfastv1.ResourceChange `json:"changes,omitzero"`
	Wait           *waitResult                  `json:"wait,omitzero"`
}

type waitResult struct {
	Reached            bool     `json:"reached"`
	AffectedCount      uint32   `json:"affected_count"`
	LaggingHypervisors []string `json:"lagging_hypervisors"`
}

// runTransaction applies content atomically and prints the result.
func (o *operator) runTransaction(content intentfile.Content, options transactionOptions) error {
	if len(content.Items) > intent.MaxOperations {
		return newExitError(exitInvalid, "%d operations exceed the limit of %d per transaction; `holdfast import` has no limit", len(content.Items), intent.MaxOperations)
	}
	request, err := newTransactionRequest(content, options)
	if err != nil {
		return err
	}
	// A request_id that the caller chose may belong to an earlier attempt, which a refusal does not settle.
	mayBeRepeated := request.RequestId != "" && !request.DryRun
	request.RequestId = cmp.Or(request.RequestId, rand.Text())
	response, err := o.applyItems(request, content.Items)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("%w\nto settle the outcome, repeat the command now with --request-id %s", err, request.RequestId)
	case errors.Is(err, client.ErrRefused) && mayBeRepeated:
		return newExitError(exitOutcomeUnknown, "%w\nan earlier attempt with --request-id %s may still take effect; repeat the command to settle the outcome", err, request.RequestId)
	case err != nil:
		return err
	}
	result := writeResult{Version: response.GetVersion(), OperationCount: len(content.Items), DryRun: request.DryRun}
	if !request.DryRun {
		err := o.finishWrite(result, options.wait, false)
		if err != nil && getExitCode(err) == exitCheckFailed {
			// Under a new request_id, the same operations would alter no switch, and so wait for none.
			return fmt.Errorf("%w\nto wait again, repeat the command now with --request-id %s", err, request.RequestId)
		}
		return err
	}
	result.Changes = append([]*holdfastv1.ResourceChange{}, response.GetChanges()...)
	return o.printResult(result, func(output io.Writer) {
		for _, change := range result.Changes {
			printLine(output, "%s %s/%s", change.GetAction(), change.GetKind(), change.GetId())
		}
		printLine(output, "dry run: %s at version %d; nothing was applied", formatCount(len(result.Changes), "change"), result.Version)
	})
}

// newTransactionRequest combines the flags with the request fields in the
// files. The request_id is empty unless one of them sets it.
func newTransactionRequest(content intentfile.Content, options transactionOptions) (*holdfastv1.ApplyRequest, error) {
	if len(content.Requests) > 1 {
		return nil, newExitError(exitInvalid, "%d documents set request_id, issued_at or dry_run; one transaction takes them from at most one", len(content.Requests))
	}
	var fromFile *holdfastv1.ApplyRequest
	if len(content.Requests) == 1 {
		fromFile = content.Requests[0]
	}
	request := client.NewApplyRequest()
	request.RequestId = cmp.Or(options.requestID, fromFile.GetRequestId())
	request.IssuedAt = cmp.Or(fromFile.GetIssuedAt(), request.IssuedAt)
	request.DryRun = options.isDryRun || fromFile.GetDryRun()
	return request, options.wait.validate()
}

func getOperations(items []intentfile.Item) []*holdfastv1.Operation {
	operations := make([]*holdfastv1.Operation, len(items))
	for index, item := range items {
		operations[index] = item.Operation
	}
	return operations
}

// findDuplicate reports the first two consecutive operations on one resource for which isConflict is true.
func findDuplicate(items []intentfile.Item, isConflict func(earlier, later *holdfastv1.Operation) bool) error {
	indexes := make(map[intentfile.Name]int, len(items))
	for index, item := range items {
		name := intentfile.GetTargetName(item.Operation)
		if earlier, found := indexes[name]; found && isConflict(items[earlier].Operation, item.Operation) {
			return fmt.Errorf("%s: %s is also defined at %s", item.Location, name, items[earlier].Location)
		}
		indexes[name] = index
	}
	return nil
}

var operationIndexPattern = regexp.MustCompile(`^[a-z_]+: operations\[(\d+)\]: `)

// applyItems sends request with the operations of items. If the error names
// an operation, its location replaces its index.
func (o *operator) applyItems(request *holdfastv1.ApplyRequest, items []intentfile.Item) (*holdfastv1.ApplyResponse, error) {
	request.Operations = getOperations(items)
	ctx, cancel := o.newCallContext()
	defer cancel()
	response, err := o.client.ApplyWithResponse(ctx, request)
	if err == nil {
		return response, nil
	}
	if match := operationIndexPattern.FindStringSubmatch(err.Error()); match != nil {
		if index, parseError := strconv.Atoi(match[1]); parseError == nil && index < len(items) && items[index].Location.File != "" {
			return nil, newExitError(getExitCode(err), "%s: %s", items[index].Location, err.Error()[len(match[0]):])
		}
	}
	return nil, err
}

// finishWrite waits for the switches if asked to, and prints result.
func (o *operator) finishWrite(result writeResult, wait waitOptions, allHypervisors bool) error {
	var waitError error
	if wait.isEnabled {
		result.Wait, waitError = o.waitForVersion(result.Version, wait.timeout, allHypervisors)
	}
	printError := o.printResult(result, func(output io.Writer) {
		printLine(output, "applied %s at version %d", formatCount(result.OperationCount, "operation"), result.Version)
		switch {
		case result.Wait == nil || !result.Wait.Reached:
		case result.Wait.AffectedCount == 0:
			printLine(output, "this version alters no switch; `holdfast verify` checks that earlier ones have arrived")
		default:
			printLine(output, "live on %s", formatCount(result.Wait.AffectedCount, "affected switch"))
		}
	})
	return cmp.Or(waitError, printError)
}

// waitForVersion fails with exitCheckFailed whatever the cause, because the
// other exit codes would deny that the transaction was applied.
func (o *operator) waitForVersion(version uint64, timeout time.Duration, allHypervisors bool) (*waitResult, error) {
	ctx, cancel := context.WithTimeout(o.command.Context(), timeout+o.timeout)
	defer cancel()
	response, err := o.client.Intent().WaitForVersion(ctx, connect.NewRequest(&holdfastv1.WaitForVersionRequest{
		Version: version, TimeoutMs: uint32(timeout.Milliseconds()), AllHypervisors: allHypervisors,
	}))
	if err != nil {
		return nil, newExitError(exitCheckFailed, "version %d is committed, but waiting for the switches failed: %w", version, err)
	}
	lagging := append([]string{}, response.Msg.GetLaggingHypervisors()...)
	result := &waitResult{Reached: response.Msg.GetReached(), AffectedCount: response.Msg.GetAffectedCount(), LaggingHypervisors: lagging}
	if !result.Reached {
		return result, newExitError(exitCheckFailed, "version %d is committed, but after %s it is missing on %d of %s: %s",
			version, timeout, len(lagging), formatCount(result.AffectedCount, "switch"), summarizeNames(lagging, len(lagging)))
	}
	return result, nil
}

// addFileFlag adds -f, and returns where it stores the paths.
func addFileFlag(flags *pflag.FlagSet) *[]string {
	return flags.StringArrayP("file", "f", nil, "YAML, JSON or JSON Lines `file`, a directory of them, or - for standard input; repeatable")
}

func (o *operator) readIntentFiles(paths []string) (intentfile.Content, error) {
	if len(paths) == 0 {
		return intentfile.Content{}, newExitError(exitInvalid, "-f FILE is required")
	}
	content, err := intentfile.Read(paths, o.command.InOrStdin())
	if err != nil {
		return content, exitError{exitInvalid, err}
	}
	return content, nil
}
