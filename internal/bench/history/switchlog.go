package history

import (
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Batch is one write that a switch accepted.
type Batch struct {
	// Time is when the write completed, rounded down to a microsecond.
	Time           Time
	Epoch, Version uint64
	// Writes and IdenticalWrites are the increments of the switch's own counters.
	Writes          vswitch.Difference
	IdenticalWrites uint64
	// Digest is that of the whole table after the write.
	Digest flow.Digest
	// Slicing is the agent's declaration. PortWriteCount is the number of the flows of a slice that activate a port.
	vswitch.Slicing
	PortWriteCount uint64
}

// CountWrites includes those that changed nothing.
func (b *Batch) CountWrites() uint64 {
	return b.Writes.Adds + b.Writes.Modifies + b.Writes.Deletes + b.IdenticalWrites
}

// SwitchLog is the record of one switch, from its empty table onward.
type SwitchLog struct {
	Hypervisor string
	// Encoded holds the batches, each relative to its predecessor. An empty
	// batch takes about 5 bytes, and any other about 16.
	Encoded []byte
	// Final is the switch's state after the last batch, and FinalDigest is
	// computed from the flows that were then read back.
	Final       vswitch.State
	FinalDigest flow.Digest
	// ClockOffset is added to the time of each batch. It converts the clock of
	// the switch's machine to that of the client's.
	ClockOffset time.Duration
}

// Flags in the first byte of an encoded batch.
const (
	hasEpoch = 1 << iota
	hasWrites
	hasSlicing
)

// BatchEncoder builds SwitchLog.Encoded. The zero value is an empty log.
type BatchEncoder struct {
	// The log is chunks and then encoded. Growing one slice would be a quarter of a fleet's garbage.
	chunks   [][]byte
	encoded  []byte
	previous Batch
}

const (
	maxEncodedBatchSize = 1 + 7*binary.MaxVarintLen64 + 8
	chunkSize           = 8 << 10
)

// Append adds batch to the log.
func (e *BatchEncoder) Append(batch Batch) {
	var flags byte
	if batch.Epoch != e.previous.Epoch {
		flags |= hasEpoch
	}
	if batch.Writes != (vswitch.Difference{}) || batch.IdenticalWrites != 0 || batch.Digest != e.previous.Digest {
		flags |= hasWrites
	}
	if len(e.encoded) > chunkSize-maxEncodedBatchSize {
		e.chunks, e.encoded = append(e.chunks, e.encoded), make([]byte, 0, chunkSize)
	}
	if !batch.IsEmpty() {
		flags |= hasSlicing
	}
	encoded := append(e.encoded, flags)
	encoded = binary.AppendUvarint(encoded, uint64(batch.Time/1000-e.previous.Time/1000))
	encoded = binary.AppendUvarint(encoded, batch.Version-e.previous.Version) // Wraps if the version falls.
	if flags&hasEpoch != 0 {
		encoded = binary.AppendUvarint(encoded, batch.Epoch)
	}
	if flags&hasWrites != 0 {
		for _, count := range [...]uint64{batch.Writes.Adds, batch.Writes.Modifies, batch.Writes.Deletes, batch.IdenticalWrites} {
			encoded = binary.AppendUvarint(encoded, count)
		}
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(batch.Digest))
	}
	if flags&hasSlicing != 0 {
		encoded = appendSlicing(encoded, &batch)
	}
	e.encoded, e.previous = encoded, batch
}

// Bytes returns the log so far. Later calls to Append do not change it.
func (e *BatchEncoder) Bytes() []byte {
	return slices.Concat(append(slices.Clip(e.chunks), e.encoded)...)
}

// AppendBatches decodes the log and appends its batches to batches.
func (l *SwitchLog) AppendBatches(batches []Batch) ([]Batch, error) {
	remaining, truncated := l.Encoded, false
	readUvarint := func() uint64 {
		value, length := binary.Uvarint(remaining)
		truncated = truncated || length <= 0
		remaining = remaining[max(length, 0):]
		return value
	}
	batch := Batch{Time: Time(l.ClockOffset)}
	for len(remaining) > 0 {
		flags := readUvarint()
		batch.Time += Time(readUvarint()) * 1000
		batch.Version += readUvarint()
		batch.Writes, batch.IdenticalWrites = vswitch.Difference{}, 0
		if flags&hasEpoch != 0 {
			batch.Epoch = readUvarint()
		}
		if flags&hasWrites != 0 {
			batch.Writes = vswitch.Difference{Adds: readUvarint(), Modifies: readUvarint(), Deletes: readUvarint()}
			batch.IdenticalWrites = readUvarint()
			truncated = truncated || len(remaining) < 8
			if !truncated {
				batch.Digest, remaining = flow.Digest(binary.LittleEndian.Uint64(remaining)), remaining[8:]
			}
		}
		batch.Slicing, batch.PortWriteCount = vswitch.Slicing{}, 0
		if flags&hasSlicing != 0 {
			readSlicing(&batch, readUvarint)
		}
		if truncated {
			return batches, fmt.Errorf("log of switch %q is truncated or corrupt at byte %d", l.Hypervisor, len(l.Encoded)-len(remaining))
		}
		batches = append(batches, batch)
	}
	return batches, nil
}

const switchLogFormat = 1

type switchLogHeader struct{ Format, Count int }

// WriteSwitchLogs serializes logs for ReadSwitchLogs in another process.
func WriteSwitchLogs(writer io.Writer, logs []SwitchLog) error {
	encoder := gob.NewEncoder(writer)
	err := encoder.Encode(switchLogHeader{switchLogFormat, len(logs)})
	for index := 0; index < len(logs) && err == nil; index++ {
		err = encoder.Encode(&logs[index])
	}
	return err
}

// ReadSwitchLogs reads what WriteSwitchLogs wrote. A truncated stream is an error.
func ReadSwitchLogs(reader io.Reader) ([]SwitchLog, error) {
	decoder := gob.NewDecoder(reader)
	var header switchLogHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("read the header of the switch logs: %w", err)
	}
	if header.Format != switchLogFormat {
		return nil, fmt.Errorf("switch logs have format %d, expected %d", header.Format, switchLogFormat)
	}
	var logs []SwitchLog
	for index := range header.Count {
		var log SwitchLog
		if err := decoder.Decode(&log); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return nil, fmt.Errorf("read switch log %d of %d: %w", index+1, header.Count, err)
		}
		logs = append(logs, log)
	}
	return logs, nil
}
