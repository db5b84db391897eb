//go:build race

package virtualtime

// HasRaceDetector reports whether this process has the race detector.
const HasRaceDetector = true
