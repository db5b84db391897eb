// Package knownbug runs the tests of open bugs, which docs/known-issues.md lists.
//
// Such a test asserts the correct behavior, in the usual way:
//
//	func TestNameOfTheCorrectBehavior(t *testing.T) {
//		knownbug.ExpectFailure(t, "the write was lost", func(t *testing.T) {
//			clustertest.RunInParallel(t)
//			...
//			require.True(t, isPresent, "the write was lost")
//		})
//	}
//
// The call must be the test's only statement, because the body runs in a second process of the test binary.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// testNameVariable names the test whose body this process runs.
const testNameVariable = "HOLDFAST_KNOWN_BUG_TEST"

// initialEnvironment precedes TestMain's changes, so the second process shares the first one's limit on loaded clusters.
var initialEnvironment = os.Environ()

// ExpectFailure passes if body fails with output that matches the regular expression reasonPattern.
// It fails if body passes or fails for another reason, and skips if body skips. The test runs in parallel.
func ExpectFailure(t *testing.T, reasonPattern string, body func(*testing.T)) {
	t.Helper()
	if hasPassed := runBody(t, reasonPattern, body); hasPassed {
		t.Fatal("the test no longer fails: remove knownbug.ExpectFailure, and the row in docs/known-issues.md")
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that does not show in every run. It only logs that body passed.
func ExpectIntermittentFailure(t *testing.T, reasonPattern string, body func(*testing.T)) {
	t.Helper()
	if hasPassed := runBody(t, reasonPattern, body); hasPassed {
		t.Log("the intermittent bug did not show in this run")
	}
}

// runBody reports whether body passed in the second process. In that process, it runs body and reports false.
func runBody(t *testing.T, reasonPattern string, body func(*testing.T)) (hasPassed bool) {
	t.Helper()
	if os.Getenv(testNameVariable) == t.Name() {
		body(t)
		return false
	}
	t.Parallel()
	output, err := buildCommand(t).CombinedOutput()
	hasResult := func(result string) bool {
		return strings.Contains(string(output), fmt.Sprintf("--- %s: %s (", result, t.Name()))
	}
	switch {
	case err == nil && hasResult("SKIP"):
		t.Skipf("%s", output)
	case err == nil && hasResult("PASS"):
		return true
	case !hasResult("FAIL") || !regexp.MustCompile(reasonPattern).Match(output):
		t.Fatalf("the test did not fail for the expected reason %q, and ended with %v:\n%s", reasonPattern, err, output)
	}
	t.Logf("failed as expected: %s", regexp.MustCompile(reasonPattern).Find(output))
	return false
}

func buildCommand(t *testing.T) *exec.Cmd {
	var patterns []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		patterns = append(patterns, "^"+regexp.QuoteMeta(name)+"$")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+strings.Join(patterns, "/"),
		fmt.Sprint("-test.short=", testing.Short()), "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	command.Env = append(slices.Clip(initialEnvironment), testNameVariable+"="+t.Name())
	return command
}
