package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	holdDown = 2 * time.Second
	// deliveryBound is the bound of P1.
	deliveryBound = 5 * time.Second
)

// world is a cluster and its hypervisors in one synctest bubble.
type world struct {
	t         *testing.T
	seed      uint64
	ctx       context.Context
	group     sync.WaitGroup
	logger    *slog.Logger
	authority *pki.Authority

	log         *replicatedLog
	logs        map[string]*replicatedLog
	controllers []*controller
	hypervisors []*hypervisor
	// hasDuplicateAgents says that two agents share an identity, which supersedes live sessions.
	hasDuplicateAgents bool
	// anomalyProbability is that of each of the loss, the duplication and the long delay of a datagram.
	anomalyProbability float64
	// hasBackups makes the controllers exchange their progress.
	hasBackups bool
	// hasCachedSwitches makes the agents hold their writes.
	hasCachedSwitches bool
	// warmUpDuration precedes the first fault of a random schedule.
	warmUpDuration time.Duration
}

// simulate runs test in a world with running controllers and no agents.
func simulate(t *testing.T, seed uint64, controllerCount int, test func(*world)) {
	t.Helper()
	simulateWorld(t, seed, controllerCount, false, test)
}

func simulateWorld(t *testing.T, seed uint64, controllerCount int, hasBackups bool, test func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		w := &world{
			t: t, seed: seed, hasBackups: hasBackups, ctx: ctx, authority: authority, logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			logs: map[string]*replicatedLog{"first": newReplicatedLog("first"), "second": newReplicatedLog("second")},
		}
		defer w.group.Wait()
		defer cancel()
		for _, log := range w.logs {
			log.append(nil)
		}
		w.log = w.logs["first"]
		for index := range controllerCount {
			name := fmt.Sprintf("controller-%d", index)
			w.controllers = append(w.controllers, &controller{world: w, name: name, credentials: w.issue(pki.RoleController, name)})
		}
		for _, c := range w.controllers {
			c.start(w.log)
			time.Sleep(1009 * time.Microsecond) // The controllers' timers do not coincide.
		}
		test(w)
	})
}

// newRandom returns numbers that depend only on the seed, stream and the virtual
// time, and not on the order in which goroutines run within one instant.
func (w *world) newRandom(stream string) *rand.Rand {
	return rand.New(rand.NewPCG(xxh3.HashStringSeed(stream, w.seed), uint64(time.Now().UnixNano())))
}

func (w *world) issue(role pki.Role, name string) *pki.Credentials {
	credentials, err := w.authority.Issue(pki.Identity{Role: role, Name: name})
	if err != nil {
		w.t.Fatal(err)
	}
	return credentials
}

func (w *world) getController(name string) *controller {
	index := slices.IndexFunc(w.controllers, func(c *controller) bool { return c.name == name })
	if index < 0 {
		w.t.Fatalf("there is no controller %q", name)
	}
	return w.controllers[index]
}

// rankControllers returns the controllers in h's order of preference.
func (w *world) rankControllers(h *hypervisor) (ranked []*controller) {
	seeds := slices.Clone(h.config.Controllers)
	for index := range seeds {
		seeds[index].Weight = 1
	}
	protocol.RankControllers(h.name, seeds)
	for _, seed := range seeds {
		ranked = append(ranked, w.getController(seed.Name))
	}
	return ranked
}

// apply commits one transaction and returns its version.
func (w *world) apply(operations ...*holdfastv1.Operation) uint64 {
	w.t.Helper()
	result := w.log.append(intent.NewTransactionCommand(intenttest.NewRequest(operations...))).Result
	if result.Error != nil {
		w.t.Fatal(result.Error)
	}
	return result.Version
}

func (w *world) waitUntil(timeout time.Duration, description string, condition func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("timeout after %s waiting until %s", timeout, description)
		}
	}
}

// waitForDelivery waits until hypervisors, or all, have a master and the log's current version.
func (w *world) waitForDelivery(timeout time.Duration, hypervisors ...*hypervisor) {
	w.t.Helper()
	if len(hypervisors) == 0 {
		hypervisors = w.hypervisors
	}
	version := w.log.append(intent.NewAcquireCommand()).Result.Version
	w.waitUntil(timeout, fmt.Sprintf("the switches have version %d", version), func() bool {
		return !slices.ContainsFunc(hypervisors, func(h *hypervisor) bool {
			status := h.agent.GetStatus()
			return status.Master == "" || status.Switch.Fence.Version < version || status.Switch.Fence.Cluster != w.log.clusterID
		})
	})
}
