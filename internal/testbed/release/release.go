// Package release gives tests the binary of the previous release, built from
// the repository's history.
package release

import (
	"bytes"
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
	Commit = "abd01865eab25545570642788b3897f40c52e07c"
	// BuildVersion is what its binary reports as its version.
	BuildVersion = "abd0186"
	// FeatureVersion is the highest feature version that it supports.
	FeatureVersion uint32 = 2
)

// GetBinary returns the path of the previous release's holdfast, which must not
// be modified. The first call on a machine builds it into the user's cache
// directory. In a checkout that lacks Commit, the test is skipped, or fails if CI is set.
func GetBinary(t testing.TB) string {
	t.Helper()
	if _, err := run(exec.Command("git", "cat-file", "-e", Commit)); err != nil {
		if os.Getenv("CI") == "" {
			t.Skipf("the checkout lacks commit %s: %v", Commit, err)
		}
		t.Fatalf("the checkout lacks commit %s: %v", Commit, err)
	}
	path, err := getCachedBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var getCachedBinary = sync.OnceValues(func() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cache, "holdfast", Commit+"-"+runtime.Version(), "holdfast")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	return path, buildBinary(path)
})

// buildBinary creates path by a rename, so concurrent test processes never run a partial file.
func buildBinary(path string) error {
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
	archive := filepath.Join(source, "source.tar")
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", root, "archive", "--output", archive, Commit),
		exec.Command("tar", "-C", source, "-xf", archive),
		exec.Command("go", "build", "-C", source, "-buildvcs=false", "-trimpath", "-o", "holdfast",
			"-ldflags", "-X github.com/nalora-cloud/holdfast/internal/buildinfo.version="+BuildVersion, "./cmd/holdfast"),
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
