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
	// A cluster spans two releases, so its PreviousRelease has proposed all those entries.
	consensus.Provenance
	// Decisions is indexed by log index.
	Decisions map[uint64]intent.Decision
}

// SetUpgrade must precede the first entry.
func (m *Machine) SetUpgrade(upgrade Upgrade) { m.upgrade = upgrade }

func (u *Upgrade) getOrigin(entry *consensus.Entry) intent.Origin {
	if entry.IsFromSuccessorOfRelease4() {
		return intent.Origin{Release: intent.Release4}
	} else if !entry.IsFromEarlierRelease() {
		return intent.Origin{}
	}
	return intent.Origin{IsEarlierRelease: true, Release: u.PreviousRelease, Decision: u.Decisions[entry.Index]}
}

// checkLaterEntries follows an entry that was applied only because its proposer had a stale plan. A restarted replica of that release
// has dropped it, and may have acknowledged later entries on that state. So none of them may depend on which state is right.
func (u *Upgrade) checkLaterEntries(entry *consensus.Entry, before, after *intent.Snapshot) error {
	if u.ScanEntries == nil {
		return nil
	}
	applyEntry := func(state *intent.State, entry *consensus.Entry, origin intent.Origin) (isAccepted, isFatal bool) {
		var command *intent.Command
		if entry.Command != nil {
			var err error
			if command, err = decodeCommand(entry.Command); err != nil {
				return false, true
			}
		}
		var prepared intent.Prepared
		prepared.Prepare(command)
		prepared.Origin = origin
		outcome := state.ApplyPrepared(entry.Index, entry.Time, &prepared)
		return outcome.Result.GetError() == nil, outcome.Fatal != nil
	}
	dropped, kept := before.Fork(), after.Fork()
	applyEntry(dropped, entry, intent.Origin{IsEarlierRelease: true, Decision: intent.DecisionRejected})
	for later := range u.ScanEntries(entry.Index + 1) {
		isAccepted, isFatal := applyEntry(kept, &later, u.getOrigin(&later))
		if isFatal {
			break // The machine stops there.
		}
		if wasAccepted, _ := applyEntry(dropped, &later, u.getOrigin(&later)); wasAccepted != isAccepted && later.IsFromEarlierRelease() {
			return fmt.Errorf("log entry %d exceeds a budget, but an earlier release has acknowledged it, and drops it at a restart; "+
				"the outcome of entry %d depends on it, and %w", entry.Index, later.Index, intent.ErrDisputed)
		}
	}
	return nil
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
