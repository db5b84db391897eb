package apiserver

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

var applyDescriptor = (&holdfastv1.ApplyRequest{}).ProtoReflect().Descriptor()

// fillRequest repeats resource up to MaxRequestBytes in the binary encoding.
func fillRequest(resource any) []byte {
	encoded, _ := intenttest.NewRequest(intenttest.Put(resource)).MarshalVT()
	return bytes.Repeat(encoded, MaxRequestBytes/len(encoded))
}

func TestElementLimitsAdmitTheDensestValidRequests(t *testing.T) {
	for _, resource := range []any{
		&holdfastv1.Router{Id: "r", Routes: slices.Repeat([]*holdfastv1.Route{{Destination: "1.0.0.0/8", NextHop: "1.1.1.1"}}, 16384)},
		&holdfastv1.Port{Id: "p", Ips: slices.Repeat([]string{"1.1.1.1"}, 256), SecurityGroups: slices.Repeat([]string{"g"}, 32)},
	} {
		require.NoError(t, new(elementCounter).scanBinary(fillRequest(resource), applyDescriptor))
	}
	// Punctuation inside a string is text.
	text := `{"request_id": "\"` + strings.Repeat(`[{,\\`, maxListLength) + `", "operations": []}`
	require.NoError(t, new(elementCounter).scanJSON([]byte(text)))
}

func TestElementLimitsRejectEmptyElements(t *testing.T) {
	router := &holdfastv1.Router{Routes: slices.Repeat([]*holdfastv1.Route{{}}, 16384)}
	require.ErrorContains(t, new(elementCounter).scanBinary(fillRequest(router), applyDescriptor), "too many elements")
	require.ErrorContains(t, new(elementCounter).scanBinary(fillRequest(&holdfastv1.Port{Ips: make([]string, 1000)}), applyDescriptor), "too many elements")
	// Another field between the elements hides the list's length, but not its size.
	alternating := bytes.Repeat([]byte{0x12, 0, 0x20, 0}, 2<<20)
	require.ErrorContains(t, new(elementCounter).scanBinary(alternating, applyDescriptor), "too many elements")

	routers := strings.Repeat(`{"put":{"router":{"routes":[`+strings.Repeat("{},", 16383)+`{}]}}},`, 100)
	require.ErrorContains(t, new(elementCounter).scanJSON([]byte(`{"operations":[`+routers)), "too many elements")
	require.ErrorContains(t, new(elementCounter).scanJSON(bytes.Repeat([]byte("["), 1<<20)), "nested")
}

// FuzzElementCounter checks that no encoding makes the decoder allocate messages that the scan has not counted.
func FuzzElementCounter(f *testing.F) {
	f.Add([]byte{0x12, 0, 0x12, 0})
	f.Add([]byte{0x92, 0x80, 0x80, 0x80, 0x80, 0x01, 0, 0x12, 0}) // The generated decoder truncates this field number to 2.
	f.Add([]byte(`]}{"operations":[{},"\`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = new(elementCounter).scanJSON(encoded) // It must not panic.
		var counter elementCounter
		var request holdfastv1.ApplyRequest
		if counter.scanBinary(encoded, applyDescriptor) == nil && request.UnmarshalVT(encoded) == nil {
			require.GreaterOrEqual(t, counter.decodedBytes, len(request.Operations)*decodedMessageBytes)
		}
	})
}
