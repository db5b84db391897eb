package statemachine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

func TestAgentsAndControllersSupportTheSameFeatureVersion(t *testing.T) {
	require.Equal(t, intent.SupportedFeatureVersion, protocol.SupportedFeatureVersion)
}

func generateCommands(count int) []*intent.Command {
	commands := []*intent.Command{
		intent.NewAcquireCommand(&intent.Acquire{Hypervisor: "hv-0", Controller: "c0"}),
		intent.NewSettingsCommand(&intent.SettingsChange{IssuedAt: timestamppb.Now(), Controllers: []*intent.ControllerChange{{Name: "c0"}}}),
	}
	generator := intenttest.NewGenerator(1)
	for range count {
		commands = append(commands, intent.NewTransactionCommand(generator.GenerateRequest()))
	}
	return commands
}

func encodeCommand(t testing.TB, command *intent.Command) []byte {
	encoded, err := proto.Marshal(command)
	require.NoError(t, err)
	return encoded
}

func TestUnknownFieldAtAnyDepthIsFoundByBothProposerAndReplica(t *testing.T) {
	listUnknownFields := func(message protoreflect.Message) [][]byte {
		lowestUnknown := protowire.Number(13)
		for message.Descriptor().Fields().ByNumber(lowestUnknown) != nil {
			lowestUnknown++
		}
		return [][]byte{
			protowire.AppendString(protowire.AppendTag(nil, lowestUnknown, protowire.BytesType), "short"),
			protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1),
		}
	}
	visited := map[protoreflect.Name]bool{}
	for _, command := range generateCommands(200) {
		_, err := decodeCommand(encodeCommand(t, command))
		require.NoError(t, err)
		var messages []protoreflect.Message
		require.NoError(t, protorange.Range(command.ProtoReflect(), func(values protopath.Values) error {
			if message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
				messages = append(messages, message)
			}
			return nil
		}))
		for position, message := range messages {
			visited[message.Descriptor().Name()] = true
			message.SetUnknown(listUnknownFields(message)[position%2])
			_, err := decodeCommand(encodeCommand(t, command))
			require.ErrorIs(t, err, intent.ErrUnsupported, message.Descriptor().Name())
			if request := command.GetTransaction(); request != nil && position > 0 {
				encoded, err := proto.Marshal(request)
				require.NoError(t, err)
				require.ErrorContains(t, CheckUnknownFields(encoded), "unknown field number")
			}
			message.SetUnknown(nil)
		}
	}
	for _, name := range []protoreflect.Name{"Command", "Acquire", "Timestamp", "ControllerChange", "Operation", "Resource", "Port", "RouterInterface"} {
		require.True(t, visited[name], name)
	}
}

func TestApplyStopsBeforeAnEntryOfALaterRelease(t *testing.T) {
	unknownKind := protowire.AppendBytes(protowire.AppendTag(nil, 14, protowire.BytesType), nil)
	for _, unsupported := range [][]byte{unknownKind, encodeCommand(t, intent.NewRaiseCommand(intent.SupportedFeatureVersion+1))} {
		// The larger batch is prepared on another goroutine.
		for _, count := range []int{0, 1000} {
			var entries []consensus.Entry
			appendEntry := func(command []byte) {
				entries = append(entries, consensus.Entry{Index: uint64(len(entries) + 1), Command: command})
			}
			for _, command := range generateCommands(count) {
				appendEntry(encodeCommand(t, command))
			}
			lastIndex := uint64(len(entries))
			appendEntry(unsupported)
			appendEntry(entries[0].Command)
			machine := New()
			func() {
				defer func() {
					failure, isApplyError := recover().(consensus.ApplyError)
					require.True(t, isApplyError)
					require.ErrorIs(t, failure.Cause, intent.ErrUnsupported)
					require.ErrorContains(t, failure.Cause, fmt.Sprintf("log entry %d: ", lastIndex+1))
				}()
				machine.Apply(entries)
			}()
			require.Equal(t, lastIndex, machine.state.GetVersion())
		}
	}
}

// BenchmarkDecodeCommand shows the share of the scan in the preparation of an entry.
func BenchmarkDecodeCommand(b *testing.B) {
	var encoded [][]byte
	for _, command := range generateCommands(1000) {
		encoded = append(encoded, encodeCommand(b, command))
	}
	b.Run("scan", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			getCommandLayout().findUnknownField(encoded[index%len(encoded)])
		}
	})
	b.Run("scan_decode_prepare", func(b *testing.B) {
		var prepared intent.Prepared
		for index := 0; b.Loop(); index++ {
			command, _ := decodeCommand(encoded[index%len(encoded)])
			prepared.Prepare(command)
		}
	})
}

// A first-release replica ignores a field that it does not know. Before a new
// field is counted here, the proposer must refuse it below its feature version.
func TestTransactionsHaveOnlyGatedFields(t *testing.T) {
	layouts, fieldCount := map[protoreflect.FullName]*messageLayout{}, 0
	buildMessageLayout((&holdfastv1.ApplyRequest{}).ProtoReflect().Descriptor(), layouts)
	for _, layout := range layouts {
		for _, field := range layout.fields {
			if field.descriptor != nil {
				fieldCount++
			}
		}
	}
	require.Equal(t, 114, fieldCount)
}
