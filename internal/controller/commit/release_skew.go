package commit

import (
	"errors"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// mayDivideReleases reports whether request needs startAfterPreflight because it may
// exceed a budget that it would not exceed on a member of release 4.
func (p *Pipeline) mayDivideReleases(request *holdfastv1.ApplyRequest) bool {
	if !p.config.Machine.MayDivideReleases(request) {
		return false
	}
	_, err := p.tryInline(request)
	rejection, isRejection := errors.AsType[*intent.Error](err)
	return errors.Is(err, intent.ErrPreflightTooLarge) || isRejection && rejection.ExceedsBudget()
}
