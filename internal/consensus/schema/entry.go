// Package schema defines the formats that the consensus packages store and exchange.
package schema

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// MaxCommandSize is the size limit of a command, in bytes.
	MaxCommandSize = 32 << 20

	entryVersion    = 1
	entryHeaderSize = 25
)

// EntryHeader precedes the payload of every entry that is not empty.
type EntryHeader struct {
	// UnixNano is the leader's wall clock.
	UnixNano int64
	// Nonce and Sequence identify the proposal to its proposer.
	Nonce, Sequence uint64
}

func encodeEntryData(header EntryHeader, payload []byte) []byte {
	data := make([]byte, 1, entryHeaderSize+len(payload))
	data[0] = entryVersion
	data = binary.LittleEndian.AppendUint64(data, uint64(header.UnixNano))
	data = binary.LittleEndian.AppendUint64(data, header.Nonce)
	data = binary.LittleEndian.AppendUint64(data, header.Sequence)
	return append(data, payload...)
}

func decodeEntryData(data []byte) (EntryHeader, []byte, error) {
	if len(data) < entryHeaderSize || data[0] != entryVersion {
		return EntryHeader{}, nil, fmt.Errorf("entry data of %d bytes has no version %d header", len(data), entryVersion)
	}
	return EntryHeader{
		UnixNano: int64(binary.LittleEndian.Uint64(data[1:])),
		Nonce:    binary.LittleEndian.Uint64(data[9:]),
		Sequence: binary.LittleEndian.Uint64(data[17:]),
	}, data[entryHeaderSize:], nil
}

// NewCommandEntry returns an entry that carries command.
func NewCommandEntry(header EntryHeader, command []byte) *raftpb.Entry {
	return &raftpb.Entry{Data: encodeEntryData(header, command)}
}

// NewMembershipEntry returns an entry that introduces membership. Its type
// makes Raft refuse to campaign while the entry is committed but not applied.
func NewMembershipEntry(header EntryHeader, membership *Membership) *raftpb.Entry {
	change := &raftpb.ConfChangeV2{Context: encodeEntryData(header, MustMarshal(membership))}
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: MustMarshal(change)}
}

// DecodedEntry is the content of an entry. An empty entry has the zero value.
type DecodedEntry struct {
	EntryHeader
	Command    []byte
	Membership *Membership
}

// DecodeEntry validates and decodes entry. Command aliases the entry's data.
func DecodeEntry(entry *raftpb.Entry) (decoded DecodedEntry, err error) {
	switch entry.GetType() {
	case raftpb.EntryNormal:
		if len(entry.Data) > 0 {
			decoded.EntryHeader, decoded.Command, err = decodeEntryData(entry.Data)
		}
		return decoded, err
	case raftpb.EntryConfChangeV2:
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return decoded, err
		}
		header, payload, err := decodeEntryData(change.Context)
		if err != nil {
			return decoded, err
		}
		membership, err := DecodeMembership(payload)
		if err != nil {
			return decoded, err
		}
		membership.Index = entry.GetIndex()
		return DecodedEntry{EntryHeader: header, Membership: membership}, nil
	default:
		return decoded, fmt.Errorf("entry type %v is not supported", entry.GetType())
	}
}

// MustDecodeEntry decodes an entry that was validated when it was received or loaded.
func MustDecodeEntry(entry *raftpb.Entry) DecodedEntry {
	decoded, err := DecodeEntry(entry)
	if err != nil {
		panic(fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err))
	}
	return decoded
}

// IsCommandEntry reports whether entry is neither empty nor a membership.
func IsCommandEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) >= entryHeaderSize
}

// ComputeEntryDigest identifies the log up to entry, whose predecessor has the digest previous. 0 means unknown.
// The header of a command is unique to one log, so it needs no predecessor. Any other entry can be the same in a fork.
func ComputeEntryDigest(previous uint32, entry *raftpb.Entry) uint32 {
	if IsCommandEntry(entry) {
		return max(1, crc32.ChecksumIEEE(entry.Data[:entryHeaderSize]))
	}
	if previous == 0 {
		return 0
	}
	return max(1, crc32.Update(previous, crc32.IEEETable, entry.Data))
}

// MustMarshal encodes a message whose strings are valid UTF-8, which cannot fail.
func MustMarshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}
