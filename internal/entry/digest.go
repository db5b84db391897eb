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
	if record.IsWide() {
		hash := xxh3.Hash128Seed(record.appendWords(binary.LittleEndian.AppendUint64(make([]byte, 0, keySize+wideEncodedSize), uint64(record.Partition))), uint64(s))
		return Summary{1, hash.Hi, hash.Lo}
	}
	var bytes [24]byte
	binary.LittleEndian.PutUint64(bytes[0:], uint64(record.Partition))
	binary.LittleEndian.PutUint64(bytes[8:], record.Key)
	binary.LittleEndian.PutUint64(bytes[16:], record.Value)
	hash := xxh3.Hash128Seed(bytes[:], uint64(s))
	return Summary{1, hash.Hi, hash.Lo}
}

// FingerprintBits is the width of a fingerprint. Two entries of a partition that
// have the same one can make a snapshot fail its verification, which costs a full one.
const FingerprintBits = 48

// Fingerprint returns a short name for an entry, with its value, inside its
// partition. It is several times faster than Summarize, and part of the wire format.
func (s Seed) Fingerprint(e Entry) uint64 {
	hash := MixBits(MixBits(uint64(s)^e.Key) ^ e.Value)
	if e.IsWide() {
		for _, word := range e.getWords() {
			hash = MixBits(hash ^ word)
		}
	}
	return hash >> (64 - FingerprintBits)
}

// MixBits is the finalizer of SplitMix64: a bijection in which each bit of the result depends on all bits of number.
func MixBits(number uint64) uint64 {
	number = (number ^ number>>30) * 0xbf58476d1ce4e5b9
	number = (number ^ number>>27) * 0x94d049bb133111eb
	return number ^ number>>31
}
