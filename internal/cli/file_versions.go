package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// applyWithFileVersions is applyItems, but accepts a stale file version where
// no change can be lost. A command can therefore be repeated with the same
// file, although its first run has changed the versions.
func (o *operator) applyWithFileVersions(request *holdfastv1.ApplyRequest, items []intentfile.Item, mayBeRepeated bool) (writeResult, error) {
	response, conflict := o.applyItems(request, items)
	result := writeResult{Version: response.GetVersion(), Changes: response.GetChanges()}
	hasPut := slices.ContainsFunc(items, func(item intentfile.Item) bool { return item.Operation.GetPut() != nil })
	// `delete -f` ignores missing resources, so it tries again while fewer exist than in its last rejected attempt.
	rejectedCount := len(items)
	for attemptIndex := 0; isFileVersionConflict(conflict) || hasLostItsCause(conflict); attemptIndex++ {
		pending, version, err := o.findPendingItems(items)
		if err != nil {
			return writeResult{}, err
		}
		isFinal := true
		switch {
		case len(pending) == 0:
			result, conflict = writeResult{Version: version, Unchanged: true}, nil
		case hasLostItsCause(conflict): // That rejection may have been final.
		case hasPut || len(pending) >= rejectedCount:
			conflict = fmt.Errorf("%w\nthe resource has changed since the file was written: get it again, or pass --force to discard that change", conflict)
		default:
			isFinal, rejectedCount = false, len(pending)
			result, conflict = o.applyAttempt(request, items, pending, attemptIndex)
		}
		if isFinal && mayBeRepeated {
			result, conflict = o.recordOutcome(request, items, attemptIndex, result, conflict)
		}
		if result.Unchanged {
			result.Version = version
		}
		if isFinal {
			break
		}
	}
	return result, conflict
}

// findPendingItems returns the items whose result the intent lacks at version, and those with an explicit expected_version.
func (o *operator) findPendingItems(items []intentfile.Item) (pending []intentfile.Item, version uint64, err error) {
	current, version, err := o.readTargetsAtOneVersion(items)
	if err != nil {
		return nil, 0, err
	}
	for index, item := range items {
		if hasExplicitVersion(item) || !isSameResource(item.Operation.GetPut(), current[index]) {
			pending = append(pending, item)
		}
	}
	return pending, version, nil
}

func hasExplicitVersion(item intentfile.Item) bool {
	return item.Operation.ExpectedVersion != nil && !item.HasFileVersion
}

func isFileVersionConflict(err error) bool {
	rejection, found := errors.AsType[*itemError](err)
	return found && rejection.item.HasFileVersion && isVersionConflict(err)
}

var errCaughtUp = errors.New("the watch has reached the version")

// readTargetsAtOneVersion is readTargets with the changes since its start applied. So the result is the
// state at the returned version, which is recent however long the reads have taken.
func (o *operator) readTargetsAtOneVersion(items []intentfile.Item) (resources []*holdfastv1.Resource, version uint64, err error) {
	versionRequest := &holdfastv1.ListRequest{Kind: "hypervisor", PageSize: 1}
	start, err := callAPI(o, o.client.Intent().List, versionRequest)
	if err != nil {
		return nil, 0, err
	}
	resources, err = o.readTargets(items)
	if err != nil {
		return nil, 0, err
	}
	indexes := map[intentfile.Name][]int{}
	for index, item := range items {
		name := intentfile.GetTargetName(item.Operation)
		indexes[name] = append(indexes[name], index)
	}
	end, err := callAPI(o, o.client.Intent().List, versionRequest)
	if err != nil || end.Version == start.Version {
		return resources, end.GetVersion(), err
	}
	ctx, cancel := o.newCallContext()
	defer cancel()
	err = o.client.Watch(ctx, &holdfastv1.WatchRequest{FromVersion: &start.Version, HistoryId: start.HistoryId}, func(response *holdfastv1.WatchResponse) error {
		for _, transaction := range response.Transactions {
			for _, change := range transaction.Changes {
				for _, index := range indexes[intentfile.Name{Kind: change.Kind, ID: change.Id}] {
					resources[index] = change.Resource
				}
			}
		}
		if version = response.Version; version < end.Version {
			return nil
		}
		return errCaughtUp
	})
	if errors.Is(err, client.ErrCompacted) { // A controller has restarted meanwhile.
		return nil, 0, newExitError(exitUnavailable, "the resources could not be read at one version: %w", err)
	} else if !errors.Is(err, errCaughtUp) {
		return nil, 0, err
	}
	return resources, version, nil
}

func normalizeMAC(mac string) string { return strings.ReplaceAll(strings.ToLower(mac), "-", ":") }

// isSameResource ignores the versions, and the spellings that the controllers normalize. nil is a missing resource.
func isSameResource(written, stored *holdfastv1.Resource) bool {
	if written == nil || stored == nil {
		return written == stored
	}
	written = written.CloneVT()
	written.Version = stored.Version
	if port := written.GetPort(); port != nil {
		port.Mac = normalizeMAC(port.Mac)
		if port.Bandwidth.SizeVT() == 0 {
			port.Bandwidth = nil
		}
		isListed := map[string]bool{}
		port.SecurityGroups = slices.DeleteFunc(port.SecurityGroups, func(group string) (isRepeated bool) {
			isRepeated, isListed[group] = isListed[group], true
			return isRepeated
		})
		for _, pair := range port.AllowedAddressPairs {
			pair.Mac = normalizeMAC(pair.Mac)
		}
	}
	for _, attachment := range written.GetRouter().GetInterfaces() {
		attachment.Mac = normalizeMAC(attachment.Mac)
	}
	if rule := written.GetSecurityRule(); rule != nil {
		rule.Direction, rule.Protocol = strings.ToLower(rule.Direction), cmp.Or(rule.Protocol, "any")
		if protocol, detail, isValid := entry.ParseProtocol(rule.Protocol); isValid {
			rule.Protocol = protocol.GetName(detail)
		}
	}
	normalizeIPv6(written)
	return written.EqualVT(stored)
}
