package cli

import (
	"bufio"
	"bytes"
	"cmp"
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
		listed, pageCount, err := o.printInitialListing(filter)
		if err != nil {
			return err
		}
		request.FromVersion, request.HistoryId, request.CoalesceBacklog = &listed.Version, listed.HistoryId, pageCount > 1
	}
	var parts spool
	defer parts.reset()
	return o.explainWatchEnd(o.client.WatchParts(o.command.Context(), request, parts.reset, func(response *holdfastv1.WatchResponse) error {
		return o.printTransactions(&parts, response.Transactions)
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

// printInitialListing prints the resources as one transaction, once it has them all. It returns the last page.
func (o *operator) printInitialListing(filter *holdfastv1.ListRequest) (last *holdfastv1.ListResponse, pageCount int, err error) {
	var formatted spool
	defer formatted.reset()
	last, err = o.readListing(filter, 0, func() pageHandler {
		formatted.reset()
		pageCount = 0
		return func(page *holdfastv1.ListResponse) error {
			pageCount++
			changes := make([]*holdfastv1.ResourceChange, len(page.Resources))
			for index, resource := range page.Resources {
				name := intentfile.GetResourceName(resource)
				changes[index] = &holdfastv1.ResourceChange{Kind: name.Kind, Id: name.ID, Action: "list", Resource: resource}
			}
			return o.spoolChanges(&formatted, page.Version, changes)
		}
	})
	if err == nil {
		err = o.printTransaction(&holdfastv1.WatchedTransaction{Version: last.Version}, func() error { return formatted.copyRange(o.output, 0, formatted.size) })
	}
	return last, pageCount, cmp.Or(err, o.output.Flush())
}

// printChanges prints rows, or the elements of a JSON array of which isFirst says that it has no earlier ones.
func (o *operator) printChanges(output io.Writer, version uint64, changes []*holdfastv1.ResourceChange, isFirst bool) error {
	if o.format == formatJSON {
		return printJSONElements(output, changes, map[bool]string{false: ","}[isFirst], ",")
	}
	rows := newTable(output)
	addChangeRows(rows, version, changes)
	return rows.Flush()
}

func addChangeRows(rows table, version uint64, changes []*holdfastv1.ResourceChange) {
	for _, change := range changes {
		rows.addRow(append([]any{version, change.Action, change.Kind, change.Id}, getResourceCells(change.Resource)...)...)
	}
}

// printTransaction calls printChanges in the place of the changes of transaction, which has none.
func (o *operator) printTransaction(transaction *holdfastv1.WatchedTransaction, printChanges func() error) error {
	if o.format != formatJSON {
		return printChanges()
	}
	var line bytes.Buffer
	if err := printJSONLine(&line, transaction); err != nil {
		return err
	}
	changesEnd := bytes.IndexByte(line.Bytes(), ']')
	_, _ = o.output.Write(line.Next(changesEnd))
	err := printChanges()
	_, _ = o.output.Write(line.Bytes())
	return err
}

// addPart formats a part of a transaction into parts, and prints them all after the last one.
func (o *operator) addPart(parts *spool, part *holdfastv1.WatchedTransaction) error {
	if err := o.spoolChanges(parts, part.Version, part.Changes); err != nil || part.IsIncomplete {
		return err
	}
	defer parts.reset()
	part.Changes = nil
	return o.printTransaction(part, func() error { return parts.copyRange(o.output, 0, parts.size) })
}

func (o *operator) spoolChanges(formatted *spool, version uint64, changes []*holdfastv1.ResourceChange) error {
	output := bufio.NewWriterSize(formatted, 64<<10)
	return cmp.Or(o.printChanges(output, version, changes, formatted.size == 0), output.Flush())
}

// printTransactions keeps an incomplete transaction in parts.
func (o *operator) printTransactions(parts *spool, transactions []*holdfastv1.WatchedTransaction) error {
	rows := newTable(o.output)
	for _, transaction := range transactions {
		for _, change := range transaction.Changes {
			if err := o.checkKnownFields(change.Resource); err != nil {
				return err
			}
		}
		var err error
		switch {
		case transaction.IsIncomplete || parts.size > 0:
			err = o.addPart(parts, transaction)
		case o.format == formatJSON:
			err = printJSONLine(o.output, transaction)
		default:
			addChangeRows(rows, transaction.Version, transaction.Changes)
		}
		if err != nil {
			return err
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
