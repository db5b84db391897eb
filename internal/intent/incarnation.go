package intent

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// A restored backup or a forced quorum discards a part of the log, whose numbers
// held switches still use. The new incarnation cannot know them, and neither
// those of other incarnations that started from the same state. It
// therefore allocates elsewhere, and tags its networks in case a VNI is equal all
// the same. See journal/incarnation-numbers.md.

// NewBeginIncarnationCommand returns the first command of a new incarnation.
// That keeps the active feature version, or raises it to FeatureVersion2, which has network tags.
func NewBeginIncarnationCommand() *Command {
	return NewSettingsCommand(&SettingsChange{BeginIncarnation: true})
}

// BeginsIncarnation reports whether the command of the last Prepare is that of NewBeginIncarnationCommand.
func (p *Prepared) BeginsIncarnation() bool {
	return !p.isTransaction && p.command.GetSettingsChange().GetBeginIncarnation()
}

// BeginIncarnation is the effect of NewBeginIncarnationCommand, for the state of a backup.
func (s *State) BeginIncarnation() {
	s.current.settings = s.current.settings.CloneVT()
	s.current.settings.beginIncarnation()
}

// SkipVersions records that the versions after lastKeptVersion are lost, and that those after committedVersion may be.
// It returns the version at which the log continues, which depends only on the arguments.
//
// Clients still hold versions of the discarded log, and of other incarnations from the same state, and must not find them again. minGap is
// 17 years of 2,000 changes/s. gapRange lets 480 successive incarnations stay below 2^53, up to which a metric or a JSON number is exact.
func (s *State) SkipVersions(committedVersion, lastKeptVersion, seed uint64) (initialVersion uint64) {
	const minGap, gapRange = 1 << 40, 1 << 44
	initialVersion = lastKeptVersion + minGap + seed%gapRange
	s.current.settings = s.current.settings.CloneVT()
	s.current.settings.SkippedVersions = append(s.current.settings.SkippedVersions, &SkippedVersions{
		BackupVersion: lastKeptVersion, InitialVersion: initialVersion, UncertainCount: lastKeptVersion - committedVersion,
	})
	return initialVersion
}

// FindSkippedVersions returns nil unless a restore or a forced quorum has skipped version or left it uncertain. It can then be one of a discarded log.
func (s *Settings) FindSkippedVersions(version uint64) *SkippedVersions {
	for _, skipped := range s.GetSkippedVersions() {
		if skipped.BackupVersion-skipped.UncertainCount < version && version < skipped.InitialVersion {
			return skipped
		}
	}
	return nil
}

func (s *Settings) beginIncarnation() {
	s.FeatureVersion, s.IncarnationPending = max(s.FeatureVersion, FeatureVersion2), true
}

// selectTag returns the tag of next, whose old form, which may be nil, is old.
func (s *Snapshot) selectTag(old Resource, next *Network) entry.NetworkTag {
	network, exists := old.(*Network)
	switch {
	case !exists:
		return entry.NetworkTag(s.settings.IncarnationTag)
	// A network that stays shared admits both tenants anyway, and its other tenants' ports must keep forwarding.
	case network.Tenant == next.Tenant || network.IsShared && next.IsShared || s.GetFeatureVersion() < FeatureVersion4:
		return network.Tag
	}
	// A switch that is held or lags still has the former tenant's ports at this VNI. The result
	// depends only on the first and the present tenant, so incarnations that agree on those exchange packets.
	return network.Tag ^ entry.NetworkTag(xxh3.HashString(s.GetTenantName(network.Tenant))^xxh3.HashString(s.GetTenantName(next.Tenant)))
}

// separateIncarnation runs before the first transaction of an incarnation. Its
// logTime, in nanoseconds, is the first replicated value that differs between
// two restores of one backup with the same flags.
func (s *State) separateIncarnation(logTime time.Time) {
	settings := s.current.settings.CloneVT()
	seed := xxh3.Hash128(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.current.version), uint64(logTime.UnixNano())))
	settings.IncarnationPending, settings.IncarnationTag = false, max(1, uint32(seed.Hi))
	s.current.settings = settings

	// The discarded log allocated the numbers just after each cursor, and the log before
	// it those just before. The new cursor is at least a quarter of the range from both.
	offset := uint32(MaxNumber/4 + seed.Lo%(MaxNumber/2))
	for _, table := range kinds.numberTables {
		stored, _ := s.current.tables[table].Get(newPairKey(0, 0))
		d := decoder{remaining: stored}
		s.current.tables[table].Put(newPairKey(0, 0), newScopeKey((d.readFixed()+offset)%MaxNumber))
	}
}

// precedesIncarnation reports whether an earlier incarnation has created resource, whose kind has numbers. Only those of this one
// are just below the cursor, which separateIncarnation has moved. It is also true after maxDistance later creations of that kind.
func (s *Snapshot) precedesIncarnation(resource Resource) bool {
	const maxDistance = 1 << 16
	stored, _ := s.tables[getNumberTable(resource.GetKind())].Get(newPairKey(0, 0))
	d := decoder{remaining: stored}
	distance := (d.readFixed() + MaxNumber - resource.GetMetadata().Number) % MaxNumber
	return s.settings.IncarnationPending || s.settings.IncarnationTag != 0 && distance >= maxDistance
}
