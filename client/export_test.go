package client

// The bounds on speculative hedges.
const (
	HedgeBudgetPerSecond = hedgeBudgetPerSecond
	HedgeBudgetBurst     = hedgeBudgetBurst
)

// AreAllConnectionsOpen reports whether every endpoint has its secondary connections.
func (c *Client) AreAllConnectionsOpen() bool {
	for _, candidate := range c.pool.getEndpoints() {
		if candidate.getOpenConnection(connectionsPerEndpoint-1) == nil {
			return false
		}
	}
	return true
}

// CountHealthyEndpoints returns the number of controllers whose last probe succeeded.
func (c *Client) CountHealthyEndpoints() (count int) {
	for _, candidate := range c.pool.getEndpoints() {
		if candidate.getHealth() == healthGood {
			count++
		}
	}
	return count
}
