package intent

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A large transaction enters the log as UploadSlice entries, which only store
// its bytes, and takes effect at a CommitUpload entry, exactly as if that entry
// held it. Between the two, each replica may execute it speculatively. An upload
// locks nothing, so one whose proposer has died only needs to expire.
// See journal/large-transactions.md.

// Replicas must agree on these limits.
const (
	// UploadSliceSize is the largest UploadSlice.data.
	UploadSliceSize = 128 << 10
	// UploadRetention is the elapsed log time after its first slice at which an upload expires.
	UploadRetention = time.Minute
	// maxUploadItemCount bounds tableUploads to 128 MiB. Above it the oldest upload expires.
	maxUploadItemCount = 1024
)

// uploadHeader is the first value of an upload in tableUploads.
type uploadHeader struct {
	expiresAtMs              int64
	sliceCount, missingCount uint32
}

func decodeUploadHeader(stored []byte) uploadHeader {
	d := decoder{remaining: stored}
	return uploadHeader{expiresAtMs: int64(d.readVarint()), sliceCount: d.readNumber(), missingCount: d.readNumber()}
}

func newUploadKey(uploadIndex uint64) []byte { return binary.BigEndian.AppendUint64(nil, uploadIndex) }

// SplitUpload returns the slices of an encoded transaction Command. The proposer sets UploadIndex in all but the first.
func SplitUpload(encoded []byte) (parts []*UploadSlice) {
	sliceCount := uint32((len(encoded) + UploadSliceSize - 1) / UploadSliceSize)
	for data := range slices.Chunk(encoded, UploadSliceSize) {
		parts = append(parts, &UploadSlice{SliceNumber: uint32(len(parts)), SliceCount: sliceCount, Data: data})
	}
	return parts
}

// NewUploadSliceCommand returns the command that stores slice. It is idempotent, except that slice 0 begins another upload.
func NewUploadSliceCommand(slice *UploadSlice) *Command {
	return &Command{Kind: &Command_UploadSlice{slice}}
}

// NewCommitUploadCommand returns the command that ends an upload. rejection may be nil.
func NewCommitUploadCommand(uploadIndex uint64, rejection *Error) *Command {
	return &Command{Kind: &Command_CommitUpload{&CommitUpload{UploadIndex: uploadIndex, Rejection: rejection}}}
}

// IsEncodedCommitUpload reports whether encoded, from Command.MarshalVT, is a CommitUpload.
func IsEncodedCommitUpload(encoded []byte) bool {
	const commitUploadField = 5
	number, _, _ := protowire.ConsumeTag(encoded)
	return number == commitUploadField
}

// SetCommandDecoder replaces Command.UnmarshalVT for uploads. An error of decode makes their commit fatal.
func (s *State) SetCommandDecoder(decode func([]byte) (*Command, error)) { s.decodeCommand = decode }

func newAbortedOutcome(uploadIndex uint64) Outcome {
	return Outcome{Result: &Result{Error: newError(Code_ABORTED, "upload_index", uploadIndex, "has ended, has expired or does not match")}}
}

func (s *Snapshot) findUpload(uploadIndex uint64) (header uploadHeader, found bool) {
	stored, found := s.tables[tableUploads].Get(newUploadKey(uploadIndex))
	return decodeUploadHeader(stored), found
}

func (s *Snapshot) hasCompleteUpload(uploadIndex uint64) bool {
	header, found := s.findUpload(uploadIndex)
	return found && header.missingCount == 0
}

func (s *State) applyUploadSlice(slice *UploadSlice, origin Origin) Outcome {
	uploadIndex := slice.GetUploadIndex()
	header, found := s.current.findUpload(uploadIndex)
	if uploadIndex == 0 {
		uploadIndex, found = s.current.version, true
		header = uploadHeader{s.current.retention.elapsedMs + UploadRetention.Milliseconds(), slice.GetSliceCount(), slice.GetSliceCount()}
	}
	if !found || slice.GetSliceNumber() >= header.sliceCount || len(slice.GetData()) > UploadSliceSize {
		return newAbortedOutcome(uploadIndex)
	}
	outcome, uploads := Outcome{Result: s.newResult(nil)}, &s.current.tables[tableUploads]
	key := binary.BigEndian.AppendUint32(newUploadKey(uploadIndex), slice.SliceNumber)
	// A repeated slice must not replace bytes that a speculation has read.
	if _, isRepeated := uploads.Get(key); isRepeated {
		return outcome
	}
	uploads.Put(key, slice.Data)
	header.missingCount--
	if header.missingCount == 0 {
		outcome.CompletedUpload = uploadIndex
		s.beginWitness(uploadIndex, origin)
	}
	var e encoder
	e.writeVarint(uint64(header.expiresAtMs))
	e.writeNumber(header.sliceCount)
	e.writeNumber(header.missingCount)
	uploads.Put(newUploadKey(uploadIndex), e.buffer)
	return outcome
}

