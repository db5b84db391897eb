package peers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// An agent that is changing masters cannot answer, so a failed query is repeated.
	queryRetryTimeout  = 2 * time.Second
	queryRetryInterval = 50 * time.Millisecond
)

// SwitchReply is one agent's answer to a query. Error also covers the failure to ask it.
type SwitchReply struct {
	Hypervisor string
	*protocol.Reply
}

// QuerySwitches asks each of hypervisors through its master, and returns one
// reply for each, sorted by hypervisor. Every kind of query is idempotent.
func (p *Clients) QuerySwitches(ctx context.Context, kind protocol.Query_Kind, minVersion uint64, hypervisors []string) []SwitchReply {
	return p.RunQuery(ctx, &peerapi.QuerySwitchesRequest{Kind: kind, Hypervisors: hypervisors, MinVersion: minVersion, Nonce: NewQueryNonce()})
}

// NewQueryNonce returns a value for QuerySwitchesRequest.nonce.
func NewQueryNonce() uint64 { return rand.Uint64() | 1 }

// RunQuery is QuerySwitches for any request. Each master gets a copy with its own hypervisors.
func (p *Clients) RunQuery(ctx context.Context, query *peerapi.QuerySwitchesRequest) []SwitchReply {
	hypervisors := slices.Compact(slices.Sorted(slices.Values(query.Hypervisors)))
	var mutex sync.Mutex
	latest := make(map[string]*protocol.Reply, len(hypervisors))
	// runRound returns the hypervisors that failed and may have an agent. After a restore or a forced quorum, that has no master yet.
	runRound := func(pending []string) (failed []string) {
		snapshot := p.config.GetHypervisorSnapshot()
		p.CallMasters(ctx, pending, func(ctx context.Context, master Client, group []string) {
			request := proto.CloneOf(query)
			request.Hypervisors = group
			received, err := queryMaster(ctx, master, request)
			mutex.Lock()
			defer mutex.Unlock()
			for position, hypervisor := range group {
				if err != nil {
					latest[hypervisor] = &protocol.Reply{Error: err.Error(), IsOverloaded: apiserver.GetOutcome(err) == apiserver.ReasonOverloaded}
				} else {
					latest[hypervisor] = received[position]
				}
				if (master != nil || snapshot.MayHaveHadAgent(hypervisor)) && latest[hypervisor].Error != "" && !latest[hypervisor].DuplicateIdentity {
					failed = append(failed, hypervisor)
				}
			}
		})
		return failed
	}
	failed := runRound(hypervisors)
	for deadline := time.Now().Add(queryRetryTimeout); len(failed) > 0 && time.Now().Before(deadline) && wait.Sleep(ctx, queryRetryInterval) == nil; {
		failed = runRound(failed)
	}
	replies := make([]SwitchReply, len(hypervisors))
	for position, hypervisor := range hypervisors {
		replies[position] = SwitchReply{hypervisor, latest[hypervisor]}
	}
	return replies
}

func queryMaster(ctx context.Context, master Client, request *peerapi.QuerySwitchesRequest) ([]*protocol.Reply, error) {
	if master == nil {
		return nil, errors.New("no agent is connected")
	}
	response, err := master.QuerySwitches(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, fmt.Errorf("the agent's last master does not answer: %w", err)
	}
	if len(response.Msg.Replies) != len(request.Hypervisors) {
		return nil, fmt.Errorf("the master sent %d replies, expected %d", len(response.Msg.Replies), len(request.Hypervisors))
	}
	return response.Msg.Replies, nil
}
