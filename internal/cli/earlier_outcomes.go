package cli

import (
	"errors"
	"regexp"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// A controller of an earlier release tells the outcome of a request ID only to a request with the same operations.
// So a delete takes the versions of its targets from rejections, which the cluster records under request IDs that derive
// from the command's. A repetition gets the same ones, and rebuilds the operations. See journal/deletes-on-earlier-controllers.md.

// needsRecordedVersions reports whether the controller that answers would omit the outcome of request from a repetition.
func (o *operator) needsRecordedVersions(request *holdfastv1.ApplyRequest) bool {
	if request.DryRun {
		return false
	}
	local, err := callAPI(o, o.client.Cluster().GetLocalStatus, &holdfastv1.GetLocalStatusRequest{})
	return err == nil && local.SupportedFeatureVersion < intent.FeatureVersion4
}

var actualVersionPattern = regexp.MustCompile(`^operations\[(\d+)\]: .*: the resource (?:does not exist|exists with version (\d+))$`)

// updateVersion stores in versions, which has one for each operation, the actual one that conflict names.
// That is 0 for a missing resource. It returns conflict if that is any other error.
func updateVersion(versions []uint64, conflict error) error {
	rejection, _ := errors.AsType[*connect.Error](conflict)
	if !isVersionConflict(conflict) {
		return conflict
	}
	match := actualVersionPattern.FindStringSubmatch(rejection.Message())
	if match == nil {
		return conflict
	}
	index, err := strconv.Atoi(match[1])
	if err != nil || index >= len(versions) {
		return conflict
	}
	versions[index], err = strconv.ParseUint("0"+match[2], 10, 64)
	return err
}

// readRecordedVersions returns the version of each item's target when attempt number attemptIndex of request first asked for it.
// It sends one probe for each. The reads may have different versions.
func (o *operator) readRecordedVersions(request *holdfastv1.ApplyRequest, items []intentfile.Item, attemptIndex int) ([]uint64, error) {
	versions, attemptID := make([]uint64, len(items)), deriveRequestID(request.RequestId, items, attemptIndex)
	reads, ctx := errgroup.WithContext(o.command.Context())
	reads.SetLimit(readConcurrency)
	for index := range items {
		reads.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			probe := newProbe(items[index : index+1])
			_, err := o.applyItems(&holdfastv1.ApplyRequest{RequestId: deriveRequestID(attemptID, probe, 0), IssuedAt: request.IssuedAt}, probe)
			return updateVersion(versions[index:index+1], err)
		})
	}
	return versions, reads.Wait()
}

// findRecordedDeletes is findPendingItems for deletes, by readRecordedVersions. It returns all items instead of none.
func (o *operator) findRecordedDeletes(request *holdfastv1.ApplyRequest, items []intentfile.Item, attemptIndex int) (pending []intentfile.Item, err error) {
	versions, err := o.readRecordedVersions(request, items, attemptIndex)
	if err != nil {
		return nil, err
	}
	for index, item := range items {
		if hasExplicitVersion(item) || versions[index] != 0 {
			pending = append(pending, item)
		}
	}
	if len(pending) == 0 {
		return items, nil
	}
	return pending, nil
}
