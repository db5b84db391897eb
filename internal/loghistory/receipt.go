package loghistory

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// A receipt is a version and a truncated HMAC of it and the cluster ID. It proves
// to any controller that this version was committed. Agents keep the latest one,
// and can withhold it but cannot raise it.
const (
	receiptVersionSize = 8
	// ReceiptSize is the size of a receipt in bytes.
	ReceiptSize = receiptVersionSize + 16
)

func (t *Table) hasReceiptKey() bool { return t != nil && t.receiptKey != [sha256.Size]byte{} }

// IssueReceipt returns the receipt for version, or nil if the log has no key yet.
func (t *Table) IssueReceipt(clusterID string, version uint64) []byte {
	if !t.hasReceiptKey() {
		return nil
	}
	receipt := binary.BigEndian.AppendUint64(make([]byte, 0, receiptVersionSize+sha256.Size), version)
	mac := hmac.New(sha256.New, t.receiptKey[:])
	mac.Write(receipt)
	mac.Write([]byte(clusterID))
	return mac.Sum(receipt)[:ReceiptSize]
}

// VerifyReceipt returns the version of a receipt that a replica of this log issued.
func (t *Table) VerifyReceipt(clusterID string, receipt []byte) (version uint64, isValid bool) {
	version = GetReceiptVersion(receipt)
	return version, version != 0 && hmac.Equal(receipt, t.IssueReceipt(clusterID, version))
}

// GetReceiptVersion returns the version that receipt claims, or 0 if it is malformed.
func GetReceiptVersion(receipt []byte) uint64 {
	if len(receipt) != ReceiptSize {
		return 0
	}
	return binary.BigEndian.Uint64(receipt)
}
