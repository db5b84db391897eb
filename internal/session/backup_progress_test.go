package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session/backup"
)

// A controller that resumes after a stall has a long send delay for one scan.
func TestBackupSendsAsSoonAsItsOwnDeltasAreInTime(t *testing.T) {
	srv, start, master := newTestServer(), time.Now(), &backedUpMaster{}
	srv.backups.masters.Store("other", master)
	master.RecordReport(1, start)
	var sent backup.Timeline
	sent.RecordVersion(2, start)

	srv.sender.sendDelay.Store(int64(2 * backup.MaxThreshold))
	srv.updateMasters(&sent, start.Add(10*time.Millisecond))
	require.Nil(t, master.gap.Load())
	srv.sender.sendDelay.Store(0)
	srv.updateMasters(&sent, start.Add(12*time.Millisecond))
	require.Equal(t, &gap{sentVersion: 1}, master.gap.Load())
}

func TestSeveralLostMastersGetNoBackupUnderAHeavyLoad(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b"}} {
		srv, start := newTestServer(), time.Now()
		var suspects []*protocol.Suspect
		for _, name := range names {
			master := &backedUpMaster{}
			master.RecordReport(1, start)
			srv.backups.masters.Store(name, master)
			suspects = append(suspects, &protocol.Suspect{Name: name, IsStalled: true})
		}
		srv.SetSuspects(suspects, true)
		srv.sender.hasHeavyLoad.Store(true)
		var sent backup.Timeline
		sent.RecordVersion(2, start)
		srv.updateMasters(&sent, start.Add(100*time.Millisecond))
		require.Equal(t, len(names) == 1, srv.backups.findMaster("a").gap.Load() != nil, "%d lost masters", len(names))
		require.Equal(t, len(names) > 1, srv.backups.lacksCapacity.Load(), "%d lost masters", len(names))
		srv.updateMasters(&sent, start.Add(maxFailureSilence))
		require.False(t, srv.backups.lacksCapacity.Load(), "an earlier loss costs no capacity")
	}
}
