package logstore

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/durable"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// MarkerFileName is the name of the sync marker in the directory of the log. It sorts before Pebble's
	// files, so that in a copy of a running store that was made in order, the log is the newer part.
	MarkerFileName = "00-sync-marker"
	// A marker is a sequence, a file identity and a checksum, all within one sector.
	markerSize = 2*8 + 4
	// markerSyncInterval applies while other voters hold the acknowledged writes too.
	markerSyncInterval = 250 * time.Millisecond
)

// markerContent is the zero value if there is no intact marker.
type markerContent struct {
	// sequence is that of a DiskState that has been synced.
	sequence uint64
	// identity is that of the marker's file when the disk was last proven.
	identity uint64
	// isCopy is set if the file had another identity when it was read.
	isCopy bool
}

// syncMarker records how far the log has been synced. Pebble cannot tell damage in the last
// block of its WAL from a write that a power cut has torn, and drops the rest of the block.
type syncMarker struct {
	markerContent
	file         vfs.File
	fileIdentity uint64
	// isSoleVoter makes each update wait for its sync, because no other disk would show the loss.
	isSoleVoter bool

	needsSync  chan struct{}
	stopSyncer context.CancelFunc
	syncer     sync.WaitGroup
}

// readFileIdentity returns a number that differs for a copy of file, or 0 if the file system provides none.
func readFileIdentity(file vfs.File, path string) (uint64, error) {
	if file.Fd() == vfs.InvalidFd {
		return 0, nil
	}
	native, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer native.Close()
	metadata, err := readFileMetadata(native)
	if metadata.createdAt.IsZero() {
		return metadata.inode, err
	}
	// Some file systems number their inodes anew when they are mounted.
	return uint64(metadata.createdAt.UnixNano()), err
}

func readMarker(fileSystem vfs.FS, directory string) (content markerContent, err error) {
	path := fileSystem.PathJoin(directory, MarkerFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return content, nil
	} else if err != nil {
		return content, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, markerSize))
	if err != nil || !hasChecksum(data, markerSize, recordTable) {
		return content, err
	}
	identity, err := readFileIdentity(file, path)
	content.sequence, content.identity = binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])
	content.isCopy = content.identity != identity
	return content, err
}

// openMarker continues content, which readMarker has returned for the store that holds disk.
func openMarker(directory string, options Options, content markerContent, disk replica.Disk) (*syncMarker, error) {
	path := options.FileSystem.PathJoin(directory, MarkerFileName)
	file, err := options.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m := &syncMarker{markerContent: content, file: file, isSoleVoter: len(disk.Membership.GetVoters()) == 1, needsSync: make(chan struct{}, 1)}
	m.fileIdentity, err = readFileIdentity(file, path)
	if err == nil && (content.sequence == 0 || (!content.isCopy && content.identity != m.fileIdentity)) {
		err = errors.Join(m.write(), file.Sync(), durable.SyncDirectory(options.FileSystem, directory))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	var ctx context.Context
	ctx, m.stopSyncer = context.WithCancel(context.Background())
	m.syncer.Go(func() { m.runSyncer(ctx, options.OnFailure) })
	return m, nil
}

func (m *syncMarker) write() error {
	if !m.isCopy {
		m.identity = m.fileIdentity
	}
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, markerSize), m.sequence), m.identity)
	_, err := m.file.WriteAt(appendChecksum(data, recordTable), 0)
	return err
}

// update records that writes have been synced.
func (m *syncMarker) update(writes []*replica.Write) error {
	for _, write := range writes {
		if write.Membership != nil {
			m.isSoleVoter = len(write.Membership.GetVoters()) == 1
		}
	}
	state := writes[len(writes)-1].State
	m.sequence = state.Sequence
	m.isCopy = m.isCopy && (state.Condition != schema.Condition_CONDITION_PROVEN || len(state.PreviousIds) > 0)
	if err := m.write(); err != nil {
		return err
	}
	if m.isSoleVoter {
		return m.file.SyncData()
	}
	wait.Signal(m.needsSync)
	return nil
}

func (m *syncMarker) runSyncer(ctx context.Context, onFailure func(error)) {
	for {
		select {
		case <-m.needsSync:
		case <-ctx.Done():
			return
		}
		if wait.Sleep(ctx, markerSyncInterval) != nil {
			return
		}
		if err := m.file.SyncData(); err != nil {
			onFailure(err)
			return
		}
	}
}

func (m *syncMarker) close() error {
	m.stopSyncer()
	m.syncer.Wait()
	return errors.Join(m.file.SyncData(), m.file.Close())
}