// expireUploads deletes the oldest upload if it is due.
func (s *State) expireUploads() {
	uploads := &s.current.tables[tableUploads]
	key, stored, _ := uploads.GetFirst()
	if decodeUploadHeader(stored).expiresAtMs <= s.current.retention.elapsedMs || uploads.Len() > maxUploadItemCount {
		d := decoder{remaining: key}
		s.deleteUpload(d.readFixedWidth(8))
	}
}

func (s *State) deleteUpload(uploadIndex uint64) {
	uploads := &s.current.tables[tableUploads]
	var keys [][]byte
	for key := range uploads.AscendPrefix(newUploadKey(uploadIndex)) {
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		uploads.Delete(key)
	}
	delete(s.witnesses, uploadIndex)
	if speculation := s.speculations[uploadIndex]; speculation != nil {
		speculation.markObsolete()
		delete(s.speculations, uploadIndex)
	}
}

// decodeUpload returns the transaction of a complete upload. decode may be nil.
func (s *Snapshot) decodeUpload(uploadIndex uint64, decode func([]byte) (*Command, error)) (command *Command, err error) {
	var parts [][]byte
	for _, data := range s.tables[tableUploads].AscendPrefix(newUploadKey(uploadIndex)) {
		parts = append(parts, data)
	}
	if encoded := slices.Concat(parts[1:]...); decode != nil {
		command, err = decode(encoded)
	} else {
		command = new(Command)
		err = command.UnmarshalVT(encoded)
	}
	if err == nil && command.GetTransaction() == nil {
		err = fmt.Errorf("an upload without a transaction is %w", ErrUnsupported)
	}
	return command, err
}

// applyCommitUpload has the same outcome with and without a speculation.
func (s *State) applyCommitUpload(index uint64, logTime time.Time, commit *CommitUpload, origin Origin) (outcome Outcome) {
	if !s.current.hasCompleteUpload(commit.UploadIndex) {
		s.current.version = index
		s.advanceLogTime(logTime)
		return newAbortedOutcome(commit.UploadIndex)
	}
	speculation := s.speculations[commit.UploadIndex]
	if speculation == nil {
		speculation = s.newSpeculation(commit.UploadIndex, &s.current)
		speculation.prepareCommand()
	} else {
		<-speculation.done
		speculation.checkConcurrentWrites()
	}
	if speculation.decodeErr != nil {
		return Outcome{Fatal: fmt.Errorf("log entry %d: upload %d: %w", index, commit.UploadIndex, speculation.decodeErr)}
	}
	plan := speculation.plan
	if speculation.isObsolete {
		plan = nil
	}
	witness := cmp.Or(s.witnesses[commit.UploadIndex], new(uploadWitness))
	s.deleteUpload(commit.UploadIndex)
	s.advanceToTransaction(index, logTime)
	if !speculation.isExecutable {
		return s.applyTransaction(speculation.takePrepared())
	}
	outcome.Cost = speculation.cost
	outcome.Result = s.executeOnce(speculation.identity, func() (err *Error) {
		if commit.Rejection != nil {
			return commit.Rejection
		}
		outcome.Speculated = s.installPlan(plan, speculation.changedHypervisors)
		if outcome.Speculated != nil {
			outcome.Changes = plan.changes
			s.recordConcurrentWrites(plan.changes, plan.scanWrittenKeys)
			s.recordConcurrentWrites(nil, s.transaction.scanWrittenKeys()) // The slots that were allocated again.
			return nil
		}
		_ = s.transaction.begin(&s.current, speculation.takePrepared()) // isExecutable excludes an error.
		outcome.Changes, err, outcome.Fatal = s.executeTransaction(origin, witness)
		outcome.Cost = s.transaction.getCost(err == nil)
		outcome.HasStalePlan = err == nil && s.transaction.accounting == accountingWithoutBudgets && origin.Decision == ""
		outcome.SettingsChanged = s.endObsoleteMaintenance(outcome.Changes) // A transaction with a plan writes no hypervisor.
		return err
	})
	if outcome.Fatal != nil {
		return Outcome{Fatal: outcome.Fatal}
	}
	if len(outcome.Changes) == 0 {
		outcome.Cost.SwitchCount, outcome.Cost.EntryCount = 0, 0
	}
	return outcome
}
