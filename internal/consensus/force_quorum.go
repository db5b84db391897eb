package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/consensus/transport"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

const memberQueryTimeout = 3 * time.Second

var (
	// ErrWorseLog reports that ForceQuorum would lose writes that another member may hold.
	ErrWorseLog = replica.ErrWorseLog
	// ErrHasQuorum reports that ForceQuorum would split a cluster that works.
	ErrHasQuorum = errors.New("the cluster has a quorum")
	// ErrOtherIncarnation reports that ForceQuorum would compete with a quorum that was forced, or a backup that was restored, on another member.
	ErrOtherIncarnation = errors.New("another incarnation exists")
)

// ForceOptions describes a forced quorum.
type ForceOptions struct {
	// ClusterID names the new incarnation and must differ from the old one.
	ClusterID string
	// Credentials, if set, are a controller's. The running members are then asked for their logs.
	Credentials *pki.Credentials
	// DialerAdapter is as in Config.
	DialerAdapter dial.DialerAdapter
	// LostNames are members whose recorded logs no longer exist.
	LostNames []string
	// Command, if set, is committed as the first entry of the new incarnation.
	Command []byte
	// NewMachine, if set, returns an empty machine. The new incarnation then starts from its checkpoint, and reuses no index of a lost entry.
	NewMachine func(Provenance) SkippingMachine
	// RuntimeDirectory is as in Config. It is only read.
	RuntimeDirectory string
}

// ForceQuorum makes the stopped member that owns the data directory the only voter
// of a new incarnation, and commits its whole log. The other members stay registered:
// each rejoins, in its former role, once it is started with an empty data directory.
//
// It fails, and changes nothing, if a running member has a leader or belongs to another incarnation, or if
// one has a better log, or reported one before this member stopped. It returns the members that did not answer now.
func ForceQuorum(dataDirectoryPath string, options ForceOptions) (silentNames []string, err error) {
	if err := validateClusterID(options.ClusterID); err != nil {
		return nil, err
	}
	evidence := readReleaseEvidence(vfs.Default, dataDirectoryPath, options.RuntimeDirectory)
	err = rewriteDataDirectory(dataDirectoryPath, dataDirectoryPath, func(directory *dataDirectory) (*replica.Write, error) {
		write, err := replica.ForceQuorum(directory.disk, options.ClusterID, replica.NewID(rand.Uint64()))
		if err != nil {
			return nil, err
		}
		if options.Command != nil {
			write.AppendCommitted(schema.NewCommandEntry(schema.EntryHeader{UnixNano: time.Now().UnixNano()}, options.Command))
		}
		for _, name := range options.LostNames {
			// A member that was added after the end of this log can have reported its own.
			if write.Membership.FindMember(name) == nil && !slices.ContainsFunc(directory.disk.State.BetterLogs, func(log *schema.LogEnd) bool { return log.Name == name }) {
				return nil, fmt.Errorf("lost member %q does not exist", name)
			}
		}
		var reports []*schema.Report
		reports, silentNames = queryMembers(options.Credentials, options.DialerAdapter, directory.disk.State.Name, write.Membership.Members)
		for _, report := range reports {
			if report.ClusterId != directory.disk.State.ClusterId || report.Membership.HasOtherOrigin(directory.disk.Membership.Origin) {
				return nil, newOtherIncarnationError(report, directory.disk.State.ClusterId)
			}
			if report.IsLeader {
				return nil, fmt.Errorf("%w: %s is its leader", ErrHasQuorum, report.Name)
			}
			if report.HasLeader {
				return nil, fmt.Errorf("%w: %s follows a leader", ErrHasQuorum, report.Name)
			}
		}
		if err := replica.CheckBestLog(directory.disk, reports, options.LostNames); err != nil || options.NewMachine == nil {
			return write, err
		}
		provenance, err := directory.loadProvenance(evidence)
		if err != nil {
			return nil, err
		}
		return write, directory.skipIndexes(write, options.NewMachine(provenance))
	})
	if errors.Is(err, errUnknownRewrite) {
		err = fmt.Errorf("%w; repeat the command here with a new cluster ID, or never start a controller on %s if you force the quorum elsewhere", err, dataDirectoryPath)
	}
	return silentNames, err
}

// newOtherIncarnationError advises nothing that discards a disk, because either incarnation may be the later one.
func newOtherIncarnationError(other *schema.Report, ownClusterID string) error {
	return fmt.Errorf("%w: %s runs in cluster %q with a log that ends at index %d, and this controller belongs to %q. "+
		"If that cluster is obsolete, stop %s and repeat the command. If a quorum has already been forced there, do not force another",
		ErrOtherIncarnation, other.Name, other.ClusterId, other.LastIndex, ownClusterID, other.Name)
}

// queryMembers returns the reports of the other members that run in any incarnation, and the names of the rest.
func queryMembers(credentials *pki.Credentials, adapter dial.DialerAdapter, ownName string, members []*schema.Member) (reports []*schema.Report, silentNames []string) {
	members = slices.DeleteFunc(slices.Clone(members), func(member *schema.Member) bool { return member.Name == ownName })
	answers := make([]*schema.Report, len(members))
	var group sync.WaitGroup
	for i, member := range members {
		if credentials != nil {
			// A member that cannot be reached is reported as silent.
			group.Go(func() {
				answers[i], _ = transport.QueryMember(credentials, adapter, member, memberQueryTimeout)
			})
		}
	}
	group.Wait()
	for i, answer := range answers {
		// The previous release answers without a name and without the end of its log.
		if answer.GetName() == members[i].Name && answer.ClusterId != "" {
			reports = append(reports, answer)
		} else {
			silentNames = append(silentNames, members[i].Name)
		}
	}
	return reports, silentNames
}
