package statemachine

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func encodePayload(t *testing.T, payload io.WriterTo) []byte {
	var encoded bytes.Buffer
	byteCount, err := payload.WriteTo(&encoded)
	require.NoError(t, err)
	require.EqualValues(t, encoded.Len(), byteCount)
	return encoded.Bytes()
}

// incrementFixture keeps the checkpoint and the increments of one machine.
type incrementFixture struct {
	*testing.T
	machine    *Machine
	checkpoint []byte
	increments [][]byte
}

func newIncrementFixture(t *testing.T, state *intent.State) *incrementFixture {
	f := &incrementFixture{T: t, machine: New(), checkpoint: encodePayload(t, state.Peek())}
	require.NoError(t, f.machine.Restore(state.GetVersion(), bytes.NewReader(f.checkpoint)))
	return f
}

func (f *incrementFixture) applyCommand(command *intent.Command) (index uint64) {
	f.machine.Inspect(func(snapshot *intent.Snapshot) { index = snapshot.GetVersion() + 1 })
	// At this pace, request records expire during the test.
	f.machine.Apply([]consensus.Entry{{Index: index, Term: 1 + index/500, Time: time.Unix(1.8e9+int64(index), 0), Command: encodeCommand(f, command)}})
	return index
}

// restart requires that the stored files give the state of the machine, and continues from them.
func (f *incrementFixture) restart() {
	f.increments = append(f.increments, encodePayload(f.T, f.machine.TakeIncrement()))
	original, restored := f.machine, New()
	require.NoError(f, restoreIncrements(restored, original.state.GetVersion(), bytes.NewReader(f.checkpoint), f.increments))
	require.True(f, bytes.Equal(encodePayload(f.T, original.state.Peek()), encodePayload(f.T, restored.state.Peek())), "version %d", original.state.GetVersion())
	require.Equal(f, fmt.Sprint(original.Removals.ExportDeletions()), fmt.Sprint(restored.Removals.ExportDeletions()))
	f.machine = restored
}

func (f *incrementFixture) replaceCheckpoint() {
	f.machine.TakeIncrement()
	payload, release := f.machine.Checkpoint()
	defer release()
	f.checkpoint, f.increments = encodePayload(f.T, payload), nil
}

func TestIncrementsRestoreRandomHistories(t *testing.T) {
	for seed := range uint64(4) {
		f, generator := newIncrementFixture(t, intent.NewState()), intenttest.NewGenerator(seed)
		for step := 1; step <= 1500; step++ {
			request := generator.GenerateRequest()
			request.RequestId = fmt.Sprint("request-", step)
			f.applyCommand(intent.NewTransactionCommand(request))
			if step%37 == 0 {
				f.restart()
			}
			if step%400 == 0 {
				f.replaceCheckpoint()
			}
		}
		require.NotEmpty(t, f.machine.Removals.ExportDeletions().Keys)
	}
}

// The tables have many blocks, so writes fall within, between and beyond them. The upload is installed by one goroutine per table.
func TestIncrementsRestoreALargeIntent(t *testing.T) {
	profile, err := workload.ParseProfile("nalora-0.1x")
	require.NoError(t, err)
	load := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 2000, Duration: 3 * time.Second, Fairness: true, Services: true})
	f := newIncrementFixture(t, intent.NewState())
	for operations := range slices.Chunk(load.Initial, 1000) {
		f.applyCommand(intent.NewTransactionCommand(&holdfastv1.ApplyRequest{Operations: operations}))
	}
	f.restart()
	f.replaceCheckpoint()
	for number, change := range load.Changes {
		command := intent.NewTransactionCommand(&holdfastv1.ApplyRequest{RequestId: fmt.Sprint(number), Operations: change.Operations})
		if change.Bulk {
			var uploadIndex uint64
			for _, part := range intent.SplitUpload(encodeCommand(t, command)) {
				part.UploadIndex = uploadIndex
				if index := f.applyCommand(intent.NewUploadSliceCommand(part)); part.SliceNumber == 0 {
					uploadIndex = index
				}
			}
			require.Nil(t, f.machine.WaitForSpeculation(t.Context(), uploadIndex))
			command = intent.NewCommitUploadCommand(uploadIndex, nil)
		}
		if f.applyCommand(command); change.Bulk || number%2500 == 0 {
			f.restart()
		}
	}
	f.restart()
}

func TestRestoreRejectsATruncatedIncrement(t *testing.T) {
	f := newIncrementFixture(t, intent.NewState())
	index := f.applyCommand(intent.NewTransactionCommand(intenttest.NewAliasRequest()))
	increment := encodePayload(t, f.machine.TakeIncrement())
	for length := range increment {
		require.Error(t, restoreIncrements(New(), index, bytes.NewReader(f.checkpoint), [][]byte{increment[:length]}), "length %d", length)
	}
}

func restoreIncrements(machine *Machine, index uint64, checkpoint io.Reader, increments [][]byte) error {
	install, err := machine.PrepareRestore(index, checkpoint, increments)
	if err == nil {
		install()
	}
	return err
}
