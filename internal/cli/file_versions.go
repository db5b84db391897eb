package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// readConcurrency is the number of Get calls in flight.
const readConcurrency = 16

// applyWithFileVersions is applyItems, but accepts a stale file version where
// no change can be lost. A command can therefore be repeated with the same
// file, although its first run has changed the versions.
func (o *operator) applyWithFileVersions(request *holdfastv1.ApplyRequest, items []intentfile.Item, mayBeRepeated bool) (writeResult, error) {
	response, conflict := o.applyItems(request, items)
	if !isFileVersionConflict(conflict) {
		return writeResult{Version: response.GetVersion(), Changes: response.GetChanges()}, conflict
	}
	hasPut := slices.ContainsFunc(items, func(item intentfile.Item) bool { return item.Operation.GetPut() != nil })
	// `delete -f` ignores missing resources, so it tries again while fewer exist than in its last rejected attempt.
	rejectedCount := len(items)
	if mayBeRepeated {
		rejectedCount++ // An earlier run may have found fewer.
	}
	for attemptIndex := 0; ; attemptIndex++ {
		current, err := o.readTargets(items)
		if err != nil {
			return writeResult{}, err
		}
		var pending []intentfile.Item
		for index, item := range items {
			isExplicit := item.Operation.ExpectedVersion != nil && !item.HasFileVersion
			if isExplicit || !isSameResource(item.Operation.GetPut(), current[index]) {
				pending = append(pending, item)
			}
		}
		if len(pending) == 0 {
			// Each read had its own version. The dry run finds one at which all of them hold.
			response, err := o.applyItems(&holdfastv1.ApplyRequest{DryRun: true}, withExpectedVersions(items, func(index int) uint64 { return current[index].GetVersion() }))
			if !isVersionConflict(err) {
				return writeResult{Version: response.GetVersion(), Unchanged: true}, err
			}
		}
		if len(pending) == 0 || hasPut || len(pending) >= rejectedCount {
			return writeResult{}, fmt.Errorf("%w\nthe resource has changed since the file was written: get it again, or pass --force to discard that change", conflict)
		}
		result, err := o.applyAttempt(request, items, pending, attemptIndex)
		if !isFileVersionConflict(err) {
			return result, err
		}
		conflict, rejectedCount = err, len(pending)
	}
}

func isFileVersionConflict(err error) bool {
	rejection, found := errors.AsType[*itemError](err)
	return found && rejection.item.HasFileVersion && isVersionConflict(err)
}

// readTargets returns the resource of each item, or nil. The reads may have different versions.
func (o *operator) readTargets(items []intentfile.Item) ([]*holdfastv1.Resource, error) {
	resources := make([]*holdfastv1.Resource, len(items))
	reads, ctx := errgroup.WithContext(o.command.Context())
	reads.SetLimit(readConcurrency)
	for index, reference := range getReferences(items) {
		reads.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			response, err := callAPI(o, o.client.Intent().Get, &holdfastv1.GetRequest{Kind: reference.Kind, Id: reference.Id})
			if connect.CodeOf(err) == connect.CodeNotFound {
				return nil
			}
			resources[index] = response.GetResource()
			return err
		})
	}
	return resources, reads.Wait()
}

// isSameResource ignores the versions, and the spellings that the controllers normalize. nil is a missing resource.
func isSameResource(written, stored *holdfastv1.Resource) bool {
	if written == nil || stored == nil {
		return written == stored
	}
	normalizeMAC := func(mac *string) { *mac = strings.ReplaceAll(strings.ToLower(*mac), "-", ":") }
	written = written.CloneVT()
	written.Version = stored.Version
	if port := written.GetPort(); port != nil {
		normalizeMAC(&port.Mac)
		for _, pair := range port.AllowedAddressPairs {
			normalizeMAC(&pair.Mac)
		}
	}
	for _, attachment := range written.GetRouter().GetInterfaces() {
		normalizeMAC(&attachment.Mac)
	}
	if rule := written.GetSecurityRule(); rule != nil {
		rule.Direction, rule.Protocol = strings.ToLower(rule.Direction), cmp.Or(rule.Protocol, "any")
		if protocol, detail, isValid := entry.ParseProtocol(rule.Protocol); isValid {
			rule.Protocol = protocol.GetName(detail)
		}
	}
	return written.EqualVT(stored)
}
