package client

// The bounds on speculative hedges.
const (
	HedgeBudgetPerSecond = hedgeBudgetPerSecond
	HedgeBudgetBurst     = hedgeBudgetBurst
)

// CountHealthyEndpoints returns the number of controllers whose last probe succeeded.
func (c *Client) CountHealthyEndpoints() (count int) {
	for _, candidate := range c.pool.getEndpoints() {
		if candidate.getHealth() == healthGood {
			count++
		}
	}
	return count
}
