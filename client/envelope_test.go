package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func encodeEnvelope(flags byte, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

// FuzzReadMessage checks that the reader returns exactly the whole, plain
// envelopes at the start of a body, however the body is divided, that it never
// alters a message that it has returned, and that no result passes for a
// success without a version.
func FuzzReadMessage(f *testing.F) {
	encodeResponse := func(text string) []byte {
		message, err := (&holdfastv1.ApplyStreamResponse{LeaderAddress: text, Results: []*holdfastv1.ApplyResult{
			{CallId: 1, Version: 7}, {CallId: 2},
			{CallId: 3, Error: &holdfastv1.ApplyError{Code: 14, Message: text, Refused: &holdfastv1.Refused{Reason: "no_majority"}}},
		}}).MarshalVT()
		require.NoError(f, err)
		return encodeEnvelope(0, message)
	}
	envelope := encodeResponse("first")
	f.Add(bytes.Join([][]byte{encodeEnvelope(0, nil), envelope, encodeResponse("other"), encodeEnvelope(endStreamFlag, []byte("{}"))}, nil))
	f.Add(envelope[:len(envelope)-1])
	f.Add(encodeEnvelope(1, envelope[envelopeHeaderBytes:]))
	f.Add(encodeEnvelope(0, []byte{0xff}))
	f.Add([]byte{0, 0x01, 0, 0, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		var expected []*holdfastv1.ApplyStreamResponse
		for rest := body; len(rest) >= envelopeHeaderBytes && rest[0] == 0; {
			end, response := envelopeHeaderBytes+int(binary.BigEndian.Uint32(rest[1:])), &holdfastv1.ApplyStreamResponse{}
			if end > len(rest) || response.UnmarshalVT(rest[envelopeHeaderBytes:end]) != nil {
				break
			}
			expected, rest = append(expected, response), rest[end:]
		}

		reader := responseReader{body: bufio.NewReader(iotest.OneByteReader(bytes.NewReader(body)))}
		var actual []*holdfastv1.ApplyStreamResponse
		for response, err := reader.readMessage(); err == nil; response, err = reader.readMessage() {
			actual = append(actual, response)
		}
		require.LessOrEqual(t, len(reader.buffer), maxResponseBytes)
		require.Len(t, actual, len(expected))
		for index, response := range actual {
			require.True(t, response.EqualVT(expected[index]), "message %d is %v, expected %v", index, response, expected[index])
			for _, result := range response.Results {
				require.Equal(t, result.Error == nil && result.Version != 0, convertResult(result).err == nil, "%v", result)
			}
		}
	})
}
