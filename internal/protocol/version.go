package protocol

// The versions of the wire format. A session uses the highest that both ends
// speak, and neither end sends a frame type, or relies on a field, of a later one.
const (
	// Version3 has the fields and frames that protocol.proto marks with it, with 2 or with nothing.
	Version3 uint32 = 3
	// Version4 adds the fields and frames that protocol.proto marks with it.
	Version4 uint32 = 4

	// MinVersion and Version are the lowest and the highest that this release speaks.
	MinVersion = Version3
	Version    = Version4
)

// SupportedFeatureVersion is the highest feature version whose views this
// release's agent compiles. It equals intent.SupportedFeatureVersion.
const SupportedFeatureVersion uint32 = 6

// MaxHypervisorLength bounds Hello.hypervisor, in bytes. It equals intent.MaxNameLength.
const MaxHypervisorLength = 255

// NewHello returns a Hello that announces the versions of this release.
func NewHello(hypervisor string, expectedEpoch uint64) *Hello {
	return &Hello{
		ProtocolVersion: MinVersion, MaxProtocolVersion: Version, SupportedFeatureVersion: SupportedFeatureVersion,
		Hypervisor: hypervisor, ExpectedEpoch: expectedEpoch,
	}
}

// NegotiateVersion returns the wire version of the session that h opens, or
// false if the agent speaks none of this release's.
func (h *Hello) NegotiateVersion() (version uint32, isSupported bool) {
	version = min(Version, max(h.ProtocolVersion, h.MaxProtocolVersion))
	return version, version >= max(MinVersion, h.ProtocolVersion)
}
