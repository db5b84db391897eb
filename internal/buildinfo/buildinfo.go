// Package buildinfo reports the version of the running binary.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// version is set by the release build with -ldflags -X.
var version string

// GetVersion returns the release version, or else the module version that the
// Go toolchain recorded.
func GetVersion() string {
	if version != "" {
		return version
	}
	return getModuleVersion()
}

// getModuleVersion parses the build information once: every Hello has the version.
var getModuleVersion = sync.OnceValue(func() string {
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
