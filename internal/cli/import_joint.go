package cli

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// This file continues an import after a conflict. Changes of existing resources can be valid only
// together, such as a new tenant of a network and its ports, or an exchange of addresses.

func isConflict(err error) bool { return connect.CodeOf(err) == connect.CodeFailedPrecondition }

// selectJointItems returns the pending items that replace or delete a resource, and the creations to which those can refer.
// Only a creation can depend on any other creation. It returns nil if no item concerns an existing resource.
func (i *importer) selectJointItems(pending []intentfile.Item) (joint []intentfile.Item, err error) {
	stored := map[intentfile.Name]*holdfastv1.Resource{}
	if _, err := i.readListing(&holdfastv1.ListRequest{}, 0, func() pageHandler {
		clear(stored)
		return func(page *holdfastv1.ListResponse) error {
			for _, resource := range page.Resources {
				stored[intentfile.GetResourceName(resource)] = resource
			}
			return nil
		}
	}); err != nil {
		return nil, err
	}
	var creations []intentfile.Item
	isReferenced := map[intentfile.Name]bool{}
	for _, item := range pending {
		put, current := item.Operation.GetPut(), stored[intentfile.GetTargetName(item.Operation)]
		switch {
		case current == nil && put != nil:
			creations = append(creations, item)
		case current == nil, put != nil && (&holdfastv1.Resource{Kind: put.Kind}).EqualVT(&holdfastv1.Resource{Kind: current.Kind}):
		default:
			joint = append(joint, item)
			isReferenced[intentfile.Name{Kind: "port", ID: put.GetFloatingIp().GetPort()}] = true
		}
	}
	if joint == nil {
		return nil, nil
	}
	return append(slices.DeleteFunc(creations, func(item intentfile.Item) bool {
		name := intentfile.GetTargetName(item.Operation)
		return !isReferentKind(name.Kind) && !isReferenced[name]
	}), joint...), nil
}

// importJointly applies items in one transaction. While that exceeds a limit, it first applies those of their batches that are valid alone, with ever smaller batches.
func (i *importer) importJointly(ctx context.Context, items []intentfile.Item) error {
	const batchSizeDivisor = 8
	for batchSize := i.batchSize; len(items) > 0; batchSize = (batchSize + batchSizeDivisor - 2) / batchSizeDivisor {
		if len(items) <= intent.MaxOperations {
			if err := i.applyTransaction(ctx, items); connect.CodeOf(err) != connect.CodeResourceExhausted || batchSize == 0 {
				return err
			}
		} else if batchSize == 0 {
			return newExitError(exitInvalid, "%s: this and %d further changes are rejected one by one, and together exceed the limit of %d operations per transaction",
				items[0].Location, len(items)-1, intent.MaxOperations)
		}
		for batch := range slices.Chunk(items, batchSize) {
			if err := i.importBatch(ctx, splitIntoUnits(batch)); err != nil && !isConflict(err) {
				return err
			}
		}
		items = i.selectPending(items)
	}
	return nil
}

func splitIntoUnits(items []intentfile.Item) (units []importUnit) {
	for unit := range slices.Chunk(items, 1) {
		units = append(units, unit)
	}
	return units
}

func (i *importer) isApplied(item intentfile.Item) bool { return i.applied[item.Operation] }

func (i *importer) selectPending(items []intentfile.Item) []intentfile.Item {
	return slices.DeleteFunc(slices.Clone(items), i.isApplied)
}

// isReplacementNearQuota reports whether items fit one transaction, delete and put resources, and could take some tenant above a quota.
// A quota refuses only growth, so it can accept them together, and refuse the puts after the deletes.
func (i *importer) isReplacementNearQuota(items []intentfile.Item) bool {
	putCount := len(slices.DeleteFunc(getOperations(items), func(operation *holdfastv1.Operation) bool { return operation.GetPut() == nil }))
	if putCount == 0 || putCount == len(items) || len(items) > intent.MaxOperations {
		return false
	}
	ctx, cancel := i.newCallContext()
	defer cancel()
	listed, err := i.client.Quotas().ListQuotas(ctx, connect.NewRequest(&holdfastv1.ListQuotasRequest{}))
	return err != nil || slices.ContainsFunc(listed.Msg.Quotas, func(quota *holdfastv1.Quota) bool {
		return quota.Usage != nil && quota.GetUsage()+uint64(putCount) > quota.Limit
	})
}

// importAll is importStages, and after a conflict importJointly and importStages for the rest.
func (i *importer) importAll(stages [stageCount][]importUnit) error {
	if items := slices.Concat(slices.Concat(stages[:]...)...); i.isReplacementNearQuota(items) {
		if err := i.applyTransaction(i.command.Context(), items); !isConflict(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return err
		}
	}
	conflict := i.importStages(stages)
	if !isConflict(conflict) {
		return conflict
	}
	joint, err := i.selectJointItems(i.selectPending(slices.Concat(slices.Concat(stages[:]...)...)))
	if err != nil {
		return conflict
	}
	// Even without joint items the rest is sent again, because a concurrent transaction may have ended the conflict.
	if joint != nil {
		if err := i.importJointly(i.command.Context(), joint); err != nil {
			return err
		}
	}
	for stage, units := range stages {
		stages[stage] = nil
		for _, unit := range units {
			if pending := i.selectPending(unit); len(pending) > 0 {
				stages[stage] = append(stages[stage], pending)
			}
		}
	}
	return i.importStages(stages)
}
