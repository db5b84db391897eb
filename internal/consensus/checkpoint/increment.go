package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// An increment has the format of a checkpoint, and leads from the state at the index in its name to that in its header.
// It only saves a part of the replay: the log has the same entries, so one that is missing or damaged loses nothing.
const incrementSuffix = ".increment"

// Increment is the content of one verified file.
type Increment struct {
	Header
	Payload []byte
}

func (s *Store) getIncrementPath(previousIndex uint64) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf("%020d%s", previousIndex, incrementSuffix))
}

// WriteIncrement stores the increment that leads from previousIndex to header.
func (s *Store) WriteIncrement(ctx context.Context, previousIndex uint64, header Header, payload io.WriterTo) error {
	_, err := s.createFile(ctx, s.getIncrementPath(previousIndex), func(output io.Writer) error { return encode(output, header, payload) }, nil)
	return err
}

// ReadIncrements returns the intact increments, by the index that each starts from. Its error names the others.
func (s *Store) ReadIncrements() (map[uint64]Increment, error) {
	names, err := s.fileSystem.List(s.directory)
	var previousIndexes []uint64
	for _, name := range names {
		if index, isIncrement := parseIndex(name, incrementSuffix); isIncrement {
			previousIndexes = append(previousIndexes, index)
		}
	}
	const maxReaderCount = 4
	var readers errgroup.Group
	readers.SetLimit(maxReaderCount)
	contents, errs := make([]Increment, len(previousIndexes)), make([]error, len(previousIndexes))
	for position, previousIndex := range previousIndexes {
		readers.Go(func() error {
			contents[position], errs[position] = s.readIncrement(s.getIncrementPath(previousIndex))
			return nil
		})
	}
	_ = readers.Wait() // The errors are in errs.
	increments := map[uint64]Increment{}
	for position, previousIndex := range previousIndexes {
		if errs[position] == nil && contents[position].Index > previousIndex {
			increments[previousIndex] = contents[position]
		}
	}
	return increments, errors.Join(append(errs, err)...)
}

func (s *Store) readIncrement(path string) (Increment, error) {
	file, size, err := s.openFile(path)
	if err != nil {
		return Increment{}, err
	}
	defer file.Close()
	data := make([]byte, size)
	if _, err := io.ReadFull(file, data); err != nil {
		return Increment{}, fmt.Errorf("%s: %w", path, err)
	}
	header, _, err := decode(bytes.NewReader(data), size, true)
	if err != nil {
		return Increment{}, fmt.Errorf("%s: %w", path, err)
	}
	return Increment{header, data[headerSize : size-checksumSize]}, nil
}

// RetainIncrements removes every increment except those that start from one of previousIndexes.
func (s *Store) RetainIncrements(previousIndexes []uint64) error {
	return s.removeFiles(func(name string) bool {
		index, isIncrement := parseIndex(name, incrementSuffix)
		return isIncrement && !slices.Contains(previousIndexes, index)
	}, s.fileSystem.Remove)
}

// parseIndex returns the index in the name of a file with suffix.
func parseIndex(name, suffix string) (index uint64, isValid bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	index, err := strconv.ParseUint(digits, 10, 64)
	return index, hasSuffix && err == nil
}
