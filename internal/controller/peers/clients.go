// Package peers calls the other controllers, and through them the agents that they master.
package peers

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi/peerapiconnect"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

const (
	// ReportTimeout is how long a dead or paused member delays a status call.
	ReportTimeout = 500 * time.Millisecond
	// SuspectReportTimeout replaces it for a member that the failure detector suspects.
	SuspectReportTimeout = 100 * time.Millisecond
	// connectionTimeout bounds a dial, a handshake and an unanswered ping.
	connectionTimeout = 3 * time.Second
)

// Client calls one controller.
type Client = peerapiconnect.PeerServiceClient

// Config configures Clients.
type Config struct {
	LocalName string
	// Local serves the calls to this controller.
	Local         Client
	Credentials   *pki.Credentials
	DialerAdapter dial.DialerAdapter
	Node          *consensus.Node
	// GetHypervisorSnapshot returns the masterships of the local replica.
	GetHypervisorSnapshot func() *intent.Snapshot
}

// Clients keeps one HTTP/2 connection to each other member's API listener.
type Clients struct {
	config Config
	dialer dial.Dialer

	mutex   sync.Mutex
	remotes map[string]remotePeer
	// lastDirectProbes maps the name of each member whose calls are relayed to a time.Time.
	lastDirectProbes sync.Map
	// relayIndexes maps some of those names to an int, which selects the relay. 0 is the leader.
	relayIndexes sync.Map
}

type remotePeer struct {
	address   string
	transport *http.Transport
	client    Client
	public    api.ClusterServiceClient
	state     peerapiconnect.StateServiceClient
}

// NewClients connects to a member at the first call to it.
func NewClients(config Config) *Clients {
	return &Clients{config: config, dialer: config.DialerAdapter.Adapt(&net.Dialer{Timeout: connectionTimeout}), remotes: map[string]remotePeer{}}
}

// GetClient returns the client of member. That of this controller uses no connection.
func (p *Clients) GetClient(member consensus.Member) Client {
	if member.Name == p.config.LocalName {
		return p.config.Local
	}
	return p.getRemote(member).client
}

// GetPublicClient returns a client for the status methods of another controller, which admit a caller that is no member.
func (p *Clients) GetPublicClient(member consensus.Member) api.ClusterServiceClient {
	return p.getRemote(member).public
}

// GetStateClient returns the client for the state of another controller.
func (p *Clients) GetStateClient(member consensus.Member) peerapiconnect.StateServiceClient {
	return p.getRemote(member).state
}

// incarnationHeader has the origin and the cluster ID of the calling controller.
const incarnationHeader = "Holdfast-Incarnation"

// CheckIncarnation fails unless the call with header may be from the incarnation of local. Members keep their names
// and addresses across a forced quorum or a restore, but the versions and sessions of one incarnation mean nothing in another.
func CheckIncarnation(header http.Header, local *consensus.Node) error {
	var caller holdfastv1.LocalStatus
	_, _ = fmt.Sscanf(header.Get(incarnationHeader), "%d %q", &caller.Origin, &caller.ClusterId) // An earlier release states none.
	if caller.IsInOtherCluster(local.GetClusterID(), local.GetOrigin()) {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("it belongs to cluster %q, which is not the caller's incarnation of %q", local.GetClusterID(), caller.ClusterId))
	}
	return nil
}

// requireMembership fails the calls of a controller that is no member, each of which would leave a denial in an audit log. It sets incarnationHeader.
func (p *Clients) requireMembership(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !p.config.Node.IsPeer(p.config.LocalName) {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the calling controller %q is not a member", p.config.LocalName))
		}
		request.Header().Set(incarnationHeader, fmt.Sprintf("%d %q", p.config.Node.GetOrigin(), p.config.Node.GetClusterID()))
		return next(ctx, request)
	}
}

func (p *Clients) getRemote(member consensus.Member) remotePeer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remote := p.remotes[member.Name]
	if remote.address != member.APIAddress {
		transport := &http.Transport{
			DialContext:         dial.NewHTTPDialer(p.dialer),
			TLSClientConfig:     p.config.Credentials.NewClientConfig(member.Name),
			TLSHandshakeTimeout: connectionTimeout,
			ForceAttemptHTTP2:   true,
			MaxConnsPerHost:     1,
			IdleConnTimeout:     time.Minute,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
		}
		httpClient, url := &http.Client{Transport: transport}, "https://"+member.APIAddress
		remote = remotePeer{
			address: member.APIAddress, transport: transport, public: api.NewClusterServiceClient(httpClient, url),
			state: peerapiconnect.NewStateServiceClient(httpClient, url, connect.WithCodec(apiserver.BinaryCodec{})),
			client: peerapiconnect.NewPeerServiceClient(httpClient, url,
				connect.WithCodec(apiserver.BinaryCodec{}), connect.WithInterceptors(connect.UnaryInterceptorFunc(p.requireMembership))),
		}
		p.remotes[member.Name] = remote
	}
	return remote
}

