package watch

import (
	"google.golang.org/protobuf/encoding/protowire"
	"math"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// targetMessageBytes is all that a watcher holds while its client does not read. One change may exceed it.
	targetMessageBytes = 64 << 10
	// maxReusedBufferBytes is the capacity up to which a watcher keeps a buffer between reads.
	maxReusedBufferBytes = 8 << 10
)

// The field numbers of WatchResponse, WatchedTransaction and ResourceChange.
const (
	responseTransactions = 1

	transactionVersion      = 1
	transactionChanges      = 2
	transactionIsIncomplete = 3

	changeKind     = 1
	changeID       = 2
	changeAction   = 3
	changeResource = 4
)

// Watcher is a position in a Feed. The feed does not know of it, and keeps nothing for it.
type Watcher struct {
	feed   *Feed
	filter intent.Terms
	// Every transaction up to version has been read, and skippedCount records of the next.
	version      uint64
	skippedCount int

	message, transaction, change []byte
}

// NewWatcher returns a watcher of the transactions after version.
func (f *Feed) NewWatcher(version uint64, filter intent.Filter) *Watcher {
	return &Watcher{feed: f, filter: filter.GetTerms(), version: version}
}

// GetVersion returns the version up to which every transaction has been read whole.
func (w *Watcher) GetVersion() uint64 { return w.version }

// Read returns the next transactions as an encoded WatchResponse, which is valid until the next call, and
// a channel that is closed once there may be more. It only copies the encoded resources. The error is a *CompactedError.
func (w *Watcher) Read() (transactions []byte, more <-chan struct{}, err error) {
	window, err := w.feed.readWindow(w.version)
	if err != nil {
		return nil, nil, err
	}
	w.message = w.message[:0]
	defer w.releaseLargeBuffers()
	var current uint64 // The version of the transaction that is being read.
	recordCount := 0
	for s, r := range window.scanRecords(w.version) {
		if r.version != current {
			if current != 0 {
				w.endTransaction(current, false)
			}
			current, recordCount = r.version, 0
		}
		recordCount++
		if recordCount <= w.skippedCount {
			continue
		}
		action := w.selectAction(s, r)
		if action == "" {
			continue
		}
		if len(w.message)+len(w.transaction) >= targetMessageBytes {
			w.endTransaction(current, true)
			w.skippedCount = recordCount - 1
			return w.message, ClosedChannel, nil
		}
		w.addChange(s, r, action)
	}
	if current != 0 {
		w.endTransaction(current, false)
	}
	w.version = max(w.version, window.version)
	return w.message, window.changed, nil
}

// releaseLargeBuffers follows a Read, which leaves nothing in them for the next.
func (w *Watcher) releaseLargeBuffers() {
	for _, buffer := range []*[]byte{&w.message, &w.transaction, &w.change} {
		if cap(*buffer) > maxReusedBufferBytes {
			*buffer = nil
		}
	}
}

// selectAction returns "" if the filter matches neither form.
func (w *Watcher) selectAction(s *segment, r *record) string {
	return intent.SelectAction(r.before != form{}, w.filter.Matches(s.getTerms(r.before)), r.after != form{}, w.filter.Matches(s.getTerms(r.after)))
}

func (w *Watcher) addChange(s *segment, r *record, action string) {
	w.change = appendBytesField(w.change[:0], changeKind, r.kind.String())
	w.change = appendBytesField(w.change, changeID, s.getBytes(r.id))
	w.change = appendBytesField(w.change, changeAction, action)
	if action != "delete" && action != "leave" {
		w.change = appendBytesField(w.change, changeResource, s.getBytes(r.after.encoded))
	}
	w.transaction = appendBytesField(w.transaction, transactionChanges, w.change)
}

func (w *Watcher) endTransaction(version uint64, isIncomplete bool) {
	if !isIncomplete {
		w.version, w.skippedCount = version, 0
	}
	if len(w.transaction) == 0 {
		return
	}
	w.transaction = appendVarintField(w.transaction, transactionVersion, version)
	w.transaction = appendVarintField(w.transaction, transactionIsIncomplete, protowire.EncodeBool(isIncomplete))
	w.message, w.transaction = appendBytesField(w.message, responseTransactions, w.transaction), w.transaction[:0]
}

func appendBytesField[Bytes string | []byte](buffer []byte, number protowire.Number, value Bytes) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(len(value))), value...)
}

func appendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

// ListChangedIDs returns the IDs of the resources that changed after version and matched filter before or after
// that change, possibly repeated, up to at least the last Append. The error is a *CompactedError.
func (f *Feed) ListChangedIDs(filter intent.Filter, version uint64) (ids []string, err error) {
	return f.ListChangedIDsThrough(filter, version, math.MaxUint64)
}

// ListChangedIDsThrough is ListChangedIDs without the changes after lastVersion.
func (f *Feed) ListChangedIDsThrough(filter intent.Filter, version, lastVersion uint64) (ids []string, err error) {
	terms := filter.GetTerms()
	err = f.visitRecords(version, func(s *segment, r *record) {
		if r.version <= lastVersion && (terms.Matches(s.getTerms(r.before)) || terms.Matches(s.getTerms(r.after))) {
			ids = append(ids, string(s.getBytes(r.id)))
		}
	})
	return ids, err
}
