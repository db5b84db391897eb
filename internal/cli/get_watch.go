package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

func newWatchRequest(filter *holdfastv1.ListRequest) *holdfastv1.WatchRequest {
	return &holdfastv1.WatchRequest{
		Kind: filter.Kind, Id: filter.Id, Tenant: filter.Tenant, Network: filter.Network, Hypervisor: filter.Hypervisor,
		SecurityGroup: filter.SecurityGroup, Labels: filter.Labels,
	}
}

// watchResources prints the changes after fromVersion until it is interrupted. Without fromVersion it lists the resources first.
func (o *operator) watchResources(filter *holdfastv1.ListRequest, fromVersion *uint64) error {
	request := newWatchRequest(filter)
	request.FromVersion = fromVersion
	if fromVersion == nil {
		ctx, cancel := o.newCallContext()
		defer cancel()
		listed, err := o.client.List(ctx, filter)
		if err != nil {
			return err
		}
		request.FromVersion, request.HistoryId = &listed.Version, listed.HistoryId
		listing := &holdfastv1.WatchedTransaction{Version: listed.Version}
		for _, resource := range listed.Resources {
			name := intentfile.GetResourceName(resource)
			listing.Changes = append(listing.Changes, &holdfastv1.ResourceChange{Kind: name.Kind, Id: name.ID, Action: "list", Resource: resource})
		}
		if err := o.printTransactions(listing); err != nil {
			return err
		}
	}
	return o.explainWatchEnd(o.client.Watch(o.command.Context(), request, func(response *holdfastv1.WatchResponse) error {
		return o.printTransactions(response.Transactions...)
	}))
}

// explainWatchEnd returns nil for a watch that was interrupted.
func (o *operator) explainWatchEnd(err error) error {
	switch {
	case o.command.Context().Err() != nil:
		return nil
	case errors.Is(err, client.ErrCompacted):
		return newExitError(exitNotFound, "%w\nrun the command again without --from-version", err)
	}
	return err
}

func (o *operator) printTransactions(transactions ...*holdfastv1.WatchedTransaction) error {
	rows := newTable(o.output)
	for _, transaction := range transactions {
		for _, change := range transaction.Changes {
			if err := o.checkKnownFields(change.Resource); err != nil {
				return err
			}
		}
		if o.format == formatJSON {
			if err := printJSONLine(o.output, transaction); err != nil {
				return err
			}
			continue
		}
		for _, change := range transaction.Changes {
			rows.addRow(append([]any{transaction.Version, change.Action, change.Kind, change.Id}, getResourceCells(change.Resource)...)...)
		}
	}
	rows.Flush()
	return o.output.Flush()
}

func printJSONLine(output io.Writer, message proto.Message) error {
	encoded, err := jsonOptions.Marshal(message)
	if err != nil {
		return err
	}
	var compacted bytes.Buffer // protojson's own whitespace is deliberately unstable.
	if err := json.Compact(&compacted, encoded); err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, compacted.String())
	return err
}
