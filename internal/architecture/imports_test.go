package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/nalora-cloud/holdfast/"

// Each name stands for a package and its subpackages.
var (
	controllerSide = []string{"internal/consensus", "internal/intent", "internal/view", "internal/session", "internal/controller"}
	agentSide      = []string{"internal/agent", "internal/reconcile", "internal/pipeline", "internal/vswitch", "internal/trace"}
	// Any other package may be imported by both sides, and so must import neither.
	aboveBothSides = []string{"cmd", "internal/cli", "internal/bench", "internal/testbed"}
	withoutIO      = []string{
		"internal/consensus/replica", "internal/consensus/cascade", "internal/consensus/recovery",
		"internal/consensus/health", "internal/session/backup", "internal/intent", "internal/view", "internal/entry", "internal/sketch", "internal/hashtable", "internal/platform/prefetch",
		"internal/reconcile", "internal/pipeline", "internal/flow", "internal/trace",
	}
)

// importEdge is one import of a non-test file. Paths in this module are relative to its root.
type importEdge struct{ file, imported string }

func listImports(t *testing.T) (edges []importEdge) {
	t.Helper()
	root := os.DirFS("../..")
	for _, directory := range []string{"api", "client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(root, directory, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, file)
			require.NoError(t, err)
			parsed, err := parser.ParseFile(token.NewFileSet(), file, source, parser.ImportsOnly)
			require.NoError(t, err)
			for _, spec := range parsed.Imports {
				edges = append(edges, importEdge{file, strings.TrimPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix)})
			}
			return nil
		}))
	}
	require.Contains(t, edges, importEdge{"cmd/holdfast/main.go", "internal/cli"})
	for _, name := range slices.Concat(controllerSide, agentSide, aboveBothSides, withoutIO) {
		require.DirExists(t, path.Join("../..", name))
	}
	return edges
}

func isWithin(name string, directories ...string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(name+"/", directory+"/") })
}

func TestImportsFollowTheDataFlow(t *testing.T) {
	rules := map[string]func(importEdge) (isViolation bool){
		"only the controller side imports the controller side": func(edge importEdge) bool {
			return isWithin(edge.imported, controllerSide...) && !isWithin(edge.file, slices.Concat(controllerSide, aboveBothSides)...)
		},
		"only the agent side imports the agent side": func(edge importEdge) bool {
			// "flows --desired" and "trace" compile and search tables in the controller.
			isInspection := isWithin(edge.file, "internal/controller") && isWithin(edge.imported, "internal/pipeline", "internal/trace")
			return isWithin(edge.imported, agentSide...) && !isWithin(edge.file, slices.Concat(agentSide, aboveBothSides)...) && !isInspection
		},
		"a controller stage imports no later stage": func(edge importEdge) bool {
			findStage := func(name string) int {
				return slices.IndexFunc(controllerSide, func(stage string) bool { return isWithin(name, stage) })
			}
			return findStage(edge.file) >= 0 && findStage(edge.imported) > findStage(edge.file)
		},
		"a package without I/O imports no net, os or syscall": func(edge importEdge) bool {
			return isWithin(edge.file, withoutIO...) && edge.imported != "net/netip" &&
				isWithin(edge.imported, "net", "os", "syscall", "golang.org/x/sys")
		},
		"only tests import the testbed": func(edge importEdge) bool {
			return isWithin(edge.imported, "internal/testbed") && !isWithin(edge.file, "internal/testbed")
		},
		"only the dev and bench commands import the benchmark": func(edge importEdge) bool {
			return isWithin(edge.imported, "internal/bench") && !isWithin(edge.file, "internal/bench", "internal/testbed") &&
				edge.file != "internal/cli/dev.go" && !strings.HasPrefix(edge.file, "internal/cli/bench")
		},
		"only main and tests import the commands": func(edge importEdge) bool {
			return isWithin(edge.imported, "internal/cli") && !isWithin(edge.file, "cmd", "internal/testbed")
		},
	}
	for _, edge := range listImports(t) {
		for rule, isViolation := range rules {
			if isViolation(edge) {
				t.Errorf("%s imports %s, but %s", edge.file, edge.imported, rule)
			}
		}
	}
}

func TestBinaryLinksNoTestCode(t *testing.T) {
	const testify = "github.com/stretchr/testify"
	testOnly := []string{"internal/testbed", "internal/intent/intenttest", "internal/vswitch/vswitchtest"}
	for _, name := range testOnly {
		require.DirExists(t, path.Join("../..", name))
	}
	output, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, modulePrefix+"cmd/holdfast").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "internal/bench/runner", "bench is a command of the product")
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		names := strings.Fields(line)
		// libovsdb imports testify's assert in client/api_test_model.go, which lacks the suffix of a test file.
		if isWithin(names[0], testify, "github.com/ovn-org/libovsdb/client") {
			continue
		}
		for _, imported := range names[1:] {
			if isWithin(imported, testify) || isWithin(imported, testOnly...) {
				t.Errorf("cmd/holdfast links %s through %s, but it is only for tests", imported, names[0])
			}
		}
	}
}
