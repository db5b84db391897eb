package intent_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// preambleLength covers the magic string and the format version.
const preambleLength = 20

func newPopulatedState(commandCount uint64) *intent.State {
	state, generator := intent.NewState(), intenttest.NewGenerator(1)
	for index := uint64(1); index <= commandCount; index++ {
		logTime, command := generateCommand(generator, index)
		state.Apply(index, logTime, command)
	}
	return state
}

// newGoldenState has items in every table and an evicted range.
func newGoldenState(t *testing.T) *intent.State {
	state := intent.NewStateAt(intent.FeatureVersion1)
	applyValid(t, state, baseIntent)
	apply := func(command *intent.Command) {
		index := state.GetVersion() + 1
		state.Apply(index, time.Unix(int64(1e9+5*index), 0), command)
	}
	applyRequest := func(id, text string) {
		request := parseRequest(t, text)
		request.RequestId, request.IssuedAt = id, timestamppb.New(time.Unix(int64(1e9+5*state.GetVersion()), 0))
		apply(intent.NewTransactionCommand(request))
	}
	applyRequest("evicted", newRule+"protocol: udp, port_min: 1000, port_max: 2000, remote_cidr: 10.0.0.0/8}")
	for range 40 {
		apply(intent.NewAcquireCommand(&intent.Acquire{Hypervisor: "hv-0", Controller: "controller-1", Nonce: 7}))
	}
	applyRequest("applied", baseIntent)
	applyRequest("failed", "delete: {kind: hypervisor, id: hv-0}")
	apply(intent.NewSettingsCommand(&intent.SettingsChange{
		Controllers: []*intent.ControllerChange{{Name: "controller-1", Drained: new(true)}}, RevokeIdentities: []string{"agent/hv-9"},
	}))
	return state
}

// The file pins the format, the allocated numbers and the payload hash. Released
// clusters depend on all three, so a failure calls for a new format or feature
// version, not for a new file.
func TestGoldenCheckpointVersion1(t *testing.T) {
	golden, err := os.ReadFile("testdata/checkpoint-v1.bin")
	require.NoError(t, err)
	expected := newGoldenState(t).Snapshot()
	require.Equal(t, golden, writeCheckpoint(t, expected))
	restored, err := intent.ReadCheckpoint(bytes.NewReader(golden))
	require.NoError(t, err)
	require.Equal(t, listAll(t, expected, intent.Filter{}, 100), listAll(t, restored.Snapshot(), intent.Filter{}, 100))
	require.Equal(t, 2, restored.Snapshot().CountRequests())
}

func TestDamagedCheckpointIsRejected(t *testing.T) {
	checkpoint := writeCheckpoint(t, newBaseState(t).Snapshot())
	for offset := range checkpoint {
		_, err := intent.ReadCheckpoint(bytes.NewReader(checkpoint[:offset]))
		require.ErrorIs(t, err, intent.ErrCorruptCheckpoint, "truncated at offset %d", offset)

		damaged, expected := slices.Clone(checkpoint), intent.ErrCorruptCheckpoint
		damaged[offset] ^= 4
		if preambleLength-4 <= offset && offset < preambleLength {
			expected = intent.ErrUnsupported
		}
		_, err = intent.ReadCheckpoint(bytes.NewReader(damaged))
		require.ErrorIs(t, err, expected, "bit flipped at offset %d", offset)
	}
}

func TestCheckpointStreams(t *testing.T) {
	snapshot := newBaseState(t).Snapshot()
	source := bytes.NewBuffer(append(writeCheckpoint(t, snapshot), "trailer"...))
	_, err := intent.ReadCheckpoint(iotest.OneByteReader(source))
	require.NoError(t, err)
	require.Equal(t, "trailer", source.String())

	failure := errors.New("device failure")
	_, err = intent.ReadCheckpoint(iotest.ErrReader(failure))
	require.ErrorIs(t, err, failure)
	reader, writer := io.Pipe()
	require.NoError(t, reader.CloseWithError(failure))
	_, err = snapshot.WriteTo(writer)
	require.ErrorIs(t, err, failure)
}

