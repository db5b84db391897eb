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
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const directProbeInterval = 100 * time.Millisecond

// RunDirectProbe calls each of services, by controller name, until ctx ends. The
// Go client avoids a controller that lags or is cut off, which is the one that
// could give a stale answer or fail to refuse. It reads the registers of
// RunProbe, which must start at the same time, with Get and, if includesLists is set, with List.
func RunDirectProbe(ctx context.Context, services map[string]holdfastv1connect.IntentServiceClient, includesLists bool) []history.RegisterCall {
	start := time.Now()
	calls := make([][]history.RegisterCall, len(services))
	var group sync.WaitGroup
	index := 0
	for controller, service := range services {
		own := &calls[index]
		direct := &directProber{prober: prober{index: probeClientCount + index}, controller: controller, service: service, includesLists: includesLists}
		group.Go(func() {
			for wait.Sleep(ctx, directProbeInterval) == nil {
				*own = append(*own, direct.sendDirectCall(ctx, int(time.Since(start)/registerLifetime)))
			}
		})
		index++
	}
	group.Wait()
	return slices.Concat(calls...)
}

type directProber struct {
	prober
	controller    string
	service       holdfastv1connect.IntentServiceClient
	includesLists bool
	callCount     int
}

func (p *directProber) sendDirectCall(ctx context.Context, generation int) history.RegisterCall {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	call := history.RegisterCall{
		Client: p.index, Controller: p.controller, Register: formatRegister(generation, rand.IntN(probeRegisterCount)), Sent: history.Now(),
	}
	p.callCount++
	switch {
	case p.callCount%3 == 0:
		call.Register = fmt.Sprintf("probe-%d-marker-%d-%d", generation, p.index, p.markerNumber)
		response, err := p.service.Apply(ctx, connect.NewRequest(&holdfastv1.ApplyRequest{Operations: []*holdfastv1.Operation{p.prepareWrite(&call)}}))
		if err == nil {
			call.Outcome, call.Version = history.Acknowledged, response.Msg.GetVersion()
			break
		}
		p.markerNumber++
		if IsRefusal(err) {
			call.Outcome = history.Refused
		}
	case p.callCount%3 == 1 && p.includesLists:
		p.listRegister(ctx, &call)
	default:
		readRegister(ctx, p.service, &call)
	}
	call.Returned = history.Now()
	return call
}

// listRegister reads the page that starts at the register, or at its successor if it does not exist.
func (p *directProber) listRegister(ctx context.Context, call *history.RegisterCall) {
	response, err := p.service.List(ctx, connect.NewRequest(&holdfastv1.ListRequest{
		Kind: "security_rule", SecurityGroup: history.ProbeGroup, PageToken: "security_rule/" + call.Register, PageSize: 1,
	}))
	if err != nil {
		return
	}
	call.Outcome = history.Acknowledged
	for _, resource := range response.Msg.GetResources() {
		if rule := resource.GetSecurityRule(); rule.GetId() == call.Register {
			call.Value, call.Version = rule.GetRemoteCidr(), resource.GetVersion()
		}
	}
}

// IsRefusal reports whether err has the detail holdfast.v1.Refused.
func IsRefusal(err error) bool {
	failure, found := errors.AsType[*connect.Error](err)
	return found && slices.ContainsFunc(failure.Details(), func(detail *connect.ErrorDetail) bool { return detail.Type() == "holdfast.v1.Refused" })
}
