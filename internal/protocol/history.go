package protocol

import "github.com/nalora-cloud/holdfast/internal/loghistory"

// ListEarlierHistories returns Delta.earlier_histories for a receiver that is at firstVersion or later.
func ListEarlierHistories(table *loghistory.Table, firstVersion, version uint64) (spans []*HistorySpan) {
	for lastVersion, id := range table.ScanEnds(firstVersion, version) {
		spans = append(spans, &HistorySpan{LastVersion: lastVersion, History: uint64(id)})
	}
	return spans
}

// GetHistoryAt returns the sender's history ID of version, which is at most d.Version.
func (d *Delta) GetHistoryAt(version uint64) loghistory.ID {
	for _, span := range d.EarlierHistories {
		if version <= span.LastVersion {
			return loghistory.ID(span.History)
		}
	}
	return loghistory.ID(d.History)
}
