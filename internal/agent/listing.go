package agent

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// maxListingCount bounds the copies of the table that the agent keeps.
	maxListingCount = 4
	// A listing that is not read for listingIdleTimeout is evicted for a new one. One that is not read for listingLifetime ends anyway.
	listingIdleTimeout = 2 * time.Second
	listingLifetime    = time.Minute
)

var (
	errTooManyListings = fmt.Errorf("the agent has %d listings in progress", maxListingCount)
	errListingExpired  = errors.New("the listing was read too slowly, and has expired")
)

// listing is one copy of the table, which is returned page by page.
type listing struct {
	flows    []string
	version  uint64
	lastRead time.Time
	expiry   *time.Timer
}

// listingCache holds the listings in progress by Query.nonce. They outlive
// sessions, so a listing continues through the next master.
type listingCache struct {
	mutex    sync.Mutex
	listings map[uint64]*listing
}

// listFlows answers a query of KIND_LIST_FLOWS. It does not hold table.mutex, so deltas continue while the flows are formatted.
func (c *listingCache) listFlows(target vswitch.Switch, query *protocol.Query) *protocol.Reply {
	reply := &protocol.Reply{Id: query.Id}
	current, err := c.takeListing(query)
	reply.IsOverloaded = err != nil
	if err == nil && current == nil {
		started := time.Now()
		current = &listing{}
		current.flows, current.version, err = target.ListFlowsWithVersion()
		c.extendListings(time.Since(started) + maxQueryPause)
	}
	if err != nil {
		reply.Error = err.Error()
		return reply
	}
	reply.Version, reply.Flows = current.version, current.flows[min(query.Offset, uint64(len(current.flows))):]
	if count := protocol.CountPageFlows(reply.Flows); count < len(reply.Flows) {
		reply.Flows, reply.NextOffset = reply.Flows[:count], query.Offset+uint64(count)
		c.storeListing(query.Nonce, current)
	}
	return reply
}

// takeListing removes and returns the listing of query, or returns nil if there is room for a new one.
func (c *listingCache) takeListing(query *protocol.Query) (*listing, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.listings[query.Nonce]; found != nil {
		found.expiry.Stop()
		delete(c.listings, query.Nonce)
		return found, nil
	}
	if query.Offset > 0 {
		return nil, errListingExpired
	}
	if len(c.listings) >= maxListingCount {
		maps.DeleteFunc(c.listings, func(_ uint64, candidate *listing) bool { return time.Since(candidate.lastRead) >= listingIdleTimeout })
	}
	if len(c.listings) >= maxListingCount {
		return nil, errTooManyListings
	}
	return nil, nil
}

func (c *listingCache) storeListing(nonce uint64, stored *listing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored.lastRead, c.listings[nonce] = time.Now(), stored
	stored.expiry = time.AfterFunc(listingLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.listings, nonce)
	})
}

// extendListings discounts a time in which the agent answered no query, because no reader was slow then.
func (c *listingCache) extendListings(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, waiting := range c.listings {
		waiting.lastRead = waiting.lastRead.Add(duration)
	}
}