// RetainMembers drops the clients of all controllers but members.
func (p *Clients) RetainMembers(members []consensus.Member) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, remote := range p.remotes {
		if _, found := FindMember(members, name); !found {
			remote.transport.CloseIdleConnections()
			delete(p.remotes, name)
			p.lastDirectProbes.Delete(name)
			p.relayIndexes.Delete(name)
		}
	}
}

// MemberReport is the answer of one member: either Report or Err is set.
type MemberReport struct {
	Member  consensus.Member
	Request *peerapi.GetReportRequest
	Report  *peerapi.Report
	Err     error
}

// OtherClusterError is the MemberReport.Err of a member that runs in another incarnation.
type OtherClusterError struct {
	Status            *holdfastv1.LocalStatus
	expectedClusterID string
}

func (e *OtherClusterError) Error() string {
	if e.Status.ClusterId == e.expectedClusterID {
		return fmt.Sprintf("it belongs to another cluster with the same ID %q", e.expectedClusterID)
	}
	return fmt.Sprintf("it belongs to cluster %q, expected %q", e.Status.ClusterId, e.expectedClusterID)
}

// GatherReports asks all members at once, and returns within ReportTimeout.
func (p *Clients) GatherReports(ctx context.Context, includeAgents bool) []MemberReport {
	return p.GatherReportsWith(ctx, ReportTimeout, func(string) *peerapi.GetReportRequest { return &peerapi.GetReportRequest{IncludeAgents: includeAgents} })
}

// GatherReportsForListing is GatherReports for a listing. A decision needs the reports of suspects too, so it must not use this.
func (p *Clients) GatherReportsForListing(ctx context.Context) []MemberReport {
	return p.GatherReportsWith(ctx, SuspectReportTimeout, func(string) *peerapi.GetReportRequest { return &peerapi.GetReportRequest{IncludeAgents: true} })
}

// GatherReportsWith sends each member the result of newRequest for its name. It waits for a suspected member only until suspectTimeout has passed.
func (p *Clients) GatherReportsWith(ctx context.Context, suspectTimeout time.Duration, newRequest func(name string) *peerapi.GetReportRequest) []MemberReport {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	status := p.config.Node.GetStatus()
	return CallMembers(status.Members, func(member consensus.Member) MemberReport {
		ctx, cancel := p.LimitCallToSuspect(ctx, member.Name, func() bool { return time.Since(start) >= suspectTimeout })
		defer cancel()
		request := newRequest(member.Name)
		response, err := p.GetClient(member).GetReport(ctx, connect.NewRequest(request))
		if err != nil {
			return MemberReport{Member: member, Err: explainPeerError(ctx, err)}
		}
		// A controller with an empty disk has no cluster of its own, only that in which it has found the members.
		clusterID := cmp.Or(status.ClusterID, status.MembersClusterID)
		if own := response.Msg.GetStatus(); own.IsInOtherCluster(clusterID, status.Origin) {
			return MemberReport{Member: member, Err: &OtherClusterError{own, clusterID}}
		}
		return MemberReport{Member: member, Request: request, Report: response.Msg}
	})
}

// CallMembers runs call for all members at once, and returns the results in their order.
func CallMembers[Result any](members []consensus.Member, call func(consensus.Member) Result) []Result {
	results := make([]Result, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() { results[index] = call(member) })
	}
	calls.Wait()
	return results
}

// CallMasters groups hypervisors by the master that the local replica records,
// and runs call for all groups at once. The group without a master gets nil.
// A call's context ends once a hypervisor of its group has left a suspected master.
func (p *Clients) CallMasters(ctx context.Context, hypervisors []string, call func(ctx context.Context, master Client, hypervisors []string)) {
	snapshot, members := p.config.GetHypervisorSnapshot(), p.config.Node.GetStatus().Members
	groups := map[string][]string{}
	for _, hypervisor := range hypervisors {
		master := snapshot.GetMastership(hypervisor).Controller
		groups[master] = append(groups[master], hypervisor)
	}
	var calls sync.WaitGroup
	for name, group := range groups {
		var master Client
		if member, found := FindMember(members, name); found {
			master = p.GetRelayingClient(member)
		}
		calls.Go(func() {
			ctx, cancel := p.LimitCallToSuspect(ctx, name, func() bool {
				current := p.config.GetHypervisorSnapshot()
				return slices.ContainsFunc(group, func(hypervisor string) bool { return current.GetMastership(hypervisor).Controller != name })
			})
			defer cancel()
			call(ctx, master, group)
		})
	}
	calls.Wait()
}

// FindMember returns the one of members that is called name.
func FindMember(members []consensus.Member, name string) (member consensus.Member, found bool) {
	position := slices.IndexFunc(members, func(member consensus.Member) bool { return member.Name == name })
	if position < 0 {
		return member, false
	}
	return members[position], true
}
