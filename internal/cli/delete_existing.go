package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// A command whose outcome depends on what exists is a sequence of attempts, each after a read. An attempt's request ID
// derives from the command's, so a repeated command finds their outcomes, although its operations then differ.
// A command that ends without a transaction records that as its last attempt: with a probe if it fails, and with a marker if it succeeds.

// reusedRequestIDPattern matches the rejection of such an attempt.
var reusedRequestIDPattern = regexp.MustCompile(`was already used for a request with a different payload, which was (?:rejected|applied at version (\d+))$`)

// applyAttempt sends selected as attempt number attemptIndex of request, whose operations are items. If an earlier run of the command has
// made that attempt with other operations, it returns that run's outcome, and sends only probes, so that a failed command stays failed.
// The result is Unchanged, without a version, if that run had nothing to apply.
func (o *operator) applyAttempt(request *holdfastv1.ApplyRequest, items, selected []intentfile.Item, attemptIndex int) (writeResult, error) {
	for isProbing := false; ; isProbing, selected, attemptIndex = true, newProbe(items), attemptIndex+1 {
		attempt := &holdfastv1.ApplyRequest{RequestId: deriveRequestID(request.RequestId, items, attemptIndex), IssuedAt: request.IssuedAt, DryRun: request.DryRun}
		response, err := o.applyItems(attempt, selected)
		match := matchReusedRequestID(err)
		switch {
		case isProbing && mayBeVersionConflict(err):
			return writeResult{}, newExitError(exitInvalid, "the earlier command with --request-id %s has failed and changed nothing; use another request ID", request.RequestId)
		case match == nil:
			return writeResult{Version: response.GetVersion(), Changes: response.GetChanges()}, err
		case match[1] != "":
			version, err := strconv.ParseUint(match[1], 10, 64)
			return writeResult{Version: version}, err
		}
		// The ID has an outcome, so no request with it is executed. One with the recorded operations gets that outcome.
		if _, err = o.applyItems(attempt, newUnchangedMarker(items)); mayBeVersionConflict(err) {
			return writeResult{Unchanged: true, isEarlierOutcome: true}, nil
		}
		if matchReusedRequestID(err) == nil {
			return writeResult{Version: response.GetVersion()}, err
		}
	}
}

// matchReusedRequestID returns the submatches of reusedRequestIDPattern in err, or nil.
func matchReusedRequestID(err error) []string {
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		return nil
	}
	return reusedRequestIDPattern.FindStringSubmatch(err.Error())
}

func deriveRequestID(requestID string, items []intentfile.Item, attemptIndex int) string {
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %d", requestID, attemptIndex)
	for _, item := range items {
		fmt.Fprint(digest, intentfile.GetTargetName(item.Operation))
	}
	return fmt.Sprintf("%.200s/%.8x", requestID, digest.Sum(nil))
}

// newProbe returns items with a version that no resource has. It changes nothing, and gives its request ID an outcome.
func newProbe(items []intentfile.Item) []intentfile.Item {
	return withExpectedVersions(items, func(int) uint64 { return math.MaxUint64 })
}

// newUnchangedMarker is newProbe with another payload, which records that the command had nothing to apply.
func newUnchangedMarker(items []intentfile.Item) []intentfile.Item {
	return withExpectedVersions(items, func(int) uint64 { return math.MaxUint64 - 1 })
}

// withExpectedVersions returns items, each with the expected_version that getVersion returns for its index.
func withExpectedVersions(items []intentfile.Item, getVersion func(index int) uint64) []intentfile.Item {
	guarded := slices.Clone(items)
	for index := range guarded {
		guarded[index].Operation = &holdfastv1.Operation{Action: items[index].Operation.Action, ExpectedVersion: new(getVersion(index))}
	}
	return guarded
}

var versionConflictPattern = regexp.MustCompile(`^failed_precondition: operations\[\d+\]: \w+ "(?:[^"\\]|\\.)*": expected_version "`)

// isVersionConflict reports whether err rejects a transaction for an expected_version.
func isVersionConflict(err error) bool {
	rejection, found := errors.AsType[*connect.Error](err)
	return found && versionConflictPattern.MatchString(rejection.Error())
}

// hasLostItsCause reports whether err repeats a rejection by the state, of which the cluster has kept only the code.
func hasLostItsCause(err error) bool {
	rejection, found := errors.AsType[*connect.Error](err)
	return found && rejection.Code() == connect.CodeFailedPrecondition && strings.HasSuffix(rejection.Message(), intent.ReasonCauseNotKept)
}

func mayBeVersionConflict(err error) bool { return isVersionConflict(err) || hasLostItsCause(err) }

// recordOutcome sends a probe or a marker as attempt number attemptIndex, and returns result and failure,
// unless an earlier run of the command has had another outcome.
func (o *operator) recordOutcome(request *holdfastv1.ApplyRequest, items []intentfile.Item, attemptIndex int, result writeResult, failure error) (writeResult, error) {
	record := newProbe(items)
	if failure == nil {
		record = newUnchangedMarker(items)
	}
	earlier, err := o.applyAttempt(request, items, record, attemptIndex)
	if mayBeVersionConflict(err) || failure == nil && earlier.Unchanged {
		return result, failure
	}
	return earlier, err
}

// readVersions returns the version of each item's target, or 0.
func (o *operator) readVersions(items []intentfile.Item, mustBeRecent bool) ([]uint64, error) {
	var current []*holdfastv1.Resource
	var err error
	if mustBeRecent {
		current, _, err = o.readTargetsAtOneVersion(items)
	} else {
		current, err = o.readTargets(items)
	}
	versions := make([]uint64, len(current))
	for index, resource := range current {
		versions[index] = resource.GetVersion()
	}
	return versions, err
}

// deleteAllOrFail deletes the targets of items only in a state in which all of them exist.
func (o *operator) deleteAllOrFail(request *holdfastv1.ApplyRequest, items []intentfile.Item, mayBeRepeated bool) (writeResult, error) {
	probe := newProbe(items)
	if mayBeRepeated {
		// The probe fails with invalid_argument if the request ID has an outcome for other operations, perhaps for items.
		if _, err := o.applyItems(request, probe); connect.CodeOf(err) == connect.CodeInvalidArgument {
			response, err := o.applyItems(request, items)
			return writeResult{Version: response.GetVersion()}, err
		} else if !mayBeVersionConflict(err) {
			return writeResult{}, err
		}
	}
	var conflict error
	for attemptIndex, deadline := 0, time.Now().Add(o.timeout); ; attemptIndex++ {
		// After a conflict the targets are being written, so the reads must be recent.
		versions, err := o.readVersions(items, conflict != nil)
		if err != nil {
			return writeResult{}, err
		}
		selected := withExpectedVersions(items, func(index int) uint64 { return versions[index] })
		var notFound error
		if index := slices.Index(versions, 0); index >= 0 {
			selected, notFound = probe, connect.NewError(connect.CodeNotFound, fmt.Errorf("%s does not exist", intentfile.GetTargetName(items[index].Operation)))
			if !mayBeRepeated {
				return writeResult{}, notFound
			}
		}
		var result writeResult
		switch result, conflict = o.applyAttempt(request, items, selected, attemptIndex); {
		case notFound != nil && hasLostItsCause(conflict):
			return result, notFound
		case !isVersionConflict(conflict):
			return result, conflict
		case notFound != nil:
			return result, notFound
		case time.Now().After(deadline):
			return result, fmt.Errorf("%w\nthe resources kept changing for %s; --ignore-not-found deletes them regardless", conflict, o.timeout)
		}
	}
}
