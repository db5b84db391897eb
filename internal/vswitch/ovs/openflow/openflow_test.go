package openflow

import (
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

func TestDecodeInvertsEncode(t *testing.T) {
	for _, table := range vswitchtest.ListSampleTables() {
		requireDecodeInvertsEncode(t, table)
	}
}

func requireDecodeInvertsEncode(t *testing.T, table []flow.Flow) {
	ids := map[FlowID]bool{}
	for _, sample := range table {
		encoded := EncodeRule(sample.Expand())
		require.Equal(t, sample.String(), encoded.String())
		require.False(t, ids[encoded.ComputeID()], "duplicate ID of %s", sample)
		ids[encoded.ComputeID()] = true

		fields := slices.Collect(flow.SplitFields(encoded.Match))
		slices.Reverse(fields)
		encoded.Match = slices.Concat(fields...)
		require.True(t, ids[encoded.ComputeID()], "the ID of %s depends on field order", sample)
	}
}

func FuzzFlowStatistics(f *testing.F) {
	for _, sample := range slices.Concat(vswitchtest.ListSampleTables()...) {
		encoded := EncodeRule(sample.Expand())
		body := append(appendMatch(make([]byte, 48), encoded.Match), encoded.Instructions...)
		wire.PutUint16(body, uint16(len(body)))
		f.Add(body)
		f.Add(body[:len(body)-1])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		flows, err := appendFlowStatistics(nil, body)
		require.Equal(t, err != nil || len(body) == 0, len(flows) == 0)
		for _, parsed := range flows {
			require.Contains(t, parsed.String(), "priority=")
		}
	})
}

// dialMock connects to a server that sends output and then discards its input.
func dialMock(t *testing.T, output []byte, timeout time.Duration) error {
	path := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			_, _ = socket.Write(output)
			_, _ = io.Copy(io.Discard, socket)
		}
	}()
	_, err = Dial(t.Context(), path, timeout, func() {})
	return err
}

func TestDialReportsBadPeer(t *testing.T) {
	require.ErrorContains(t, dialMock(t, nil, 50*time.Millisecond), "no reply within 50ms")
	for expected, output := range map[string][]byte{
		"protocol version 0x1":    {1, typeError, 0, 12, 0, 0, 0, 1, 0, 0, 0, 0},
		"below the header length": {version, typeError, 0, 4, 0, 0, 0, 1},
		"truncated":               {version, typeMultipartReply, 0, 8, 0, 0, 0, 2},
	} {
		require.ErrorContains(t, dialMock(t, output, time.Minute), expected)
	}
}
