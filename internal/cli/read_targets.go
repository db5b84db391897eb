package cli

import (
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

const (
	// readConcurrency is the number of calls in flight.
	readConcurrency = 16
	// readBatchSize is the limit of BatchGetRequest.Ids.
	readBatchSize = 1000
)

// readTargets returns the resource of each item, or nil. The reads may have different versions.
func (o *operator) readTargets(items []intentfile.Item) ([]*holdfastv1.Resource, error) {
	references := getReferences(items)
	if len(references) > readConcurrency { // Fewer take one round trip either way, and the previous release has no BatchGet.
		if resources, err := o.readInBatches(references); connect.CodeOf(err) != connect.CodeUnimplemented {
			return resources, err
		}
	}
	return o.readSingly(references)
}

func (o *operator) readInBatches(references []*holdfastv1.ResourceReference) ([]*holdfastv1.Resource, error) {
	idsByKind := map[string][]string{}
	for _, reference := range references {
		idsByKind[reference.Kind] = append(idsByKind[reference.Kind], reference.Id)
	}
	var mutex sync.Mutex
	found := map[intentfile.Name]*holdfastv1.Resource{}
	reads, ctx := errgroup.WithContext(o.command.Context())
	reads.SetLimit(readConcurrency)
	for kind, ids := range idsByKind {
		for unreadIDs := range slices.Chunk(ids, readBatchSize) {
			reads.Go(func() error {
				for len(unreadIDs) > 0 && ctx.Err() == nil {
					response, err := callAPI(o, o.client.Intent().BatchGet, &holdfastv1.BatchGetRequest{Kind: kind, Ids: unreadIDs})
					if err != nil {
						return err
					}
					mutex.Lock()
					for _, resource := range response.Resources {
						found[intentfile.Name{Kind: kind, ID: intentfile.GetResourceName(resource).ID}] = resource
					}
					mutex.Unlock()
					unreadIDs = response.UnreadIds
				}
				return ctx.Err()
			})
		}
	}
	err := reads.Wait()
	resources := make([]*holdfastv1.Resource, len(references))
	for index, reference := range references {
		resources[index] = found[intentfile.Name{Kind: reference.Kind, ID: reference.Id}]
	}
	return resources, err
}

func (o *operator) readSingly(references []*holdfastv1.ResourceReference) ([]*holdfastv1.Resource, error) {
	resources := make([]*holdfastv1.Resource, len(references))
	reads, ctx := errgroup.WithContext(o.command.Context())
	reads.SetLimit(readConcurrency)
	for index, reference := range references {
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
