package session

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// publishBesideHeavyTenant publishes 1,000 changes of wideTenant in a second, and 100 to all sessions, each of another light tenant.
func (f *senderFixture) publishBesideHeavyTenant() {
	for millisecond := range 1000 {
		f.publishChange(wideTenant)
		if millisecond%10 == 0 {
			f.version++
			record := entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, otherTenant), Entry: entry.Entry{Key: f.version, Value: 1}}
			f.server.Publish(Publication{Version: f.version, Tenant: uint32(otherTenant + f.version), Update: &view.Update{Added: []entry.Record{record}}})
		}
		time.Sleep(time.Millisecond)
	}
}

func TestHeavyLoadLimitsAllPacketsAndIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newSenderFixture(t), time.Now()
		f.publishBesideHeavyTenant()
		deltaCount := 0
		for index := range fixtureSessionCount {
			deltaCount += len(f.listDelays(index, start))
		}
		require.InEpsilon(t, heavyPacketShare*DefaultMessageRate, deltaCount, 0.1)
		require.Zero(t, f.server.GetBacklogAge())

		time.Sleep(heavyLoadHoldDuration + time.Second)
		f.server.mutex.Run(func() { require.Zero(t, f.server.sender.getLoadLimit(time.Now())) })
	})
}

func TestSilentSessionTakesNoPacketsOfAHeavyLoadUntilItIsHeardAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		silent := f.server.sessions["0"]
		silent.lastFrame.Store(new(time.Now().Add(-2 * silenceTimeout)))
		f.publishBesideHeavyTenant()
		start := time.Now()
		f.publishBesideHeavyTenant()
		require.Empty(t, f.listDelays(0, start))

		silent.lastFrame.Store(new(time.Now()))
		time.Sleep(5 * tickInterval)
		require.Len(t, f.listDelays(0, start), 1)
	})
}

func TestControllerWithoutSessionsHasNoCPUPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, master := newTestServer(), newSenderFixture(t).server
		voter.RecordBatch(time.Second)
		master.RecordBatch(time.Second)
		require.Zero(t, voter.GetCPUPressure())
		require.Positive(t, master.GetCPUPressure())
	})
}

func TestBackupPaysForEveryPacketOfAPass(t *testing.T) {
	const outputCount, packetsPerOutput = 2000, 2
	s := &backupSender{server: newTestServer(), outputs: slices.Repeat([]backupOutput{{end: datagram.MaxSize}}, outputCount)}
	pause := s.chargeOutputs(rate.NewLimiter(backupPacketRate, backupPacketBurst), time.Now())
	require.InEpsilon(t, float64(outputCount*packetsPerOutput-backupPacketBurst)/backupPacketRate, pause.Seconds(), 0.01)
}

func TestSnapshotAsLongAsADeltaIsNoTransferUnderAHeavyLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		f.publishBesideHeavyTenant()
		c := f.server.sessions["0"]
		f.server.mutex.Run(func() { c.state, c.transferring = stateSnapshot, true })
		f.publishBesideHeavyTenant()
		f.server.mutex.Run(func() {
			require.Greater(t, c.subscriber.GetQueuedSize(), egress.MaxShortTransferSize)
			c.awaitsSnapshot = true
		})
		time.Sleep(2 * tickInterval)
		f.server.mutex.Run(func() { require.Equal(t, stateStreaming, c.state) })
		require.Zero(t, f.server.config.Egress.GetProgress()-1, "no transfer has sent a byte")
	})
}
