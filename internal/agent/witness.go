package agent

import (
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// witness tells controllers which log the switch has followed, and how far that
// log went. After a power cut, this lets them detect disks that are old copies.
type witness struct {
	target vswitch.Switch

	mutex   sync.Mutex
	receipt []byte
}

func (w *witness) setReceipt(receipt []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.receipt = receipt
}

func (w *witness) fillProbe(probe *protocol.Probe) {
	fence := w.target.GetState().Fence
	w.mutex.Lock()
	defer w.mutex.Unlock()
	probe.SwitchVersion, probe.SwitchHistory, probe.Receipt = fence.Version, uint64(fence.History), w.receipt
}
