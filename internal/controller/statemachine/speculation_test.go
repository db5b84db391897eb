package statemachine

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The reference executes every commit itself, because nothing starts a speculation on it.
func TestUploadsArePublishedAlikeWithAndWithoutSpeculationOrRestore(t *testing.T) {
	sessionServer, machine, reference := newTestHub(t), New(), intent.NewStateAt(intent.FeatureVersion1)
	machine.Attach(Observers{SessionServer: sessionServer})
	// digests has those of the last batch.
	digests := map[uint64]uint64{}
	applyCommands := func(commands ...*intent.Command) {
		var entries []consensus.Entry
		clear(digests)
		for _, command := range commands {
			entries = append(entries, consensus.Entry{Index: reference.GetVersion() + 1, Command: encodeCommand(t, command)})
			require.Nil(t, reference.Apply(reference.GetVersion()+1, time.Time{}, command).Result.Error)
			digests[reference.GetVersion()] = reference.GetDigest()
		}
		require.Equal(t, make([][]byte, len(entries)), machine.Apply(entries))
	}
	newCommand := func(operations []*holdfastv1.Operation) *intent.Command {
		return intent.NewTransactionCommand(intenttest.NewRequest(operations...))
	}
	const portCount = 2000
	uploader, other := intenttest.Tenant{Name: "x", HypervisorCount: 20, GroupCount: 1, IPsPerPort: 1}, intenttest.Tenant{Name: "y", HypervisorCount: 20, GroupCount: 1}
	applyCommands(intent.NewRaiseCommand(intent.FeatureVersion2), newCommand(slices.Concat(intenttest.PutHypervisors(20), uploader.PutTargets(), other.PutTargets())))

	for round := range 6 {
		uploader.HypervisorCount--
		uploadIndex := reference.GetVersion() + 1
		for _, part := range intent.SplitUpload(encodeCommand(t, newCommand(uploader.PutPorts(0, portCount+round)))) {
			if part.SliceNumber > 0 {
				part.UploadIndex = uploadIndex
			}
			applyCommands(intent.NewUploadSliceCommand(part))
		}
		switch round {
		case 3: // The commit arrives at once, as in a replay.
		case 4:
			var checkpoint bytes.Buffer
			payload, release := machine.Checkpoint()
			_, err := payload.WriteTo(&checkpoint)
			release()
			require.NoError(t, err)
			require.NoError(t, machine.Restore(reference.GetVersion(), &checkpoint))
		default:
			require.Nil(t, machine.WaitForSpeculation(t.Context(), uploadIndex))
			require.Nil(t, machine.FindBlocker(intenttest.NewRequest(other.PutPorts(0, 1)...)))
		}
		// Another tenant takes slots before and after the commit, in the same batch.
		applyCommands(newCommand(other.PutPorts(10*round, 3)), intent.NewCommitUploadCommand(uploadIndex, nil), newCommand(other.PutPorts(10*round+3, 3)))

		snapshot, release := machine.ShareSnapshot()
		for _, hypervisor := range []string{"hv-0", "hv-1", "hv-11", "hv-19"} {
			expected := view.Compute(reference.Snapshot(), hypervisor)
			_, records := sessionServer.GetRecords(hypervisor)
			require.Equal(t, sortRecords(expected), sortRecords(records), "round %d, %s", round, hypervisor)
			require.Equal(t, expected, sortRecords(view.Compute(snapshot, hypervisor)), "round %d, %s", round, hypervisor)
		}
		release()
		for version, expected := range digests {
			_, digest := machine.Checker.GetDigest(version)
			require.Equal(t, expected, digest, "round %d, version %d", round, version)
		}
	}
	require.GreaterOrEqual(t, machine.speculationHitCount.Load(), uint64(4))
	require.NotZero(t, machine.speculationMissCount.Load())
}

func TestUploadWithoutACommitBlocksItsTenantOnlyUntilCommitTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine, index := New(), uint64(0)
		applyCommand := func(command *intent.Command) {
			index++
			require.Equal(t, [][]byte{nil}, machine.Apply([]consensus.Entry{{Index: index, Command: encodeCommand(t, command)}}))
		}
		tenant := intenttest.Tenant{Name: "x", HypervisorCount: 2, GroupCount: 1}
		applyCommand(intent.NewRaiseCommand(intent.FeatureVersion2))
		applyCommand(intent.NewTransactionCommand(intenttest.NewRequest(slices.Concat(intenttest.PutHypervisors(2), tenant.PutTargets())...)))
		request := intenttest.NewRequest(tenant.PutPorts(0, 10)...)
		applyCommand(intent.NewUploadSliceCommand(intent.SplitUpload(encodeCommand(t, intent.NewTransactionCommand(request)))[0]))
		synctest.Wait()

		blocker := machine.FindBlocker(request)
		require.NotNil(t, blocker)
		require.False(t, wait.IsClosedWithin(blocker, commitTimeout/2))
		require.True(t, wait.IsClosedWithin(blocker, time.Second), "the tenant is still blocked")
		require.Nil(t, machine.FindBlocker(request))
		require.Zero(t, machine.uploadCount.Load())
	})
}

func sortRecords(records []entry.Record) []entry.Record {
	slices.SortFunc(records, func(a, b entry.Record) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Key, b.Key))
	})
	return records
}

func TestIdleClusterUploadsOnlyACommandThatWouldStallItsLeader(t *testing.T) {
	machine := New()
	machine.Apply([]consensus.Entry{{Index: 1, Command: encodeCommand(t, intent.NewRaiseCommand(intent.FeatureVersion2))}})
	require.False(t, machine.NeedsUpload("request", MaxEntryBytes, false))
	require.True(t, machine.NeedsUpload("request", MaxEntryBytes+1, false))
}
