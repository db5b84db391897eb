package controller

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi/peerapiconnect"
	"github.com/nalora-cloud/holdfast/internal/dial"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

const (
	// reportTimeout is how long a dead or paused member delays a status call.
	reportTimeout = 500 * time.Millisecond
	// suspectReportTimeout replaces it for a member that the failure detector suspects.
	suspectReportTimeout = 100 * time.Millisecond
	// connectionTimeout bounds a dial, a handshake and an unanswered ping.
	connectionTimeout = 3 * time.Second
)

type peerClient = peerapiconnect.PeerServiceClient

// peerClients keeps one HTTP/2 connection to each other member's API listener.
type peerClients struct {
	localName   string
	credentials *pki.Credentials
	local       peerClient
	dialer      dial.Dialer

	mutex   sync.Mutex
	remotes map[string]remotePeer
}

type remotePeer struct {
	address   string
	transport *http.Transport
	client    peerClient
}

func newPeerClients(localName string, credentials *pki.Credentials, local peerClient, adapter dial.DialerAdapter) *peerClients {
	dialer := adapter.Adapt(&net.Dialer{Timeout: connectionTimeout})
	return &peerClients{localName: localName, credentials: credentials, local: local, dialer: dialer, remotes: map[string]remotePeer{}}
}

// getClient returns the client of member. That of this controller uses no connection.
func (p *peerClients) getClient(member consensus.Member) peerClient {
	if member.Name == p.localName {
		return p.local
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remote := p.remotes[member.Name]
	if remote.address != member.APIAddress {
		transport := &http.Transport{
			DialContext:         dial.NewHTTPDialer(p.dialer),
			TLSClientConfig:     p.credentials.NewClientConfig(member.Name),
			TLSHandshakeTimeout: connectionTimeout,
			ForceAttemptHTTP2:   true,
			MaxConnsPerHost:     1,
			IdleConnTimeout:     time.Minute,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
		}
		remote = remotePeer{member.APIAddress, transport, peerapiconnect.NewPeerServiceClient(
			&http.Client{Transport: transport}, "https://"+member.APIAddress, connect.WithCodec(apiserver.BinaryCodec{}))}
		p.remotes[member.Name] = remote
	}
	return remote.client
}

// retainMembers drops the clients of all controllers but members.
func (p *peerClients) retainMembers(members []consensus.Member) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, remote := range p.remotes {
		if _, found := findMember(members, name); !found {
			remote.transport.CloseIdleConnections()
			delete(p.remotes, name)
		}
	}
}

// memberReport is the answer of one member: either report or err is set.
type memberReport struct {
	member consensus.Member
	report *peerapi.Report
	err    error
}

// gatherReports asks all members at once, and returns within reportTimeout.
func (c *controller) gatherReports(ctx context.Context, includeAgents bool) []memberReport {
	return c.gatherReportsWithin(ctx, includeAgents, reportTimeout)
}

// gatherReportsPromptly is gatherReports for a listing. A decision needs the reports of suspects too, so it must not use this.
func (c *controller) gatherReportsPromptly(ctx context.Context) []memberReport {
	return c.gatherReportsWithin(ctx, true, suspectReportTimeout)
}

// gatherReportsWithin waits for a suspected member only until suspectTimeout has passed.
func (c *controller) gatherReportsWithin(ctx context.Context, includeAgents bool, suspectTimeout time.Duration) []memberReport {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	status := c.node.GetStatus()
	return callMembers(status.Members, func(member consensus.Member) memberReport {
		ctx, cancel := c.limitCallToSuspect(ctx, member.Name, func() bool { return time.Since(start) >= suspectTimeout })
		defer cancel()
		response, err := c.peers.getClient(member).GetReport(ctx, connect.NewRequest(&peerapi.GetReportRequest{IncludeAgents: includeAgents}))
		if err != nil {
			return memberReport{member: member, err: explainPeerError(ctx, err)}
		}
		if clusterID := response.Msg.GetStatus().GetClusterId(); clusterID != "" && clusterID != status.ClusterID {
			return memberReport{member: member, err: fmt.Errorf("it belongs to cluster %q, expected %q", clusterID, status.ClusterID)}
		}
		return memberReport{member: member, report: response.Msg}
	})
}

// callMembers runs call for all members at once, and returns the results in their order.
func callMembers[Result any](members []consensus.Member, call func(consensus.Member) Result) []Result {
	results := make([]Result, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() { results[index] = call(member) })
	}
	calls.Wait()
	return results
}

// callMasters groups hypervisors by the master that the local replica records,
// and runs call for all groups at once. The group without a master gets nil.
// A call's context ends once a hypervisor of its group has left a suspected master.
func (c *controller) callMasters(ctx context.Context, hypervisors []string, call func(ctx context.Context, master peerClient, hypervisors []string)) {
	snapshot, members := c.machine.GetHypervisorSnapshot(), c.node.GetStatus().Members
	groups := map[string][]string{}
	for _, hypervisor := range hypervisors {
		master := snapshot.GetMastership(hypervisor).Controller
		groups[master] = append(groups[master], hypervisor)
	}
	var calls sync.WaitGroup
	for name, group := range groups {
		var master peerClient
		if member, found := findMember(members, name); found {
			master = c.peers.getClient(member)
		}
		calls.Go(func() {
			ctx, cancel := c.limitCallToSuspect(ctx, name, func() bool {
				current := c.machine.GetHypervisorSnapshot()
				return slices.ContainsFunc(group, func(hypervisor string) bool { return current.GetMastership(hypervisor).Controller != name })
			})
			defer cancel()
			call(ctx, master, group)
		})
	}
	calls.Wait()
}
