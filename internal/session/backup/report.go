// Package backup decides what a standby sends in place of a late master. It
// performs no I/O and takes time as an argument. See journal/two-sources.md.
//
// Every decision here is a hint. A wrong one costs a duplicate or a delay,
// because the agent verifies the epoch, the history and the digest of each delta.
package backup

import (
	"crypto/hmac"
	"encoding/binary"
	"math"
	"time"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/session/saturation"
)

// A report is a session ID of 0, the version, the lag in milliseconds, the flags, the master's name and a code that authenticates them.
const versionOffset, lagOffset, flagsOffset, reportHeaderSize = 8, 16, 18, 19

const (
	flagSaturated = 1 << iota
	flagWeight
	flagOverflowing
)

// Report says that Master has sent its agents all changes up to SentVersion.
type Report struct {
	Master      string
	SentVersion uint64
	Load        saturation.Load
	// IsOverflowing means that its link drops packets behind a queue that its deltas have probably caused.
	IsOverflowing bool
}

// Encode returns the datagram, or nil if history has no key yet.
func (r Report) Encode(history *loghistory.Table, clusterID string) []byte {
	packet := append(make([]byte, reportHeaderSize, 64), r.Master...)
	binary.BigEndian.PutUint64(packet[versionOffset:], r.SentVersion)
	binary.BigEndian.PutUint16(packet[lagOffset:], uint16(min(r.Load.Lag.Milliseconds(), math.MaxUint16)))
	if r.Load.IsSaturated {
		packet[flagsOffset] |= flagSaturated
	}
	if r.IsOverflowing {
		packet[flagsOffset] |= flagOverflowing
	}
	if r.Load.HasWeight {
		packet[flagsOffset] |= flagWeight
	}
	if code := history.Authenticate(clusterID, packet); code != nil {
		return append(packet, code...)
	}
	return nil
}

// DecodeReport returns the report in packet, if a controller of the cluster has encoded it.
func DecodeReport(packet []byte, history *loghistory.Table, clusterID string) (report Report, isValid bool) {
	size := len(packet) - loghistory.CodeSize
	if size <= reportHeaderSize || binary.BigEndian.Uint64(packet) != 0 || !hmac.Equal(packet[size:], history.Authenticate(clusterID, packet[:size])) {
		return Report{}, false
	}
	return Report{string(packet[reportHeaderSize:size]), binary.BigEndian.Uint64(packet[versionOffset:]), saturation.Load{
		Lag:         time.Duration(binary.BigEndian.Uint16(packet[lagOffset:])) * time.Millisecond,
		IsSaturated: packet[flagsOffset]&flagSaturated != 0, HasWeight: packet[flagsOffset]&flagWeight != 0,
	}, packet[flagsOffset]&flagOverflowing != 0}, true
}
