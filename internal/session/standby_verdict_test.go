package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

func TestSecondBackupDelaysAVerdictOnlyIfTheFirstReportsIt(t *testing.T) {
	srv, master, first := &Server{}, &backedUpMaster{}, &backedUpMaster{}
	srv.backups.masters.Store("master", master)
	srv.backups.masters.Store("first", first)
	first.isInTime.Store(true)
	isRedundant := func(firstBackup *backedUpMaster, suspectNames ...string) bool {
		c, b, verdicts := &connection{}, &binding{}, &protocol.Status{}
		b.request.Store(&bindingRequest{epoch: 1, master: master, firstBackup: firstBackup})
		b.currentEpoch.Store(1)
		c.binding.Store(b)
		for _, name := range suspectNames {
			verdicts.Suspects = append(verdicts.Suspects, &protocol.Suspect{Name: name})
		}
		return srv.isVerdictRedundant(c, verdicts)
	}
	require.True(t, isRedundant(first, "master"))
	require.False(t, isRedundant(nil, "master"), "the first backup")
	require.False(t, isRedundant(first, "master", "first"), "the first backup has a verdict too")
	require.False(t, isRedundant(first), "the end of a verdict")
	first.isInTime.Store(false)
	require.False(t, isRedundant(first, "master"), "the first backup is late")
}
