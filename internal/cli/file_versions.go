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
func (o *operator) applyWithFileVersions(request *holdfastv1.ApplyRequest, items []intentfile.Item) (writeResult, error) {
	response, err := o.applyItems(request, items)
	if !isFileVersionConflict(err) {
		return writeResult{Version: response.GetVersion(), Changes: response.GetChanges()}, err
	}
	current, version, readError := o.readTargets(items)
	if readError != nil {
		return writeResult{}, readError
	}
	var pending []intentfile.Item
	for index, item := range items {
		isExplicit := item.Operation.ExpectedVersion != nil && !item.HasFileVersion
		if isExplicit || !isSameResource(item.Operation.GetPut(), current[index]) {
			pending = append(pending, item)
		}
	}
	if len(pending) == 0 {
		return writeResult{Version: version, Unchanged: true}, nil
	}
	// `delete -f` ignores missing resources. The first outcome is recorded, so the rest needs its own request ID.
	if len(pending) < len(items) && !slices.ContainsFunc(items, func(item intentfile.Item) bool { return item.Operation.GetPut() != nil }) {
		response, err = o.applyItems(&holdfastv1.ApplyRequest{RequestId: request.RequestId + "/existing", IssuedAt: request.IssuedAt, DryRun: request.DryRun}, pending)
	}
	if isFileVersionConflict(err) {
		err = fmt.Errorf("%w\nthe resource has changed since the file was written: get it again, or pass --force to discard that change", err)
	}
	return writeResult{Version: response.GetVersion(), Changes: response.GetChanges()}, err
}

func isFileVersionConflict(err error) bool {
	rejection, found := errors.AsType[*itemError](err)
	return found && rejection.item.HasFileVersion &&
		strings.HasPrefix(rejection.message, intentfile.GetTargetName(rejection.item.Operation).String()+": expected_version ")
}

// readTargets returns the resource of each item, or nil, and a version that is not older than any of the reads.
func (o *operator) readTargets(items []intentfile.Item) (resources []*holdfastv1.Resource, version uint64, err error) {
	resources = make([]*holdfastv1.Resource, len(items))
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
	if err := reads.Wait(); err != nil {
		return nil, 0, err
	}
	page, err := callAPI(o, o.client.Intent().List, &holdfastv1.ListRequest{Kind: "hypervisor", PageSize: 1})
	return resources, page.GetVersion(), err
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
