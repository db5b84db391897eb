package statemachine

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"sort"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// incrementPayload is stored as its deletions and its trailer, each after a 4-byte length, and then its intent.Increment.
// Only the last trailer is needed, so the deletions, which accumulate, are apart from it.
type incrementPayload struct {
	deletions view.DeletionHistory
	trailer   checkpointTrailer
	writes    *intent.Increment
}

// TakeIncrement implements consensus.IncrementalMachine.
func (m *Machine) TakeIncrement() io.WriterTo {
	m.mutex.Lock()
	writes, previousVersion := m.state.TakeIncrement(), m.incrementVersion
	m.incrementVersion = m.state.GetVersion()
	m.mutex.Unlock()
	if writes == nil {
		return nil
	}
	payload := &incrementPayload{trailer: m.newTrailer(true), writes: writes}
	all := &payload.trailer.Deletions
	first := countUpTo(all.Versions, previousVersion)
	payload.deletions.Keys, payload.deletions.Versions = all.Keys[first:], all.Versions[first:]
	all.Keys, all.Versions = nil, nil
	return payload
}

// countUpTo returns the number of the ascending versions that are at most last.
func countUpTo(versions []uint64, last uint64) int {
	return sort.Search(len(versions), func(index int) bool { return versions[index] > last })
}

func (p *incrementPayload) WriteTo(destination io.Writer) (int64, error) {
	var sections bytes.Buffer
	for _, section := range []any{&p.deletions, &p.trailer} {
		start := sections.Len()
		sections.Write(make([]byte, 4))
		if err := gob.NewEncoder(&sections).Encode(section); err != nil {
			return 0, err
		}
		binary.BigEndian.PutUint32(sections.Bytes()[start:], uint32(sections.Len()-start-4))
	}
	sectionBytes, err := sections.WriteTo(destination)
	if err != nil {
		return sectionBytes, err
	}
	writeBytes, err := p.writes.WriteTo(destination)
	return sectionBytes + writeBytes, err
}

// storedIncrement has the encoded parts of an incrementPayload.
type storedIncrement struct{ deletions, trailer, writes []byte }

func splitIncrement(data []byte) (stored storedIncrement, err error) {
	for _, section := range []*[]byte{&stored.deletions, &stored.trailer} {
		if len(data) < 4 || int(binary.BigEndian.Uint32(data)) > len(data)-4 {
			return stored, fmt.Errorf("%w: an increment ends within a section", intent.ErrCorruptCheckpoint)
		}
		end := 4 + int(binary.BigEndian.Uint32(data))
		*section, data = data[4:end], data[end:]
	}
	stored.writes = data
	return stored, nil
}

// advanceTrailer returns the trailer at the end of increments, which follow the checkpoint with the trailer first.
func advanceTrailer(first checkpointTrailer, increments []storedIncrement) (last checkpointTrailer, err error) {
	keys, versions := first.Deletions.Keys, first.Deletions.Versions
	for _, increment := range increments {
		var added view.DeletionHistory
		if err := gob.NewDecoder(bytes.NewReader(increment.deletions)).Decode(&added); err != nil {
			return last, fmt.Errorf("read the deletions of an increment: %w", err)
		}
		keys, versions = append(keys, added.Keys...), append(versions, added.Versions...)
	}
	if err := gob.NewDecoder(bytes.NewReader(increments[len(increments)-1].trailer)).Decode(&last); err != nil {
		return last, fmt.Errorf("read the trailer of an increment: %w", err)
	}
	if last.IncarnationVersion == first.IncarnationVersion && first.Deletions.ConfirmedVersions != nil {
		maps.Copy(first.Deletions.ConfirmedVersions, last.Deletions.ConfirmedVersions)
		last.Deletions.ConfirmedVersions = first.Deletions.ConfirmedVersions
	}
	droppedCount := countUpTo(versions, last.Deletions.Horizon)
	last.Deletions.Keys, last.Deletions.Versions = keys[droppedCount:], versions[droppedCount:]
	return last, nil
}
