package statemachine

import (
	"errors"
	"fmt"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Upgrade has what decides the outcomes of an earlier release's entries. Its zero value knows nothing.
type Upgrade struct {
	// PreviousRelease is that of intent.Origin. A cluster spans two releases, so it has proposed all those entries.
	PreviousRelease int
	// Decisions is indexed by log index.
	Decisions map[uint64]intent.Decision
}

// SetUpgrade must precede the first entry.
func (m *Machine) SetUpgrade(upgrade Upgrade) { m.upgrade = upgrade }

func (u *Upgrade) getOrigin(entry *consensus.Entry) intent.Origin {
	if !entry.IsFromEarlierRelease() {
		return intent.Origin{}
	}
	return intent.Origin{IsEarlierRelease: true, Release: u.PreviousRelease, Decision: u.Decisions[entry.Index]}
}

// stopAtDispute stops the node if err is from an entry whose outcome it would have to guess.
func stopAtDispute(index uint64, err error) {
	if errors.Is(err, intent.ErrDisputed) {
		panic(consensus.ApplyError{Cause: fmt.Errorf("%w: start with --disputed-entry %d=%s if its resources have version %[2]d or its effect on the other controllers, or else with --disputed-entry %[2]d=%[4]s",
			err, index, intent.DecisionApplied, intent.DecisionRejected)})
	}
}

// MayDivideReleases reports whether a member of release 4 could accept request although this one rejects it.
func (m *Machine) MayDivideReleases(request *holdfastv1.ApplyRequest) (mayDivide bool) {
	if m.GetSettings().FeatureVersion == intent.FeatureVersion4 && m.upgrade.PreviousRelease != intent.Release5 {
		m.Inspect(func(snapshot *intent.Snapshot) { mayDivide = snapshot.MayDivideReleases(request) })
	}
	return mayDivide
}
