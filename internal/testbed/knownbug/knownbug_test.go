package knownbug

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const bodyVariable = "HOLDFAST_KNOWN_BUG_BODY"

var bodies = map[string]func(*testing.T){
	"stated_failure": func(t *testing.T) { t.Fatal("the stated reason") },
	"other_failure":  func(t *testing.T) { t.Fatal("another reason") },
	"exit":           func(t *testing.T) { t.Log("the stated reason"); os.Exit(3) },
	"pass":           func(t *testing.T) { t.Log("the stated reason") },
	"skip":           func(t *testing.T) { t.SkipNow() },
}

func TestResultFollowsTheBody(t *testing.T) {
	if body := bodies[os.Getenv(bodyVariable)]; body != nil {
		t.Run("always", func(t *testing.T) { ExpectFailure(t, "stated reason", body) })
		t.Run("intermittent", func(t *testing.T) { ExpectIntermittentFailure(t, "stated reason", body) })
		return
	}
	for name, expected := range map[string]struct{ always, intermittent string }{
		"stated_failure": {"PASS", "PASS"},
		"other_failure":  {"FAIL", "FAIL"},
		"exit":           {"FAIL", "FAIL"},
		"pass":           {"FAIL", "PASS"},
		"skip":           {"SKIP", "SKIP"},
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), bodyVariable+"="+name)
		output, _ := command.CombinedOutput()
		// The results of the second process are indented further.
		require.Contains(t, string(output), "\n    --- "+expected.always+": "+t.Name()+"/always (", name)
		require.Contains(t, string(output), "\n    --- "+expected.intermittent+": "+t.Name()+"/intermittent (", name)
	}
}
