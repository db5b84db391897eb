package floor

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/platform/precisetimer"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// sourceCount voters send a probe to each receiver, like an agent's master and its backup.
const sourceCount = 2

type voter struct {
	endpoint
	proposed       atomic.Int64
	proposalSignal chan struct{}
	// durable has each voter's last synced probe. It and committed belong to the receiving goroutine.
	durable   []int64
	committed int64
}

// RunVoter replicates the probes that arrive on socket, until ctx ends. index is that in config.Voters.
// It syncs a file in directory that has no name, so nothing remains of it.
func RunVoter(ctx context.Context, config Config, index int, socket *net.UDPConn, directory string) error {
	v := &voter{endpoint: endpoint{config, socket, index}, proposalSignal: make(chan struct{}, 1), durable: make([]int64, len(config.Voters))}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return v.syncProposals(ctx, directory) })
	group.Go(func() error { return v.receiveMessages(ctx, v.handleMessage) })
	return group.Wait()
}

func (v *voter) handleMessage(received message, _ netip.AddrPort) {
	switch {
	case received.Kind == kindProposal:
		v.crossLink(func() {
			v.proposed.Store(max(v.proposed.Load(), received.Sequence))
			wait.Signal(v.proposalSignal)
		})
	case received.Kind == kindDurable && int(received.Index) < len(v.durable):
		v.durable[received.Index] = max(v.durable[received.Index], received.Sequence)
		if majority := slices.Sorted(slices.Values(v.durable))[(len(v.durable)-1)/2]; majority > v.committed {
			v.announceCommit(majority)
		}
	}
}

// announceCommit sends to the receivers whose source this voter is. The sources change with each probe, so that all pairs are measured.
func (v *voter) announceCommit(sequence int64) {
	var targets []netip.AddrPort
	for index, address := range v.Receivers {
		if (sequence+int64(index+v.index))%int64(len(v.Voters)) < sourceCount {
			targets = append(targets, address)
		}
	}
	v.committed = sequence
	v.sendMessage(message{Kind: kindCommitted, Sequence: sequence}, targets...)
}

// crossLink calls deliver after half of Config.RoundTrip, without waiting for that.
func (v *voter) crossLink(deliver func()) {
	if v.RoundTrip == 0 {
		deliver()
		return
	}
	due := time.Now().Add(v.RoundTrip / 2)
	go func() {
		precisetimer.Sleep(time.Until(due))
		deliver()
	}()
}

func (v *voter) syncProposals(ctx context.Context, directory string) error {
	file, err := os.CreateTemp(directory, "floor-")
	if err != nil {
		return err
	}
	defer file.Close()
	block := make([]byte, 4096)
	// Overwriting an allocated block changes no metadata that fdatasync must write.
	writeBlock := func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, syscall.Fdatasync(int(file.Fd())))
	}
	if err := errors.Join(os.Remove(file.Name()), writeBlock()); err != nil {
		return err
	}
	for {
		select {
		case <-v.proposalSignal:
		case <-ctx.Done():
			return nil
		}
		sequence := v.proposed.Load()
		precisetimer.Sleep(v.SyncDelay)
		if err := writeBlock(); err != nil {
			return err
		}
		v.crossLink(func() { v.sendMessage(message{Kind: kindDurable, Sequence: sequence}, v.Voters...) })
	}
}
