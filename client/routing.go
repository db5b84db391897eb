package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// verdict is what the controllers' failure detector says about an endpoint.
type verdict int32

const (
	verdictNone verdict = iota
	// verdictRecovering is a controller that appears healthy again, during its hold-down.
	verdictRecovering
	verdictFailing
)

func (e *endpoint) getVerdict() verdict { return verdict(e.verdict.Load()) }

// getRank returns the health, lowered by the verdict.
func (e *endpoint) getRank() health {
	switch e.getVerdict() {
	case verdictFailing:
		return min(e.getHealth(), healthSilent)
	case verdictRecovering:
		return min(e.getHealth(), healthDegraded)
	}
	return e.getHealth()
}

// watchRouting passes the controller's updates to owner until the stream ends. While there
// is no stream, the probes supply the same data.
func (e *endpoint) watchRouting(ctx context.Context, owner *pool) {
	stream, err := e.clusterStub.WatchRouting(ctx, connect.NewRequest(&holdfastv1.WatchRoutingRequest{}))
	if err == nil {
		for stream.Receive() {
			owner.recordRouting(e, stream.Msg())
		}
		_ = stream.Close() // The stream has ended already.
	}
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	e.isRoutingStreamed = false
	e.hasWatch.Store(false)
}

func (p *pool) recordRouting(source *endpoint, routing *holdfastv1.Routing) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	source.routing, source.isRoutingStreamed = routing, true
	p.updateRouting()
}

// updateRouting derives the leader and the verdicts from what the connected
// controllers last said, and wakes the calls if anything changed. It requires p.mutex.
func (p *pool) updateRouting() {
	var latest *holdfastv1.Routing
	sources := slices.DeleteFunc(slices.Clone(p.getEndpoints()), func(e *endpoint) bool { return e.getHealth() == healthDisconnected })
	for _, source := range sources {
		if source.routing.GetLeader() != "" && source.routing.GetTerm() >= latest.GetTerm() {
			latest = source.routing
		}
	}
	// A paused controller's last message may be outdated, so a failing one can report only itself.
	isFailing := func(e *endpoint) bool { return findVerdict(e, sources) == verdictFailing }
	trusted := slices.DeleteFunc(slices.Clone(sources), isFailing)
	hasChanged := false
	for _, candidate := range p.getEndpoints() {
		current := findVerdict(candidate, trusted)
		if slices.Contains(sources, candidate) {
			current = max(current, findVerdict(candidate, []*endpoint{candidate}))
		}
		hasChanged = candidate.verdict.Swap(int32(current)) != int32(current) || hasChanged
		if latest != nil && candidate.member.Load().GetName() == latest.GetLeader() {
			p.leader.Store(candidate)
			hasChanged = p.leaderTerm.Swap(latest.GetTerm()) != latest.GetTerm() || hasChanged
		}
	}
	if hasChanged {
		p.signalChange()
	}
}

// findVerdict returns the worst verdict of any of sources on subject.
func findVerdict(subject *endpoint, sources []*endpoint) verdict {
	worst := verdictNone
	for _, source := range sources {
		for _, suspect := range source.routing.GetSuspects() {
			if suspect.GetName() != subject.member.Load().GetName() {
				continue
			}
			if !suspect.GetRecovering() {
				return verdictFailing
			}
			worst = verdictRecovering
		}
	}
	return worst
}

// isAvoided reports whether e is failing while another endpoint answers. It then
// gets no calls, and loses those in progress. A verdict never leaves a call without an endpoint.
func (p *pool) isAvoided(e *endpoint) bool {
	return e.getVerdict() == verdictFailing &&
		slices.ContainsFunc(p.getEndpoints(), func(other *endpoint) bool { return other.getRank() >= healthDegraded })
}

// getChangeSignal returns a channel that is closed when the leader, a verdict or a probe's result next changes.
func (p *pool) getChangeSignal() <-chan struct{} { return *p.changeSignal.Load() }

func (p *pool) signalChange() { close(*p.changeSignal.Swap(new(make(chan struct{})))) }
