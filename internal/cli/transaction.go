package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// transactionOptions holds the flags that apply and delete share.
type transactionOptions struct {
	wait      waitOptions
	isDryRun  bool
	requestID string
	isForced  bool
	// requiresExistence is set for deletes that fail if a target is missing.
	requiresExistence bool
}

func (t *transactionOptions) addFlags(flags *pflag.FlagSet) {
	t.wait.addFlags(flags, 10*time.Second)
	flags.BoolVar(&t.isDryRun, "dry-run", false, "validate against the current intent and list the changes, but apply nothing")
	flags.BoolVar(&t.isForced, "force", false, "ignore the version that get wrote into the file; expected_version still applies")
	flags.StringVar(&t.requestID, "request-id", "", "idempotency `key`: repeating it within the retention period returns the first outcome")
}

// writeResult is the JSON output of apply, delete and import.
type writeResult struct {
	Version        uint64 `json:"version,string"`
	OperationCount int    `json:"operation_count"`
	DryRun         bool   `json:"dry_run,omitzero"`
	// Unchanged says that no transaction was needed.
	Unchanged bool                         `json:"unchanged,omitzero"`
	Changes   []*holdfastv1.ResourceChange `json:"changes,omitzero"`
	Wait      *waitResult                  `json:"wait,omitzero"`
	// isEarlierOutcome says that Unchanged is the outcome of an earlier run, and that Version may lack the result.
	isEarlierOutcome bool
}

// runTransaction applies content atomically and prints the result.
func (o *operator) runTransaction(content intentfile.Content, options transactionOptions) error {
	if len(content.Items) > intent.MaxOperations {
		return newExitError(exitInvalid, "%d operations exceed the limit of %d per transaction; `holdfast import` has no limit", len(content.Items), intent.MaxOperations)
	}
	if byteCount := countBytes(content.Items); byteCount > apiserver.MaxRequestBytes {
		return newExitError(exitInvalid, "%d bytes exceed the limit of %d per transaction; `holdfast import` has no limit", byteCount, apiserver.MaxRequestBytes)
	}
	request, err := newTransactionRequest(content, options)
	if err != nil {
		return err
	}
	// A request_id that the caller chose may belong to an earlier attempt, which a refusal does not resolve.
	mayBeRepeated := request.RequestId != "" && !request.DryRun
	request.RequestId = cmp.Or(request.RequestId, rand.Text())
	commitItems := o.applyWithFileVersions
	if options.requiresExistence {
		commitItems = o.deleteAllOrFail
	}
	result, err := commitItems(request, content.Items, mayBeRepeated)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown) && connect.CodeOf(err) == connect.CodeOutOfRange:
		return fmt.Errorf("%w\nto resolve the outcome, read the resources", err)
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("%w\nto resolve the outcome, repeat the command now with --request-id %s", err, o.formatRequestID(request))
	case err != nil && mayBeRepeated:
		return explainUnresolvedRequest(err, cmp.Or(options.requestID, request.RequestId))
	case err != nil:
		return err
	}
	result.OperationCount, result.DryRun = len(content.Items), request.DryRun
	if !request.DryRun {
		return o.finishWrite(result, options.wait, &holdfastv1.WaitForVersionRequest{Resources: getReferences(content.Items), OnlyResources: result.Unchanged})
	}
	result.Changes = append([]*holdfastv1.ResourceChange{}, result.Changes...)
	return o.printResult(result, func(output io.Writer) {
		for _, change := range result.Changes {
			printLine(output, "%s %s/%s", change.GetAction(), change.GetKind(), change.GetId())
		}
		printLine(output, "dry run: %s at version %d; nothing was applied", formatCount(len(result.Changes), "change"), result.Version)
	})
}

// issueTimeSeparator precedes the issued_at in a value of --request-id. With a new issued_at, a
// repetition after the record of the first attempt has expired would be applied again instead of refused.
const issueTimeSeparator = "@issued-at="

