package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	probeClientCount   = 4
	probeRegisterCount = 2
	probeInterval      = 50 * time.Millisecond
	probeTimeout       = 2 * time.Second
	// registerLifetime bounds the history of one register, because checking it
	// takes memory quadratic in its length.
	registerLifetime = time.Minute
)

// NewProbeSetup returns the transaction that must precede RunProbe.
func NewProbeSetup() []*holdfastv1.Operation {
	return []*holdfastv1.Operation{newGroupPut(history.ProbeTenant, history.ProbeGroup)}
}

// RunProbe reads, writes and conditionally writes a few contended registers,
// about 80 times per second, until ctx ends, and returns what it observed.
// Unlike the main load it abandons a refused write, which must never appear.
func RunProbe(ctx context.Context, api *client.Client) []history.RegisterCall {
	start := time.Now()
	calls := make([][]history.RegisterCall, probeClientCount)
	var group sync.WaitGroup
	for index := range calls {
		group.Go(func() {
			prober := &prober{api: api, index: index, versions: map[string]uint64{}}
			// The clients' ticks coincide, so that their calls overlap.
			ticker := time.NewTicker(probeInterval)
			defer ticker.Stop()
			for ctx.Err() == nil {
				calls[index] = append(calls[index], prober.sendCall(ctx, int(time.Since(start)/registerLifetime)))
				select {
				case <-ticker.C:
				case <-ctx.Done():
				}
			}
		})
	}
	group.Wait()
	return slices.Concat(calls...)
}

// prober is one sequential client.
type prober struct {
	api        *client.Client
	index      int
	writeCount int
	// markerNumber names a register that only this client writes. It advances
	// after a refusal, so that no later write can hide a refused one.
	markerNumber int
	versions     map[string]uint64 // The last version seen of each register.
}

func (p *prober) sendCall(ctx context.Context, generation int) history.RegisterCall {
	// A call that has started runs to its end, which determines its outcome.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	call := history.RegisterCall{
		Client: p.index, Register: formatRegister(generation, rand.IntN(probeRegisterCount)), Sent: history.Now(),
	}
	switch percent := rand.IntN(100); {
	case percent < 45:
		readRegister(ctx, p.api.Intent(), &call)
	case percent < 70:
		call.Conditional, call.ExpectedVersion = true, p.versions[call.Register]
		p.writeRegister(ctx, &call)
	case percent < 85:
		p.writeRegister(ctx, &call)
	default:
		call.Register = fmt.Sprintf("probe-%d-marker-%d-%d", generation, p.index, p.markerNumber)
		p.writeRegister(ctx, &call)
		if call.Outcome == history.Refused {
			p.markerNumber++
		}
	}
	call.Returned = history.Now()
	if call.Outcome == history.Acknowledged {
		p.versions[call.Register] = call.Version
	}
	return call
}

func formatRegister(generation, number int) string {
	return fmt.Sprintf("probe-%d-register-%d", generation, number)
}

func readRegister(ctx context.Context, service holdfastv1connect.IntentServiceClient, call *history.RegisterCall) {
	response, err := service.Get(ctx, connect.NewRequest(&holdfastv1.GetRequest{Kind: "security_rule", Id: call.Register}))
	switch {
	case err == nil:
		resource := response.Msg.GetResource()
		call.Outcome, call.Value, call.Version = history.Acknowledged, resource.GetSecurityRule().GetRemoteCidr(), resource.GetVersion()
	case connect.CodeOf(err) == connect.CodeNotFound:
		call.Outcome = history.Acknowledged
	}
}

// prepareWrite makes call a write of a unique value, and returns its operation.
func (p *prober) prepareWrite(call *history.RegisterCall) *holdfastv1.Operation {
	p.writeCount++
	call.Write, call.Value = true, entry.IP((p.index+1)<<24|p.writeCount).String()+"/32"
	operation := newRulePut(&holdfastv1.SecurityRule{
		Id: call.Register, SecurityGroup: history.ProbeGroup, Direction: "ingress", Protocol: "any", RemoteCidr: call.Value,
	})
	if call.Conditional {
		operation.ExpectedVersion = new(call.ExpectedVersion)
	}
	return operation
}

func (p *prober) writeRegister(ctx context.Context, call *history.RegisterCall) {
	var err error
	call.Version, err = p.api.Apply(ctx, client.NewApplyRequest(p.prepareWrite(call)))
	call.Outcome = ClassifyOutcome(err)
}

// ClassifyOutcome returns the outcome of a client.Client.Apply call that returned err.
func ClassifyOutcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Acknowledged
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.Unknown
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	}
	return history.Rejected
}
