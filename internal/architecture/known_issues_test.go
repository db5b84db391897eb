package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	testDeclarationPattern = regexp.MustCompile(`(?ms)^func (Test\w+)\(.*?^}`)
	testReferencePattern   = regexp.MustCompile("`(Test\\w+)`")
)

func TestKnownIssuesAreExactlyTheExpectedFailures(t *testing.T) {
	var expectedFailures []string
	root := os.DirFS("../..")
	for _, directory := range []string{"client", "internal"} {
		require.NoError(t, fs.WalkDir(root, directory, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(file, "_test.go") || isWithin(file, "internal/architecture") {
				return err
			}
			source, err := fs.ReadFile(root, file)
			for _, declaration := range testDeclarationPattern.FindAllStringSubmatch(string(source), -1) {
				if strings.Contains(declaration[0], "knownbug.Expect") {
					expectedFailures = append(expectedFailures, declaration[1])
				}
			}
			return err
		}))
	}
	var listed []string
	for _, reference := range testReferencePattern.FindAllStringSubmatch(readProse(t, "../../docs/known-issues.md"), -1) {
		listed = append(listed, reference[1])
	}
	require.Subset(t, listed, expectedFailures, "an expected failure has no row in docs/known-issues.md")
	require.Subset(t, expectedFailures, listed, "docs/known-issues.md names a test that is no expected failure")
}
