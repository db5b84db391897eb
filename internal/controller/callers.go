package controller

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// callersFileName is a file in the data directory with one identity per line.
const callersFileName = "callers"

// callerRegistry has the identities that have called this controller. It lets
// a revocation point out a misspelled name, and is neither replicated nor synced.
type callerRegistry struct {
	loadOnce   sync.Once
	identities sync.Map
	// renewalCheck is held while forgetRenewedCallers runs.
	renewalCheck sync.Mutex
}

func (c *controller) loadCallers() *sync.Map {
	c.callers.loadOnce.Do(func() {
		content, err := os.ReadFile(filepath.Join(c.config.DataDirectory, callersFileName))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			c.logger.Warn("cannot read the earlier callers", "error", err)
		}
		for line := range strings.Lines(string(content)) {
			c.callers.identities.Store(strings.TrimSuffix(line, "\n"), true)
		}
	})
	return &c.callers.identities
}

func (c *controller) recordCaller(caller *apiserver.Caller) {
	if _, isKnown := c.loadCallers().LoadOrStore(caller.Text, true); isKnown {
		return
	}
	file, err := os.OpenFile(filepath.Join(c.config.DataDirectory, callersFileName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteString(caller.Text + "\n")
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		c.logger.Warn("cannot record a new caller", "caller", caller.Text, "error", err)
	}
}

func (s peerService) FindCaller(_ context.Context, call *connect.Request[peerapi.FindCallerRequest]) (*connect.Response[peerapi.FindCallerResponse], error) {
	_, found := s.loadCallers().Load(call.Msg.Identity)
	response := &peerapi.FindCallerResponse{Found: found, Revoked: s.hasCaughtUp() && s.machine.GetSettings().IsRevoked(call.Msg.Identity)}
	for identity, expiry := range s.config.Credentials.ScanCallerExpiries {
		if identity.String() == call.Msg.Identity && !expiry.IsNear() {
			response.RenewalAgeMs = new(time.Since(expiry.HandshakeTime).Milliseconds())
		}
	}
	return connect.NewResponse(response), nil
}

// describeIdentity returns what a RevokeResponse says about the time before the call.
func (c *controller) describeIdentity(ctx context.Context, identity pki.Identity) (*holdfastv1.RevokeResponse, error) {
	if err := c.waitForRead(ctx); err != nil {
		return nil, err
	}
	response := &holdfastv1.RevokeResponse{}
	c.machine.Inspect(func(replica *intent.Snapshot) {
		response.WasRevoked = replica.GetSettings().IsRevoked(identity.String())
		response.Seen = identity.Role == pki.RoleAgent && replica.MayHaveHadAgent(identity.Name)
	})
	return response, nil
}

// findCaller completes response by the members' callers. It follows the commit,
// because its wait for a silent member would make concurrent calls conflict.
func (c *controller) findCaller(ctx context.Context, identity pki.Identity, response *holdfastv1.RevokeResponse) {
	ctx, cancel := context.WithTimeout(ctx, peers.ReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range c.node.GetStatus().Members {
		calls.Go(func() {
			answer, err := c.peers.GetClient(member).FindCaller(ctx, connect.NewRequest(&peerapi.FindCallerRequest{Identity: identity.String()}))
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				response.UnreachableControllers = append(response.UnreachableControllers, member.Name)
			} else if answer.Msg.Found {
				response.Seen = true
			}
		})
	}
	calls.Wait()
	slices.Sort(response.UnreachableControllers)
}

// startupRevocationTimeout is the time after its start for which a controller expects to catch up.
const startupRevocationTimeout = 2 * time.Second

// checkCallerBeforeCatchUp is for a call that is served before the replica knows the revocations. It
// waits for them briefly, and then asks the members. Without any that has caught up, it admits the caller.
func (c *controller) checkCallerBeforeCatchUp(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	caller := apiserver.GetCaller(ctx).Text
	for !c.hasCaughtUp() && time.Since(c.startedAt) < startupRevocationTimeout {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	isRevoked := c.machine.GetSettings().IsRevoked(caller)
	if !isRevoked && !c.hasCaughtUp() {
		ctx, cancel := context.WithTimeout(ctx, peers.ReportTimeout/2)
		defer cancel()
		isRevoked = slices.Contains(peers.CallMembers(c.node.GetStatus().Members, func(member consensus.Member) bool {
			answer, err := c.peers.GetClient(member).FindCaller(ctx, connect.NewRequest(&peerapi.FindCallerRequest{Identity: caller}))
			return err == nil && answer.Msg.Revoked
		}), true)
	}
	if isRevoked {
		return apiserver.NewRevocationError(caller)
	}
	return nil
}
