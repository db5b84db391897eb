package peers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

// Two followers can lose their link while both reach the leader and keep their agents.
// The calls that ask for the agents' reports then go through the leader, or through another member if its release cannot relay.

// directProbeInterval is the least time between two checks of whether a member can be called directly again.
const directProbeInterval = time.Second

// relayingClient is a Client whose ListSwitchStates and WaitForSwitches go through the leader after a direct call has failed.
// GetReport never does, because its failure shows an operator the broken link.
type relayingClient struct {
	Client
	owner  *Clients
	member consensus.Member
}

// GetRelayingClient is GetClient for the reports of the member's agents.
func (p *Clients) GetRelayingClient(member consensus.Member) Client {
	return relayingClient{p.GetClient(member), p, member}
}

// ForwardCall calls method of the member called name, which was the relay_to of request.
func ForwardCall[Request, Response any](
	ctx context.Context, p *Clients, name string, request *Request,
	method func(Client, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*Response, error) {
	member, found := FindMember(p.config.Node.GetStatus().Members, name)
	if !found {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("relay_to %.80q is not a member", name))
	}
	response, err := method(p.GetClient(member), ctx, connect.NewRequest(request))
	if err != nil {
		return nil, connect.NewError(connect.CodeOf(err), fmt.Errorf("relay to %s: %w", name, err))
	}
	return response.Msg, nil
}

// GetStatusThroughLeader returns the status of the member called name, or nil if the leader does not relay it within ReportTimeout.
func (p *Clients) GetStatusThroughLeader(ctx context.Context, name string) *holdfastv1.LocalStatus {
	leader, isKnown := p.config.Node.GetLeader()
	if !isKnown || leader.Name == name || leader.Name == p.config.LocalName {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	response, err := p.GetClient(leader).GetReport(ctx, connect.NewRequest(&peerapi.GetReportRequest{RelayTo: name}))
	if err != nil {
		return nil
	}
	if local, status := p.config.Node.GetStatus(), response.Msg.GetStatus(); status.GetName() == name && !status.IsInOtherCluster(local.ClusterID, local.Origin) {
		return status
	}
	return nil
}

func (r relayingClient) ListSwitchStates(ctx context.Context, call *connect.Request[peerapi.ListSwitchStatesRequest]) (*connect.Response[peerapi.ListSwitchStatesResponse], error) {
	relay, relayIndex := r.findRelay(ctx)
	if relay == nil {
		response, err := r.Client.ListSwitchStates(ctx, call)
		return response, r.recordDirectCall(ctx, err)
	}
	request := call.Msg.CloneVT()
	request.RelayTo = r.member.Name
	response, err := relay.ListSwitchStates(ctx, connect.NewRequest(request))
	if err == nil && !response.Msg.IsRelayed {
		response, err = nil, errNotRelayed
	}
	return response, r.recordRelayedCall(ctx, relayIndex, err)
}

func (r relayingClient) WaitForSwitches(ctx context.Context, call *connect.Request[peerapi.WaitForSwitchesRequest]) (*connect.Response[peerapi.WaitForSwitchesResponse], error) {
	relay, relayIndex := r.findRelay(ctx)
	if relay == nil {
		response, err := r.Client.WaitForSwitches(ctx, call)
		return response, r.recordDirectCall(ctx, err)
	}
	request := call.Msg.CloneVT()
	request.RelayTo = r.member.Name
	response, err := relay.WaitForSwitches(ctx, connect.NewRequest(request))
	if err == nil && !response.Msg.IsRelayed {
		response, err = nil, errNotRelayed
	}
	return response, r.recordRelayedCall(ctx, relayIndex, err)
}

var errNotRelayed = errors.New("the release of the relaying member ignores relay_to")

// recordRelayedCall returns err, and selects the next relay after a failure. The leader reaches every running member, so only its release counts.
func (r relayingClient) recordRelayedCall(ctx context.Context, relayIndex int, err error) error {
	if errors.Is(err, errNotRelayed) || err != nil && relayIndex > 0 && !errors.Is(context.Cause(ctx), context.Canceled) {
		r.owner.relayIndexes.Store(r.member.Name, relayIndex+1)
	}
	return err
}

// recordDirectCall returns err. A call that its own caller has canceled says nothing about the link.
func (r relayingClient) recordDirectCall(ctx context.Context, err error) error {
	isCanceled := errors.Is(context.Cause(ctx), context.Canceled)
	if err != nil && !connect.IsWireError(err) && !isCanceled && r.member.Name != r.owner.config.LocalName {
		r.owner.lastDirectProbes.LoadOrStore(r.member.Name, time.Time{})
	}
	return err
}

// findRelay returns nil if the call should be direct. Otherwise it also probes the direct link, in the background.
func (r relayingClient) findRelay(ctx context.Context) (relay Client, relayIndex int) {
	probes, name := &r.owner.lastDirectProbes, r.member.Name
	lastProbe, hasFailed := probes.Load(name)
	if !hasFailed {
		return nil, 0
	}
	if time.Since(lastProbe.(time.Time)) >= directProbeInterval && probes.CompareAndSwap(name, lastProbe, time.Now()) {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ReportTimeout)
			defer cancel()
			if _, err := r.GetReport(ctx, connect.NewRequest(&peerapi.GetReportRequest{})); err == nil {
				probes.Delete(name)
				r.owner.relayIndexes.Delete(name)
			}
		}()
	}
	leader, isKnown := r.owner.config.Node.GetLeader()
	if !isKnown || leader.Name == name || leader.Name == r.owner.config.LocalName {
		return nil, 0
	}
	stored, _ := r.owner.relayIndexes.Load(name)
	relays := []consensus.Member{leader}
	if relayIndex, _ = stored.(int); relayIndex > 0 {
		for _, member := range r.owner.config.Node.GetStatus().Members {
			if member.Name != leader.Name && member.Name != name && member.Name != r.owner.config.LocalName {
				relays = append(relays, member)
			}
		}
	}
	relayIndex %= len(relays)
	return r.owner.GetClient(relays[relayIndex]), relayIndex
}
