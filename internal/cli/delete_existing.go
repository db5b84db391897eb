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

// A delete whose operations depend on what exists is a sequence of attempts, each after a read. An attempt's request ID
// derives from the command's, so a repeated command finds their outcomes, although its operations then differ.

// reusedRequestIDPattern matches the rejection of such an attempt. A controller of the previous release omits the outcome.
var reusedRequestIDPattern = regexp.MustCompile(`was already used for a request with a different payload(, which was (?:rejected|applied at version (\d+)))?$`)

// applyAttempt sends selected as attempt number attemptIndex of request, whose operations are items. If an earlier run of the command has
// made that attempt with other operations, it returns that run's outcome, and sends only probes, so that a failed command stays failed.
func (o *operator) applyAttempt(request *holdfastv1.ApplyRequest, items, selected []intentfile.Item, attemptIndex int) (writeResult, error) {
	for isProbing := false; ; isProbing, selected, attemptIndex = true, newProbe(items), attemptIndex+1 {
		attempt := &holdfastv1.ApplyRequest{RequestId: deriveRequestID(request.RequestId, items, attemptIndex), IssuedAt: request.IssuedAt, DryRun: request.DryRun}
		response, err := o.applyItems(attempt, selected)
		if isProbing && (isVersionConflict(err) || hasLostItsCause(err)) {
			return writeResult{}, newExitError(exitInvalid, "the earlier command with --request-id %s has failed and deleted nothing; use another request ID", request.RequestId)
		} else if connect.CodeOf(err) != connect.CodeInvalidArgument {
			return writeResult{Version: response.GetVersion(), Changes: response.GetChanges()}, err
		}
		switch match := reusedRequestIDPattern.FindStringSubmatch(err.Error()); {
		case match == nil:
			return writeResult{}, err
		case match[1] == "":
			return writeResult{}, newExitError(exitOutcomeUnknown, "an earlier attempt with --request-id %s has an outcome that the controller's release does not report: read the resources", request.RequestId)
		case match[2] != "":
			version, err := strconv.ParseUint(match[2], 10, 64)
			return writeResult{Version: version}, err
		}
	}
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

// resolveLostRejection returns the result of the attempt that an earlier run may have made after rejection, or else rejection.
// That may have been final, so it sends only probes.
func (o *operator) resolveLostRejection(request *holdfastv1.ApplyRequest, items []intentfile.Item, rejection error) (writeResult, error) {
	result, err := o.applyAttempt(request, items, newProbe(items), 0)
	if isVersionConflict(err) || hasLostItsCause(err) {
		return writeResult{}, rejection
	}
	return result, err
}

// deleteAllOrFail deletes the targets of items only in a state in which all of them exist.
func (o *operator) deleteAllOrFail(request *holdfastv1.ApplyRequest, items []intentfile.Item, mayBeRepeated bool) (writeResult, error) {
	probe := newProbe(items)
	if mayBeRepeated {
		// The probe fails with invalid_argument if the request ID has an outcome for other operations, perhaps for items.
		if _, err := o.applyItems(request, probe); connect.CodeOf(err) == connect.CodeInvalidArgument {
			response, err := o.applyItems(request, items)
			return writeResult{Version: response.GetVersion()}, err
		} else if !isVersionConflict(err) && !hasLostItsCause(err) {
			return writeResult{}, err
		}
	}
	for attemptIndex, deadline := 0, time.Now().Add(o.timeout); ; attemptIndex++ {
		var current []*holdfastv1.Resource
		var err error
		if attemptIndex == 0 {
			current, err = o.readTargets(items)
		} else { // The targets are being written, so the reads must be recent.
			current, _, err = o.readTargetsAtOneVersion(items)
		}
		if err != nil {
			return writeResult{}, err
		}
		selected := withExpectedVersions(items, func(index int) uint64 { return current[index].GetVersion() })
		var notFound error
		if index := slices.Index(current, nil); index >= 0 {
			selected, notFound = probe, connect.NewError(connect.CodeNotFound, fmt.Errorf("%s does not exist", intentfile.GetTargetName(items[index].Operation)))
			if !mayBeRepeated {
				return writeResult{}, notFound
			}
		}
		switch result, err := o.applyAttempt(request, items, selected, attemptIndex); {
		case notFound != nil && hasLostItsCause(err):
			return result, notFound
		case !isVersionConflict(err):
			return result, err
		case notFound != nil:
			return result, notFound
		case time.Now().After(deadline):
			return result, fmt.Errorf("%w\nthe resources kept changing for %s; --ignore-not-found deletes them regardless", err, o.timeout)
		}
	}
}
