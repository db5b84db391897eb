package pacing

import "time"

// A wait names no tenant, but it closely follows that tenant's change. Each tenant with a change since the previous wait
// gains a score, which is higher for a later change, and the one with the highest pays. A tenant that waits often
// therefore pays for all its waits, and for another's only if their changes coincide.
const (
	// A change that precedes a wait by halfScoreLag scores half as much as a simultaneous one.
	halfScoreLag = 5 * time.Millisecond
	// Each wait multiplies all scores by scoreDecay, and forgets those below minScore.
	scoreDecay, minScore = 0.9, 0.001
)

// waitScores has the score of each account, without isForWaits.
type waitScores struct {
	byAccount map[account]float64
	lastWait  time.Time
}

// AddWait makes the pending write urgent, because someone waits for its version. The waits that follow no change share one account.
func (s *Scheduler) AddWait(now time.Time) {
	if !s.HasPending() {
		return
	}
	// Only some flows of a delta name its tenant.
	payers := map[time.Time]account{}
	for _, current := range s.changes {
		if earlier, found := payers[current.arrival]; current.arrival.After(s.waits.lastWait) && earlier.kind != accountTenant {
			if payer := s.ports.findAccount(current.rule); !found || payer.kind != 0 {
				payers[current.arrival] = payer
			}
		}
	}
	gains := map[account]float64{}
	for arrival, payer := range payers {
		gains[payer] = max(gains[payer], 1/(1+float64(now.Sub(arrival))/float64(halfScoreLag)))
	}
	payer := s.waits.addWait(now, gains)
	payer.isForWaits = true
	s.urgentAccounts[payer] = true
}

// addWait returns the account of gains with the highest score, or the zero value.
func (w *waitScores) addWait(now time.Time, gains map[account]float64) (payer account) {
	scores, highest := map[account]float64{}, 0.0
	for candidate, score := range w.byAccount {
		if score >= minScore {
			scores[candidate] = score * scoreDecay
		}
	}
	for candidate, gain := range gains {
		if scores[candidate] += gain; scores[candidate] > highest {
			payer, highest = candidate, scores[candidate]
		}
	}
	w.byAccount, w.lastWait = scores, now
	return payer
}
