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
	ReceiptSize = receiptVersionSize + CodeSize
	// CodeSize is the size of the result of Authenticate in bytes.
	CodeSize = 16
)

func (t *Table) hasReceiptKey() bool { return t != nil && t.receiptKey != [sha256.Size]byte{} }

// IssueReceipt returns the receipt for version, or nil if the log has no key yet.
func (t *Table) IssueReceipt(clusterID string, version uint64) []byte {
	receipt := binary.BigEndian.AppendUint64(make([]byte, 0, ReceiptSize), version)
	if code := t.Authenticate(clusterID, receipt); code != nil {
		return append(receipt, code...)
	}
	return nil
}

// Authenticate returns a code for message that only a replica of this log can compute, or nil if the log
// has no key yet. A message that is no receipt must begin with eight zero bytes, which no valid receipt does.
func (t *Table) Authenticate(clusterID string, message []byte) []byte {
	if !t.hasReceiptKey() {
		return nil
	}
	mac := hmac.New(sha256.New, t.receiptKey[:])
	mac.Write(message)
	mac.Write([]byte(clusterID))
	return mac.Sum(nil)[:CodeSize]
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
