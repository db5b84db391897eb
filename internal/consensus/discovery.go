package consensus

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/consensus/transport"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	discoveryInterval = 200 * time.Millisecond
	// seedCheckInterval applies while the replica has a leader, to a seed that is no member's peer address.
	seedCheckInterval = 5 * time.Second
	// quorumLossDelay exceeds the time in which a leader without a quorum steps down, and its followers forget it.
	quorumLossDelay = 1500 * time.Millisecond
)

// runDiscovery asks seed for the membership while the replica cannot find its cluster. Otherwise
// it checks a seed that the membership lacks, which may be another name of a member, or left over.
func (n *Node) runDiscovery(seed string) {
	var checkedAt time.Time
	for isRunning := true; isRunning; isRunning = wait.Sleep(n.ctx, discoveryInterval) == nil {
		if isSearching, _ := query(n, n.replica.IsSearching); isSearching {
			n.askSeed(seed)
			continue
		}
		isListed, _ := query(n, func() bool { return n.replica.HasPeerAddress(seed) })
		if isListed {
			n.silentSeeds.Delete(seed)
		} else if time.Since(checkedAt) >= seedCheckInterval {
			n.checkSeed(seed)
			checkedAt = time.Now()
		}
	}
}

func (n *Node) askSeed(seed string) {
	report, err := n.transport.Discover(seed)
	if err != nil {
		n.config.Logger.Debug("seed did not answer", "seed", seed, "error", err)
		return
	}
	n.submit(func() { n.replica.ReportDiscovery(seed, report.ClusterId, report.Membership) })
}

func (n *Node) checkSeed(seed string) {
	_, err := n.transport.Discover(seed)
	if err == nil {
		n.silentSeeds.Delete(seed)
		return
	}
	if _, wasSilent := n.silentSeeds.Swap(seed, true); !wasSilent && n.ctx.Err() == nil {
		n.config.Logger.Warn("an address in peers is no member's and does not answer; a recovery after a power cut may wait for it", "address", seed, "error", err)
	}
}

// ListSilentSeeds returns the Seeds that are no member's peer address and do not answer.
func (n *Node) ListSilentSeeds() []string {
	return slices.DeleteFunc(slices.Clone(n.config.Seeds), func(seed string) bool {
		_, isSilent := n.silentSeeds.Load(seed)
		return !isSilent
	})
}

// shouldReplaceDirectory reports whether the failure to load the data directory is best repaired by rejoining with an empty one.
// A file system with checksums reports corruption as a read error, and so does a bad sector. But that
// error may also be transient, or affect every member, so the content is given up only while others have a quorum.
func (n *Node) shouldReplaceDirectory(err error) bool {
	if errors.Is(err, logstore.ErrOpenAbandoned) {
		return false
	}
	if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.EBADMSG) {
		return errors.Is(err, ErrCorrupt)
	}
	time.Sleep(quorumLossDelay) // Until then, a leader may still count this member's previous process.
	return slices.ContainsFunc(n.config.Seeds, func(seed string) bool {
		report, _ := transport.QueryMember(n.config.Credentials, n.config.DialerAdapter, &schema.Member{PeerAddress: seed}, memberQueryTimeout)
		return report.GetHasLeader() && report.Membership.FindMember(n.config.Name) != nil && n.isMajorityRunning(report)
	})
}

// isMajorityRunning reports whether a majority of the voters of report answers now, without this member.
// A leader that has stalled can claim to lead for any time after it lost its quorum.
func (n *Node) isMajorityRunning(report *schema.Report) bool {
	reports, _ := queryMembers(n.config.Credentials, n.config.DialerAdapter, n.config.Name, report.Membership.ListPeers())
	return schema.HasMajority(report.Membership.GetVoterSets(), func(id uint64) bool {
		return slices.ContainsFunc(reports, func(other *schema.Report) bool { return other.ClusterId == report.ClusterId && other.RunningId == id })
	})
}
