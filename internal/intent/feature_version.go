package intent

import "fmt"

// The feature version is replicated state that selects the behavior of
// validation, views and flows, and the commands that the log may hold. It never
// decreases. Code that depends on it compares it with one of these constants.
const (
	// FeatureVersion1 is the behavior of the first release. A log that
	// no checkpoint precedes starts at it, so it must never change.
	FeatureVersion1 uint32 = 1
	// FeatureVersion2 to FeatureVersion6 are the behaviors that docs/upgrade.md lists under "Feature versions".
	FeatureVersion2 uint32 = 2
	FeatureVersion3 uint32 = 3
	FeatureVersion4 uint32 = 4
	FeatureVersion5 uint32 = 5
	FeatureVersion6 uint32 = 6
	// SupportedFeatureVersion is the highest feature version that this release implements.
	SupportedFeatureVersion = FeatureVersion6
)

// NewState returns the state of a new cluster, which is at SupportedFeatureVersion.
func NewState() *State { return NewStateAt(SupportedFeatureVersion) }

// NewStateAt returns an empty state at featureVersion.
func NewStateAt(featureVersion uint32) *State {
	return &State{current: Snapshot{settings: &Settings{FeatureVersion: featureVersion}}}
}

// NewRaiseCommand returns the command that raises the feature version to featureVersion.
func NewRaiseCommand(featureVersion uint32) *Command {
	return NewSettingsCommand(&SettingsChange{FeatureVersion: featureVersion})
}

// GetFeatureVersion returns the active feature version.
func (s *Snapshot) GetFeatureVersion() uint32 { return s.settings.GetFeatureVersion() }

func checkFeatureVersion(version uint32) error {
	if version > SupportedFeatureVersion {
		return fmt.Errorf("feature version %d is %w, which supports up to %d", version, ErrUnsupported, SupportedFeatureVersion)
	}
	return nil
}

// featureRequirement is the first field of a request that needs the highest feature version.
type featureRequirement struct {
	version   uint32
	rejection *Error
}

// requireFeature makes the request fail, with a recorded outcome, in a state below version.
func (p *parser) requireFeature(version uint32, path field, value any) {
	if version > p.requiredFeature.version {
		p.requiredFeature = featureRequirement{version, newConflict(path.String(), value,
			"needs feature version %d; see \"holdfast feature-version raise\"", version)}
	}
}

// beginExtension precedes the parsing of a field of FeatureVersion3, and only if that is set. No ID
// is as long as the marker in the payload hash says, so other requests keep the hash of earlier releases.
func (p *parser) beginExtension(name string, value any) {
	p.beginExtensionOf(FeatureVersion3, name, value)
}

// beginExtensionOf is beginExtension for a field of featureVersion.
func (p *parser) beginExtensionOf(featureVersion uint32, name string, value any) {
	p.canonical.writeCount(MaxNameLength + 1)
	p.canonical.writeString(name)
	p.requireFeature(featureVersion, field{name: name}, value)
}

// attributeTo follows the parsing of each operation.
func (r *featureRequirement) attributeTo(source *operation) {
	if r.rejection != nil && r.rejection.OperationIndex == nil {
		r.rejection = r.rejection.attributeTo(source)
	}
}

// checkRequiredFeature must be the first check, so that a preflight check reports no other error instead.
func (t *transaction) checkRequiredFeature() *Error {
	if required := t.prepared.parser.requiredFeature; required.version > t.GetFeatureVersion() {
		return t.markViolation(required.rejection)
	}
	return nil
}
