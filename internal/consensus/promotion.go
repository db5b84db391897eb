package consensus

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	promotionCheckTimeout = 3 * time.Second
	// promotionCheckLifetime is how long the result of Config.CheckPromotion is used.
	promotionCheckLifetime = 250 * time.Millisecond
)

// promotionChecker runs Config.CheckPromotion outside the Raft loop, which owns its fields.
type promotionChecker struct {
	*Node
	checks map[string]*promotionCheck
}

type promotionCheck struct {
	isRunning bool
	memberID  uint64
	expiresAt time.Time
	// failure is empty if the last check has passed.
	failure string
}

// isPromotable implements replica.Config.IsPromotable. It returns false until a check has passed.
func (p *promotionChecker) isPromotable(member *schema.Member) bool {
	if p.config.CheckPromotion == nil {
		return true
	}
	check := p.checks[member.Name]
	if check == nil {
		check = &promotionCheck{}
		p.checks[member.Name] = check
	}
	if check.memberID == member.Id && time.Now().Before(check.expiresAt) {
		return check.failure == ""
	}
	if !check.isRunning {
		check.isRunning = true
		p.startWorker(func() error { p.runCheck(check, decodeMember(member)); return nil })
	}
	return false
}

func (p *promotionChecker) runCheck(check *promotionCheck, member Member) {
	ctx, cancel := context.WithTimeout(p.ctx, promotionCheckTimeout)
	defer cancel()
	failure := ""
	if err := p.config.CheckPromotion(ctx, member); err != nil {
		failure = err.Error()
	}
	p.submit(func() {
		if failure != "" && failure != check.failure {
			p.config.Logger.Warn("cannot promote a member", "member", member.Name, "error", failure)
		}
		*check = promotionCheck{memberID: member.ID, expiresAt: time.Now().Add(promotionCheckLifetime), failure: failure}
	})
}