// formatRequestID returns the value of --request-id that repeats the last attempt of request.
func (o *operator) formatRequestID(request *holdfastv1.ApplyRequest) string {
	return request.RequestId + issueTimeSeparator + cmp.Or(request.IssuedAt, o.lastIssuedAt.Load()).AsTime().Format(time.RFC3339Nano)
}

// parseRequestID is the inverse of formatRequestID. issuedAt is nil if text has no time.
func parseRequestID(text string) (requestID string, issuedAt *timestamppb.Timestamp, err error) {
	requestID, timeText, hasTime := strings.Cut(text, issueTimeSeparator)
	if !hasTime {
		return text, nil, nil
	}
	parsed, err := time.Parse(time.RFC3339Nano, timeText)
	if err != nil || requestID == "" {
		return "", nil, newExitError(exitInvalid, "--request-id %q: expected an ID before %q, and an RFC 3339 time after it", text, issueTimeSeparator)
	}
	return requestID, timestamppb.New(parsed), nil
}

// explainUnresolvedRequest keeps exitUnavailable from denying an earlier attempt with requestID.
func explainUnresolvedRequest(err error, requestID string) error {
	if getExitCode(err) != exitUnavailable {
		return err
	}
	return newExitError(exitOutcomeUnknown, "%w\nan earlier attempt with --request-id %s may still take effect; repeat the command to resolve the outcome", err, requestID)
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
	requestID, issuedAt, err := parseRequestID(options.requestID)
	if err != nil {
		return nil, err
	}
	request := client.NewApplyRequest()
	request.RequestId = cmp.Or(requestID, fromFile.GetRequestId())
	if request.RequestId == "" {
		// No earlier command has the generated ID, so applyItems dates each attempt. The reads before one can take minutes.
		request.IssuedAt = nil
	}
	request.IssuedAt = cmp.Or(issuedAt, fromFile.GetIssuedAt(), request.IssuedAt)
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

func getReferences(items []intentfile.Item) []*holdfastv1.ResourceReference {
	references := make([]*holdfastv1.ResourceReference, len(items))
	for index, item := range items {
		name := intentfile.GetTargetName(item.Operation)
		references[index] = &holdfastv1.ResourceReference{Kind: name.Kind, Id: name.ID}
	}
	return references
}

func countBytes(items []intentfile.Item) (byteCount int) {
	for _, item := range items {
		byteCount += item.Operation.SizeVT()
	}
	return byteCount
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

// itemError is the rejection of a transaction because of an item of a file.
type itemError struct {
	item    intentfile.Item
	message string
	cause   error
}

func (e *itemError) Error() string { return fmt.Sprintf("%s: %s", e.item.Location, e.message) }

func (e *itemError) Unwrap() error { return e.cause }

var operationIndexPattern = regexp.MustCompile(`^[a-z_]+: operations\[(\d+)\]: `)

// applyItems sends request with the operations of items. If the error names
// an operation, its location replaces its index.
func (o *operator) applyItems(request *holdfastv1.ApplyRequest, items []intentfile.Item) (*holdfastv1.ApplyResponse, error) {
	request.Operations = getOperations(items)
	ctx, cancel := o.newCallContext()
	defer cancel()
	dated := &holdfastv1.ApplyRequest{RequestId: request.RequestId, IssuedAt: cmp.Or(request.IssuedAt, timestamppb.Now()), Operations: request.Operations, DryRun: request.DryRun}
	o.lastIssuedAt.Store(dated.IssuedAt)
	response, err := o.client.ApplyWithResponse(ctx, dated)
	if err == nil {
		return response, nil
	}
	if match := operationIndexPattern.FindStringSubmatch(err.Error()); match != nil {
		if index, parseError := strconv.Atoi(match[1]); parseError == nil && index < len(items) && items[index].Location.File != "" {
			return nil, &itemError{items[index], err.Error()[len(match[0]):], err}
		}
	}
	return nil, err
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
