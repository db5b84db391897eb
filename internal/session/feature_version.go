package session

import (
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// outdatedRefusalDelay paces an agent of the first release, which retries
	// within a second of any refusal. It is below that agent's snapshot timeout,
	// so the agent logs the refusal's detail.
	outdatedRefusalDelay = 2 * time.Second
	// outdatedRetention is how long a refused agent stays listed. It covers
	// the agent's next attempt, at this controller or another.
	outdatedRetention = 15 * time.Second
)

// Release is what an agent's Hello says about its software.
type Release struct {
	BuildVersion string
	// ProtocolVersion is the negotiated one.
	ProtocolVersion uint32
	// FeatureVersion is the highest that the agent supports.
	FeatureVersion uint32
}

// OutdatedAgent is an agent that was refused because it lacks the active feature version.
type OutdatedAgent struct {
	Hypervisor string
	Address    string
	Release    Release
	refusedAt  time.Time
}

func getRelease(hello *protocol.Hello) Release {
	const maxBuildVersionLength = 64
	version, _ := hello.NegotiateVersion()
	return Release{fmt.Sprintf("%.*s", maxBuildVersionLength, hello.BuildVersion), version, hello.SupportedFeatureVersion}
}

// getPhysicalNetworks bounds what one agent can add to the list of all agents.
func getPhysicalNetworks(hello *protocol.Hello) (names []string) {
	const maxCount, maxLength = 32, 255
	for _, name := range hello.PhysicalNetworks {
		if len(names) < maxCount && len(name) <= maxLength && utf8.ValidString(name) {
			names = append(names, name)
		}
	}
	return names
}

// SetFeatureVersion ends the sessions of the agents that lack featureVersion,
// and admits them no more. Call it before the first Publish or Reset at that
// version, so that no agent receives an entry that it cannot compile.
func (srv *Server) SetFeatureVersion(featureVersion uint32) {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	if featureVersion == srv.featureVersion {
		return
	}
	srv.featureVersion = featureVersion
	for _, c := range srv.sender.connections {
		if c.state != stateStandby && c.state != stateEnded && c.isOutdated() {
			c.end(c.recordOutdated())
		}
	}
}

func (c *connection) isOutdated() bool { return c.release.FeatureVersion < c.server.featureVersion }

// recordOutdated lists c's agent as outdated and returns its refusal. The caller holds Server.mutex.
func (c *connection) recordOutdated() *protocol.Refusal {
	srv := c.server
	srv.outdated[c.hypervisor] = OutdatedAgent{c.hypervisor, c.address, c.release, time.Now()}
	return &protocol.Refusal{
		Reason: protocol.Refusal_REASON_INVALID,
		Detail: fmt.Sprintf("the cluster is at feature version %d, and this agent supports up to %d: upgrade the agent; its table is kept",
			srv.featureVersion, c.release.FeatureVersion),
	}
}

// refuseOutdated keeps c's Hello open for outdatedRefusalDelay, with
// heartbeats and without an epoch. The caller holds Server.mutex.
func (c *connection) refuseOutdated() {
	refusal := c.recordOutdated()
	c.state, c.lastStatus = stateAcquiring, time.Now()
	time.AfterFunc(outdatedRefusalDelay, func() {
		c.server.mutex.Lock()
		defer c.server.mutex.Unlock()
		if c.state == stateAcquiring {
			c.refuse(refusal)
		}
	})
}

// ListOutdatedAgents returns the agents that were refused within outdatedRetention.
func (srv *Server) ListOutdatedAgents() []OutdatedAgent {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(srv.outdated, func(_ string, agent OutdatedAgent) bool { return now.Sub(agent.refusedAt) > outdatedRetention })
	return slices.Collect(maps.Values(srv.outdated))
}
