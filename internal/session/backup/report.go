// Package backup decides what a standby sends in place of a late master. It
// performs no I/O and takes time as an argument. See journal/two-sources.md.
//
// Every decision here is a hint. A wrong one costs a duplicate or a delay,
// because the agent verifies the epoch, the history and the digest of each delta.
package backup

import (
	"crypto/hmac"
	"encoding/binary"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// A report is a session ID of 0, the version, the master's name and a code that authenticates them.
const reportHeaderSize = 16

// Report says that Master has sent its agents all changes up to SentVersion.
type Report struct {
	Master      string
	SentVersion uint64
}

// Encode returns the datagram, or nil if history has no key yet.
func (r Report) Encode(history *loghistory.Table, clusterID string) []byte {
	packet := append(binary.BigEndian.AppendUint64(make([]byte, 8, 64), r.SentVersion), r.Master...)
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
	return Report{string(packet[reportHeaderSize:size]), binary.BigEndian.Uint64(packet[8:])}, true
}
