package controller

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/transport/connlimit"
)

const (
	maxConcurrentReads = 4096
	maxWatches         = 1024
	maxApplyStreams    = 1024
	// maxNameListBytes limits a request that lists hypervisors or resources.
	maxNameListBytes = 8 << 20
	// maxConcurrentSwitchQueries is the number of Verify calls, and of flow listings, that ask agents at once.
	maxConcurrentSwitchQueries = 4
)

// callLimits bounds the API calls of a controller. Each class of calls has a pool
// of its own, so that status and maintenance work on an overloaded controller.
// journal/bounded-reads.md has the measurements.
type callLimits struct {
	writePool, streamPool, readPool, waitPool, statusPool, localStatusPool, maintenancePool apiserver.Pool
	watchPool, reportPool, peerWaitPool, peerQueryPool                                      apiserver.Pool

	// These gates each take at most a quarter of the cores, which leaves the rest to replication and deltas.
	scanGate, compileGate, watchGate *apiserver.Gate
	// lookupGate and waitGate admit the readers that compete with Apply for the lock of the state machine and of the session server.
	lookupGate, waitGate                *apiserver.Gate
	verifyGate, listingGate, backupGate *apiserver.Gate
}

func newCallLimits(maxConcurrentWrites int64) *callLimits {
	coreCount := min(2, max(1, runtime.GOMAXPROCS(0)/4))
	return &callLimits{
		writePool:       apiserver.Pool{MaxCalls: maxConcurrentWrites, MaxBytes: 64 << 20, IgnoresPressure: true},
		streamPool:      apiserver.Pool{MaxCalls: maxApplyStreams, MaxBytes: 32 << 20},
		readPool:        apiserver.Pool{MaxCalls: maxConcurrentReads, MaxBytes: 32 << 20, Limiter: rate.NewLimiter(5000, 256)},
		waitPool:        apiserver.Pool{MaxCalls: maxConcurrentReads, MaxBytes: 64 << 20, Limiter: rate.NewLimiter(5000, 256)},
		watchPool:       apiserver.Pool{MaxCalls: maxWatches, MaxBytes: 8 << 20},
		statusPool:      apiserver.Pool{MaxCalls: 512, MaxBytes: 2 << 20, Limiter: rate.NewLimiter(1000, 256)},
		localStatusPool: apiserver.Pool{MaxCalls: 512, MaxBytes: 2 << 20, Limiter: rate.NewLimiter(2000, 256)},
		maintenancePool: apiserver.Pool{MaxCalls: 256, MaxBytes: 32 << 20},
		reportPool:      apiserver.Pool{MaxCalls: 1024, MaxBytes: 2 << 20, Limiter: rate.NewLimiter(4000, 256)},
		peerWaitPool:    apiserver.Pool{MaxCalls: maxConcurrentReads, MaxBytes: 32 << 20},
		peerQueryPool:   apiserver.Pool{MaxCalls: 512, MaxBytes: 32 << 20},

		scanGate:    apiserver.NewGate("lists and dry runs", coreCount),
		compileGate: apiserver.NewGate("traces and desired tables", coreCount),
		watchGate:   apiserver.NewGate("watches", coreCount),
		lookupGate:  apiserver.NewGate("reads", 1),
		waitGate:    apiserver.NewGate("waits", coreCount),
		verifyGate:  apiserver.NewGate("verifications", maxConcurrentSwitchQueries),
		listingGate: apiserver.NewGate("flow listings", maxConcurrentSwitchQueries),
		backupGate:  apiserver.NewGate("backups", 2),
	}
}

// connectionLimits divides the process's file descriptors among its listeners.
type connectionLimits struct{ api, peer, agent, metrics connlimit.Limits }

func getConnectionLimits() (connectionLimits, error) {
	const minDescriptorCount = 128
	var descriptors unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
		return connectionLimits{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	if descriptors.Cur < minDescriptorCount {
		return connectionLimits{}, fmt.Errorf("the limit of open files is %d, expected at least %d", descriptors.Cur, minDescriptorCount)
	}
	// The reserve is for the log store, which keeps up to 1,000 files open, the checkpoints and the dialed connections.
	total := int(min(descriptors.Cur, 1<<20))
	available := total - min(total*3/8, 2048)
	api, peer, metrics := min(available/4, 4096), min(available/8, 1024), min(available/16, 256)
	agent := available - api - peer - metrics
	// A handshake costs about a millisecond, so each listener gets a quarter of the cores. The session server paces its own.
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(rate.Limit(250*min(runtime.GOMAXPROCS(0), 8)), 64) }
	return connectionLimits{
		api:     connlimit.Limits{MaxConnections: api, MaxUnprotected: api, MaxProtectedPerIdentity: api / 2, AcceptLimiter: newLimiter()},
		peer:    connlimit.Limits{MaxConnections: peer, MaxUnprotected: peer, MaxProtectedPerIdentity: 8, AcceptLimiter: newLimiter()},
		metrics: connlimit.Limits{MaxConnections: metrics, MaxUnprotected: metrics, MaxProtectedPerIdentity: 1},
		agent:   connlimit.Limits{MaxConnections: agent, MaxUnprotected: 4096, MaxProtectedPerIdentity: 8},
	}, nil
}
