package client

import (
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// CheckEndpoints returns an error while two endpoints accept writes for different clusters, as after a quorum
// was forced on two survivors. The client then sends no call but those for a status, and suspends its watches, because the writes to one of them would be lost.
func (c *Client) CheckEndpoints() error {
	if err := c.pool.conflict.Load(); err != nil {
		return *err
	}
	return nil
}

// updateConflict compares the clusters of the endpoints that have a majority. It requires p.mutex.
func (p *pool) updateConflict() {
	serving := slices.DeleteFunc(slices.Clone(p.getEndpoints()), func(e *endpoint) bool {
		return !e.status.HasMajority() || e.getOpenConnection() == nil
	})
	for index, first := range serving {
		for _, second := range serving[:index] {
			if first.status.IsInOtherCluster(second.status.ClusterId, second.status.Origin) {
				p.conflict.Store(new(fmt.Errorf("the endpoints belong to two clusters that both accept writes: %s (%s) to %q, and %s (%s) to %q; stop the obsolete one, or correct the endpoints",
					second.status.Name, second.address, second.status.ClusterId, first.status.Name, first.address, first.status.ClusterId)))
				p.signalChange()
				return
			}
		}
	}
	p.conflict.Store(nil)
}

// findMember returns the member that the status of e lists at the address of other, or nil.
func (e *endpoint) findMember(other *endpoint) *holdfastv1.Member {
	for _, member := range e.status.GetMembers() {
		if member.ApiAddress == other.address {
			return member
		}
	}
	return nil
}

// mayDisagreeWith reports whether other may serve another cluster than e: as a seed that e does not list as a voter,
// or as a suspect. A majority that a forced quorum has made obsolete still lists the forced controller as a voter.
func (e *endpoint) mayDisagreeWith(other *endpoint) bool {
	member := e.findMember(other)
	return other.isSeed && !member.GetVoter() ||
		slices.ContainsFunc(e.status.GetSuspects(), func(suspect *holdfastv1.Suspect) bool { return suspect.Name == member.GetName() && !suspect.Recovering })
}

// isOtherClusterPending reports whether an endpoint that a controller has found in another cluster is still in its first probe. It requires p.mutex.
func (p *pool) isOtherClusterPending() bool {
	return slices.ContainsFunc(p.getEndpoints(), func(pending *endpoint) bool {
		return !pending.isProbed && slices.ContainsFunc(p.getEndpoints(), func(answered *endpoint) bool {
			return slices.Contains(answered.status.GetMembersInOtherCluster(), answered.findMember(pending).GetName())
		})
	})
}

// checkEndpoints is Client.CheckEndpoints, unless c asks for a status.
func (c *call) checkEndpoints() error {
	if !c.isApply() && (c.stubRequest.URL.Path == api.ClusterServiceGetStatusProcedure || c.stubRequest.URL.Path == api.ClusterServiceGetLocalStatusProcedure) {
		return nil
	}
	return c.client.CheckEndpoints()
}

// checkIncarnation returns the result of an attempt that has received response, unless its controller now belongs to another cluster.
func (a *attempt) checkIncarnation(response *http.Response) attemptResult {
	ctx, cancel := a.newContext()
	defer cancel()
	status, err := a.target.clusterStub.GetLocalStatus(ctx, connect.NewRequest(&holdfastv1.GetLocalStatusRequest{}))
	switch required := a.requiredIncarnation; {
	case err != nil && response.StatusCode == http.StatusOK:
		return attemptResult{outcome: outcomeRefused, err: err}
	case err == nil && status.Msg.IsInOtherCluster(required.ClusterId, required.Origin):
		return attemptResult{err: connect.NewError(connect.CodeOutOfRange, fmt.Errorf(
			"cluster %q has been restored or forced as %q during the wait, and may lack the version: read the resources", required.ClusterId, status.Msg.ClusterId))}
	}
	return attemptResult{stubResponse: response}
}