// repairChecksums lets mutated input reach the code behind the checksum comparison.
func repairChecksums(checkpoint []byte) {
	var checksum uint32
	for blocks := checkpoint[min(preambleLength, len(checkpoint)):]; len(blocks) >= 8; {
		end := 4 + int(binary.BigEndian.Uint32(blocks))
		if end+4 > len(blocks) {
			return
		}
		checksum = crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), blocks[4:end])
		binary.BigEndian.PutUint32(blocks[end:], checksum)
		blocks = blocks[end+4:]
	}
}

func TestCheckpointItemsMustAscend(t *testing.T) {
	empty := writeCheckpoint(t, intent.NewState().Snapshot())
	const emptyBlockLength = 8
	// Each payload is a table ID and items with a key of one byte and no value.
	for payloads, isValid := range map[[2]string]bool{
		{"\x03\x01a\x00", "\x03\x01b\x00"}:          true,
		{"\x03\x01b\x00", "\x04\x01a\x00"}:          true,
		{"\x03\x01a\x00", "\x03\x01a\x00"}:          false,
		{"\x03\x01a\x00\x01c\x00", "\x03\x01b\x00"}: false,
		{"\x04\x01a\x00", "\x03\x01b\x00"}:          false,
		{"\x03\x01a\x00\x01a\x00", "\x04\x01a\x00"}: false,
		{"\x03\x01a\x00", "\x04"}:                   false,
	} {
		checkpoint := slices.Clone(empty[:len(empty)-emptyBlockLength])
		for _, payload := range append(payloads[:], "") {
			checkpoint = append(binary.BigEndian.AppendUint32(checkpoint, uint32(len(payload))), payload+"\x00\x00\x00\x00"...)
		}
		repairChecksums(checkpoint)
		if _, err := intent.ReadCheckpoint(bytes.NewReader(checkpoint)); isValid {
			require.NoError(t, err, "%q", payloads)
		} else {
			require.ErrorIs(t, err, intent.ErrCorruptCheckpoint, "%q", payloads)
		}
	}
}

func FuzzCheckpoint(f *testing.F) {
	for _, state := range []*intent.State{intent.NewState(), newBaseState(f), newPopulatedState(80)} {
		f.Add(writeCheckpoint(f, state.Snapshot()))
	}
	request := parseRequest(f, baseIntent)
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		checkpoint = slices.Clone(checkpoint)
		repairChecksums(checkpoint)
		state, err := intent.ReadCheckpoint(bytes.NewReader(checkpoint))
		if err != nil {
			require.True(t, errors.Is(err, intent.ErrCorruptCheckpoint) || errors.Is(err, intent.ErrUnsupported), err)
			return
		}
		snapshot := state.Snapshot()
		require.Equal(t, writeCheckpoint(t, snapshot), writeCheckpoint(t, restoreCopy(t, state).Snapshot()))
		listAll(t, snapshot, intent.Filter{}, intent.MaxPageSize)
		view.NewStore(1, snapshot.GetVersion(), view.DeriveState(snapshot))
		view.Compute(snapshot, "hv-0")
		intenttest.Apply(state, request)
	})
}

func TestCheckpointWithSettingsAtTheirLimitsIsReadable(t *testing.T) {
	state, change := intent.NewState(), &intent.SettingsChange{}
	for index := range intent.MaxRevokedIdentities {
		change.RevokeIdentities = append(change.RevokeIdentities, fmt.Sprintf("agent/%0*d", intent.MaxNameLength-len("agent/"), index))
	}
	for index := range intent.MaxHypervisorsInMaintenance {
		change.StartMaintenance = append(change.StartMaintenance, fmt.Sprintf("%0*d", intent.MaxNameLength, index))
	}
	require.Nil(t, state.Apply(1, time.Time{}, intent.NewSettingsCommand(change)).Result.Error)
	settings := state.Snapshot().GetSettings()
	require.Greater(t, settings.SizeVT(), 24<<20)
	require.True(t, settings.EqualVT(restoreCopy(t, state).Snapshot().GetSettings()))
}
