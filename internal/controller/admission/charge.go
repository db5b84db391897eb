package admission

import "time"

// chargeTenant adds work to one debt of owner, and reports whether owner is still within its allowance.
func (s *Scheduler[Item]) chargeTenant(owner *tenant[Item], paidAt *float64, work int) bool {
	clock, allowance := s.load.allowanceClock, s.load.getAllowance()
	*paidAt = min(max(*paidAt, clock)+float64(work), clock+allowance*maxDebtSeconds)
	return owner.account.getDebt(clock) <= allowance*burstSeconds
}

// chargeHeavyTenants adds work to one debt of heavyAccount. Unused time of up to creditDuration pays for it.
func (s *Scheduler[Item]) chargeHeavyTenants(paidAt *float64, work int, creditDuration time.Duration) {
	if !s.load.isRateLimited() {
		return
	}
	clock, rate := s.load.heavyClock, max(s.load.heavyRate, minLogRate)
	charged := max(*paidAt, clock-rate*creditDuration.Seconds()) + min(float64(work), rate*maxDebtSeconds)
	*paidAt = min(charged, clock+rate*MaxQueueDuration.Seconds())
}

// chargeShare adds work to one debt of owner.shareAccount, and reports whether owner is still within its part of the
// heavy rate. One part stays free, so the rate is not exceeded before a further heavy tenant is counted.
func (s *Scheduler[Item]) chargeShare(owner *tenant[Item], paidAt *float64, work int) bool {
	clock, rate := s.load.heavyClock, s.load.heavyRate
	*paidAt = min(max(*paidAt, clock)+float64(work*(max(s.heavyTenantCount, 1)+1)), clock+2*rate*shareBurstSeconds)
	return owner.shareAccount.getDebt(clock) <= rate*shareBurstSeconds
}

// RecordExecutions charges executions to their tenants. It does not block.
func (s *Scheduler[Item]) RecordExecutions(executions ...Execution) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.load.advanceClocks(now)
	for _, execution := range executions {
		execution.Cost.EntryCount += execution.LocalEntryCount * max(1, s.servingControllerCount)
		owner := s.getTenant(execution.Key)
		work := execution.Cost.getWork() + owner.fanOut.addExecution(now, execution.Cost)
		if !execution.IsUpload && s.chargeTenant(owner, &owner.account.executed, work) && !owner.isHeavy {
			sampledWork := min(work, maxSampledWork-owner.sampledWork)
			owner.sampledWork += sampledWork
			s.load.sampledLightWork.count += sampledWork
			s.load.lightWork.count += work
			// A flood of new names is heavy under the keys of its callers, which the log does not have.
			if execution.Key.Tenant != 0 {
				s.load.lightTransactions.count++
			}
			continue
		}
		s.load.heavyWork.count += work
		s.load.heavyLogWork.count += execution.Cost.getLogWork()
		if entryWork := execution.Cost.getEntryWork(); entryWork >= minWindow {
			s.feedbackEnd = now.Add(min(convertToDuration(float64(entryWork), minLogRate), feedbackDelay))
		}
		s.chargeShare(owner, &owner.shareAccount.executed, work)
		s.chargeHeavyTenants(&s.heavyAccount.executed, work, executedCredit)
	}
}
