// Package release gives tests the binary of the previous release, built from
// the repository's history.
package release

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
)

const (
	// Commit is the previous release.
	Commit = "92ef98e4b6742eb5f839439e4ed48bcdd769a9e0"
	// BuildVersion is what its binary reports as its version.
	BuildVersion = "92ef98e"
	// FeatureVersion is the highest feature version that it supports.
	FeatureVersion uint32 = 5
	// FourthCommit is release 4, whose clusters upgrade directly to this release.
	FourthCommit = "b605e355782bd0cb9376f92e0ccb00558c4a5b03"
	// ThirdCommit is release 3.
	ThirdCommit = "7c167610a2d3ed904cb8b665ba8425ade08cdf28"
	// SecondCommit is release 2.
	SecondCommit = "abd01865eab25545570642788b3897f40c52e07c"
)

// GetBinary returns the path of the previous release's holdfast, which must not
// be modified. The first call on a machine builds it into the user's cache
// directory. In a checkout that lacks Commit, the test is skipped, or fails if CI is set.
func GetBinary(t testing.TB) string {
	t.Helper()
	return GetBinaryAt(t, Commit)
}

// GetBinaryAt is GetBinary for the release at commit.
func GetBinaryAt(t testing.TB, commit string) string {
	t.Helper()
	return GetProgramAt(t, commit, nil)
}

// GetProgramAt is GetBinaryAt for the main package with mainSource, which may import the internal packages at commit.
// It returns holdfast if mainSource is nil.
func GetProgramAt(t testing.TB, commit string, mainSource []byte) string {
	t.Helper()
	if _, err := run(exec.Command("git", "cat-file", "-e", commit)); err != nil {
		if os.Getenv("CI") == "" {
			t.Skipf("the checkout lacks commit %s: %v", commit, err)
		}
		t.Fatalf("the checkout lacks commit %s: %v", commit, err)
	}
	path, err := getCachedBinary(commit, mainSource)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildMutex sync.Mutex

func getCachedBinary(commit string, mainSource []byte) (string, error) {
	buildMutex.Lock()
	defer buildMutex.Unlock()
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cache, "holdfast", commit+"-"+runtime.Version(), "holdfast")
	if mainSource != nil {
		path = fmt.Sprintf("%s-%x", path, sha256.Sum256(mainSource))
	}
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	return path, buildBinary(commit, path, mainSource)
}

// buildBinary creates path by a rename, so concurrent test processes never run a partial file.
func buildBinary(commit, path string, mainSource []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	source, err := os.MkdirTemp(filepath.Dir(path), "source-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	root, err := run(exec.Command("git", "rev-parse", "--show-toplevel"))
	if err != nil {
		return err
	}
	archive, target := filepath.Join(source, "source.tar"), "./cmd/holdfast"
	if mainSource != nil {
		target = "./main.go"
		if err := os.WriteFile(filepath.Join(source, target), mainSource, 0o644); err != nil {
			return err
		}
	}
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", root, "archive", "--output", archive, commit),
		exec.Command("tar", "-C", source, "-xf", archive),
		exec.Command("go", "build", "-C", source, "-buildvcs=false", "-trimpath", "-o", "holdfast",
			"-ldflags", "-X github.com/nalora-cloud/holdfast/internal/buildinfo.version="+commit[:len(BuildVersion)], target),
	} {
		if _, err := run(command); err != nil {
			return err
		}
	}
	return os.Rename(filepath.Join(source, "holdfast"), path)
}

func run(command *exec.Cmd) (output string, err error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, &stderr)
	}
	return strings.TrimSpace(string(stdout)), nil
}
