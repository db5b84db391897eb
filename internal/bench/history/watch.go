package history

import (
	"hash/maphash"

	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Watch is what one watcher without a filter received after FromVersion, through any number of controllers.
type Watch struct {
	FromVersion uint64
	// LastVersion is that of its last response.
	LastVersion uint64
	// Transactions is in the order of arrival, and omits those of Registers.
	Transactions []WatchedTransaction
}

// WatchedTransaction has the sum of HashChange over its changes as Digest.
type WatchedTransaction struct{ Version, Digest uint64 }

var changeSeed = maphash.MakeSeed()

// HashChange is comparable only within one process.
func HashChange(change *holdfastv1.ResourceChange) uint64 {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(change) // It has no field that can fail to marshal.
	return maphash.Bytes(changeSeed, encoded)
}

// Record adds a response that has only whole transactions.
func (w *Watch) Record(response *holdfastv1.WatchResponse) {
	for _, transaction := range response.Transactions {
		if transaction.Changes[0].Resource.GetSecurityRule().GetSecurityGroup() == ProbeGroup {
			continue
		}
		watched := WatchedTransaction{Version: transaction.Version}
		for _, change := range transaction.Changes {
			watched.Digest += HashChange(change)
		}
		w.Transactions = append(w.Transactions, watched)
	}
	w.LastVersion = response.Version
}
