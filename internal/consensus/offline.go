package consensus

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// errUnknownRewrite marks a failure from the write of the log on. A write whose sync has failed may still be read back.
var errUnknownRewrite = errors.New("the change may have been stored despite an error")

// CreateOptions describes a new cluster. Every founding member must be created
// with the same ClusterID, Members and checkpoint.
type CreateOptions struct {
	// ClusterID names the incarnation. A restored backup needs a new one.
	ClusterID string
	// Members are the founding members; their IDs are assigned by Create.
	// If none has Voter set, all are voters.
	Members []Member
	// Name is the member that will own the data directory.
	Name string
	// RuntimeDirectory, if set, receives the record that proves the new data
	// directory. Otherwise the data directory holds it until the first start.
	RuntimeDirectory string
	// Checkpoint, if set, is the initial state, as written by StateMachine.Checkpoint.
	Checkpoint io.Reader
	// CheckpointIndex is the index that is passed to StateMachine.Restore with Checkpoint.
	CheckpointIndex uint64
}

// Create initializes an empty data directory as a founding member of a new cluster.
func Create(dataDirectoryPath string, options CreateOptions) error {
	header := checkpoint.Header{Index: max(1, options.CheckpointIndex), Term: 1, IsInitial: options.Checkpoint == nil}
	membership := &schema.Membership{Index: header.Index}
	hasVoters := slices.ContainsFunc(options.Members, func(member Member) bool { return member.Voter })
	for _, member := range options.Members {
		founder := encodeMember(member)
		founder.Voter = member.Voter || !hasVoters
		if err := membership.CheckAddresses(founder); err != nil {
			return err
		}
		membership.Members = append(membership.Members, founder)
	}
	if err := checkResolvedAddresses(context.Background(), nil, membership.Members); err != nil {
		return err
	}
	membership.SortMembers()
	for i, member := range membership.Members {
		member.Id = uint64(i + 1)
	}
	membership.SetOrigin()
	if err := errors.Join(validateClusterID(options.ClusterID), membership.Validate()); err != nil {
		return err
	}
	self := membership.FindMember(options.Name)
	if self == nil {
		return fmt.Errorf("name %q is not among the members", options.Name)
	}
	err := rewriteDataDirectory(dataDirectoryPath, cmp.Or(options.RuntimeDirectory, dataDirectoryPath), func(directory *dataDirectory) (*replica.Write, error) {
		if clusterID := directory.disk.State.ClusterId; clusterID != "" {
			return nil, fmt.Errorf("data directory %s already belongs to cluster %q", dataDirectoryPath, clusterID)
		}
		var payload io.WriterTo
		if options.Checkpoint != nil {
			payload = bufio.NewReader(options.Checkpoint)
		}
		_, err := directory.checkpoints.Write(context.Background(), header, payload)
		state := replica.NewFoundingState(options.ClusterID, self, header.Index, replica.NewID(rand.Uint64()))
		return &replica.Write{State: state, Membership: membership}, err
	})
	if errors.Is(err, errUnknownRewrite) {
		return fmt.Errorf("%w; empty %s before you repeat the command", err, dataDirectoryPath)
	}
	return err
}

func validateClusterID(clusterID string) error {
	if clusterID == "" || !utf8.ValidString(clusterID) {
		return fmt.Errorf("cluster ID %q must be valid UTF-8 and not empty", clusterID)
	}
	return nil
}

// rewriteDataDirectory applies one write to the data directory of a stopped member,
// and leaves the record that proves it in recordDirectory.
func rewriteDataDirectory(path, recordDirectory string, buildWrite func(*dataDirectory) (*replica.Write, error)) (err error) {
	directory, err := openDataDirectory(path, logstore.Options{
		FileSystem: vfs.Default,
		Logger:     slog.Default(),
		OnFailure:  func(err error) { slog.Error("log store failed", "error", err) },
	}, nil, nil)
	if err != nil {
		return err
	}
	hasBegunWrite := false
	defer func() {
		if err != nil && directory.disk.State.Sequence == 0 { // A checkpoint without a log would count as damage.
			err = errors.Join(err, directory.checkpoints.Prune(context.Background(), math.MaxUint64))
		}
		err = errors.Join(err, directory.close())
		if err != nil && hasBegunWrite {
			err = fmt.Errorf("%w: %w", errUnknownRewrite, err)
		}
	}()
	write, err := buildWrite(directory)
	if err != nil {
		return err
	}
	// The record goes first, because it means nothing without the write.
	recordFile, _, err := logstore.OpenRecordFile(recordDirectory)
	if err != nil {
		return err
	}
	if err := errors.Join(recordFile.Update(write.State), recordFile.Close()); err != nil {
		return err
	}
	hasBegunWrite = true
	return directory.log.Write(write)
}
