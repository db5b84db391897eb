package intent

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// requestDigest is the first 128 bits of the SHA-256 of a request_id.
type requestDigest [2]uint64

func hashRequestID(requestID string) requestDigest {
	sum := sha256.Sum256([]byte(requestID))
	return requestDigest{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// requestKey is a key of tableRequests: the elapsed log time in seconds at which
// eviction examines the record, above a sequence number. Writes thus fall on the
// two ends of the table, whose pages are cached and rarely shared with a snapshot.
type requestKey uint64

func (k requestKey) getDueTime() uint32 { return uint32(k >> 32) }
func (k requestKey) encode() []byte     { return newPairKey(k.getDueTime(), uint32(k)) }

func decodeRequestKey(key []byte) requestKey {
	d := decoder{remaining: key}
	return requestKey(d.readFixedWidth(8))
}

// requestIndex finds the records of tableRequests by digest. It is derived from
// that table, and is part of no snapshot. It has shards so that no resize delays
// a log entry by more than a millisecond.
type requestIndex [256]hashtable.Table[requestDigest, requestKey]

func (i *requestIndex) getShard(digest requestDigest) *hashtable.Table[requestDigest, requestKey] {
	return &i[digest[0]%uint64(len(i))]
}

// prefetch loads the slots of digests into the CPU cache, with overlapping misses.
func (i *requestIndex) prefetch(digests []requestDigest) {
	for _, digest := range digests {
		i.getShard(digest).Prefetch(digest)
	}
}

// BuildRequestIndex spares the next command that work. It writes no table, so ShareSnapshot and readers may run beside it.
func (s *State) BuildRequestIndex() { s.getRequestIndex() }

// getRequestIndex builds the index at its first use after a fork or a restore.
func (s *State) getRequestIndex() *requestIndex {
	if s.requests != nil {
		return s.requests
	}
	s.requests, s.failureBytes = new(requestIndex), 0
	table := &s.current.tables[tableRequests]
	for i := range s.requests {
		s.requests[i].Reserve(table.Len() / len(s.requests))
	}
	const batchSize = 64
	keys, digests := make([]requestKey, 0, batchSize), make([]requestDigest, 0, batchSize)
	insertBatch := func() {
		s.requests.prefetch(digests)
		for i, digest := range digests {
			s.requests.getShard(digest).Put(digest, keys[i])
		}
		keys, digests = keys[:0], digests[:0]
	}
	for key, stored := range table.Ascend(nil) {
		record := decodeRequestRecord(stored)
		keys, digests = append(keys, decodeRequestKey(key)), append(digests, record.digest)
		s.failureBytes += len(record.failure)
		if len(keys) == batchSize {
			insertBatch()
		}
	}
	insertBatch()
	return s.requests
}

func (d *decoder) readDigest() requestDigest {
	return requestDigest{d.readFixedWidth(8), d.readFixedWidth(8)}
}

// findRequest returns the record of digest. Its failure is valid until the next write of a record.
func (s *State) findRequest(digest requestDigest) (key requestKey, record requestRecord, found bool) {
	key, found = s.getRequestIndex().getShard(digest).Get(digest)
	if found {
		stored, _ := s.current.tables[tableRequests].Get(key.encode())
		record = decodeRequestRecord(stored)
	}
	return key, record, found
}

// addRequest stores a record that is not in tableRequests.
func (s *State) addRequest(record *requestRecord) {
	key := s.current.retention.newRequestKey(record)
	s.getRequestIndex().getShard(record.digest).Put(record.digest, key)
	s.failureBytes += len(record.failure)
	s.storeRequest(key, record)
}

func (s *State) storeRequest(key requestKey, record *requestRecord) {
	e := s.transaction.value.reset()
	record.encode(e)
	s.current.tables[tableRequests].Put(key.encode(), e.buffer)
}
