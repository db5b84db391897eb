package agent

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

const listingDuration = 100 * time.Millisecond

// slowSwitch lists pageCount pages in listingDuration, each time at a new version.
type slowSwitch struct {
	*memory.Switch
	pageCount int
	version   uint64
}

func (s *slowSwitch) ListFlowsWithVersion() ([]string, uint64, error) {
	time.Sleep(listingDuration)
	s.version++
	return slices.Repeat([]string{strings.Repeat("x", protocol.FlowPageBytes)}, s.pageCount), s.version, nil
}

func newTestRunner(t *testing.T, pageCount int) *queryRunner {
	table, err := newTable(&slowSwitch{Switch: memory.New(), pageCount: pageCount}, "", nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return newQueryRunner(table)
}

func newPageQuery(nonce, offset uint64) *protocol.Query {
	return &protocol.Query{Kind: protocol.Query_KIND_LIST_FLOWS, IsPaged: true, Nonce: nonce, Offset: offset}
}

func TestListingsRunInTurnAndLeaveTheTableUnlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryCount = 300
		runner, started := newTestRunner(t, 1), time.Now()
		var queries sync.WaitGroup
		for nonce := range uint64(queryCount) {
			queries.Go(func() { assert.Len(t, runner.runQuery(t.Context(), newPageQuery(nonce, 0)).Flows, 1) })
		}
		time.Sleep(listingDuration / 2)
		require.True(t, runner.table.mutex.TryLock(), "a delta would wait for the listing")
		runner.table.mutex.Unlock()
		queries.Wait()
		require.Equal(t, (2*queryCount-1)*listingDuration, time.Since(started))
	})
}

func TestSessionEndsWithoutWaitingForAListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner, started := newTestRunner(t, 1), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.Nil(t, runner.runQuery(ctx, newPageQuery(1, 0)))
		require.Equal(t, time.Millisecond, time.Since(started))
		runner.background.Wait()
	})
}

func TestPagesContinueOneCopyUntilItIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := newTestRunner(t, 3)
		readPage := func(nonce, offset uint64) *protocol.Reply {
			return runner.runQuery(t.Context(), newPageQuery(nonce, offset))
		}
		for nonce := range uint64(maxListingCount) {
			require.EqualValues(t, 1, readPage(nonce, 0).NextOffset)
		}
		require.True(t, readPage(maxListingCount, 0).IsOverloaded)

		time.Sleep(2 * listingIdleTimeout)
		require.EqualValues(t, 2, readPage(0, 1).NextOffset)
		require.Empty(t, readPage(maxListingCount, 0).Error)
		require.Equal(t, errListingExpired.Error(), readPage(1, 1).Error)
		last := readPage(0, 2)
		require.Len(t, last.Flows, 1)
		require.Equal(t, [2]uint64{1, 0}, [2]uint64{last.Version, last.NextOffset})

		time.Sleep(listingLifetime + time.Second)
		require.Equal(t, errListingExpired.Error(), readPage(maxListingCount, 1).Error)
	})
}
