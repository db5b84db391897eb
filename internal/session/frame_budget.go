package session

import (
	"fmt"
	"io"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// A frame's first uncountedFrameBytes are free, so that probes take no lock.
	uncountedFrameBytes = 16 << 10
	// The connections of one agent may always hold guaranteedFrameBytes, and up to maxAgentFrameBytes
	// while those of all agents hold at most maxTotalFrameBytes.
	guaranteedFrameBytes = 1 << 20
	maxAgentFrameBytes   = protocol.MaxAgentFrameSize + guaranteedFrameBytes
	maxTotalFrameBytes   = 2 * maxAgentFrameBytes

	// A connection keeps its last Probe. An agent's has at most 16 problems and about 30 KiB.
	maxProbeBytes        = 128 << 10
	maxProbeProblemCount = 256
)

// frameBudget bounds the bytes of the frames that a server is receiving. Its zero value is empty.
type frameBudget struct {
	mutex        sync.Mutex
	totalBytes   int
	byHypervisor map[string]int
}

// addBytes takes a negative byteCount to release bytes, which never fails.
func (b *frameBudget) addBytes(hypervisor string, byteCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	own, total := b.byHypervisor[hypervisor]+byteCount, b.totalBytes+byteCount
	if byteCount > 0 && (own > maxAgentFrameBytes || own > guaranteedFrameBytes && total > maxTotalFrameBytes) {
		return fmt.Errorf("incomplete frames hold %d bytes of this agent and %d of all, expected at most %d and %d", own, total, maxAgentFrameBytes, maxTotalFrameBytes)
	}
	if b.byHypervisor == nil {
		b.byHypervisor = map[string]int{}
	}
	b.byHypervisor[hypervisor], b.totalBytes = own, total
	if own == 0 {
		delete(b.byHypervisor, hypervisor)
	}
	return nil
}

// budgetedReader charges what it reads to a frameBudget until release.
type budgetedReader struct {
	source                  io.Reader
	budget                  *frameBudget
	hypervisor              string
	readBytes, chargedBytes int
}

func (r *budgetedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.readBytes += count
	if r.readBytes > uncountedFrameBytes {
		if err := r.budget.addBytes(r.hypervisor, count); err != nil {
			return 0, err
		}
		r.chargedBytes += count
	}
	return count, err
}

// release follows each frame, and the end of the connection.
func (r *budgetedReader) release() {
	if r.chargedBytes > 0 {
		_ = r.budget.addBytes(r.hypervisor, -r.chargedBytes)
	}
	r.readBytes, r.chargedBytes = 0, 0
}

func decodeProbe(payload []byte) (*protocol.Probe, error) {
	if len(payload) > maxProbeBytes {
		return nil, fmt.Errorf("a probe has %d bytes, expected at most %d", len(payload), maxProbeBytes)
	}
	probe := &protocol.Probe{}
	err := probe.UnmarshalVT(payload)
	if count := len(probe.Health.GetProblems()); count > maxProbeProblemCount {
		return nil, fmt.Errorf("a probe has %d problems, expected at most %d", count, maxProbeProblemCount)
	}
	return probe, err
}
