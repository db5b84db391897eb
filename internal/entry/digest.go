package entry

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Summary is the count and the order-independent 128-bit digest of a set of
// entries. The summary of a union is the sum of the summaries.
type Summary struct {
	Count      uint64
	DigestHigh uint64
	DigestLow  uint64
}

// Add includes the entries that other summarizes.
func (s *Summary) Add(other Summary) {
	s.Count += other.Count
	s.DigestHigh += other.DigestHigh
	s.DigestLow += other.DigestLow
}

// Subtract excludes the entries that other summarizes.
func (s *Summary) Subtract(other Summary) {
	s.Count -= other.Count
	s.DigestHigh -= other.DigestHigh
	s.DigestLow -= other.DigestLow
}

// Seed makes digests specific to one cluster incarnation, so that a tenant
// cannot choose addresses whose digests cancel.
type Seed uint64

// NewSeed returns the seed of the cluster incarnation clusterID.
func NewSeed(clusterID string) Seed { return Seed(xxh3.HashString(clusterID)) }

// Summarize returns the summary of one record.
func (s Seed) Summarize(record Record) Summary {
	var bytes [24]byte
	binary.LittleEndian.PutUint64(bytes[0:], uint64(record.Partition))
	binary.LittleEndian.PutUint64(bytes[8:], record.Key)
	binary.LittleEndian.PutUint64(bytes[16:], record.Value)
	hash := xxh3.Hash128Seed(bytes[:], uint64(s))
	return Summary{1, hash.Hi, hash.Lo}
}
