package agent

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// BenchmarkFirstSnapshot verifies, saves, compiles and writes 30,000 entries. As in a fleet, the tables stay in memory.
func BenchmarkFirstSnapshot(b *testing.B) {
	ConfigureFleetRuntime()
	var encoder entry.Encoder
	var summary entry.Summary
	for number := range uint32(60) {
		partition := entry.NewPartitionID(entry.PartitionNetwork, number+1)
		var entries []entry.Entry
		for index := range 500 {
			entries = append(entries, entry.Neighbor{IP: entry.IP(index), MAC: entry.MAC(rand.Uint32())}.Encode())
			summary.Add(entry.NewSeed("cluster").Summarize(entry.Record{Partition: partition, Entry: entries[index]}))
		}
		encoder.Replace(partition, entries)
	}
	begin := &protocol.SnapshotBegin{Cluster: "cluster", Hypervisor: "hv-0", Epoch: 1}
	frames := protocol.AppendSnapshotEnd(appendAllBlocks(protocol.AppendMessage(nil, begin), encoder.Finish()), begin, 1, 0, summary)
	directory, tables := b.TempDir(), make([]*table, 0, 200)
	b.ReportAllocs()
	for b.Loop() {
		if len(tables) == cap(tables) {
			tables = tables[:0]
		}
		filled, err := newTable(memory.New(), filepath.Join(directory, strconv.Itoa(len(tables))), nil, slog.New(slog.DiscardHandler))
		require.NoError(b, err)
		require.NoError(b, receiveFrames(filled, frames))
		require.Greater(b, filled.flush(true).Adds, summary.Count)
		filled.retained.close()
		tables = append(tables, filled)
	}
}
