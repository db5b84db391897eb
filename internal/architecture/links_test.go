package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// readProse returns the Markdown file without its code blocks.
func readProse(t *testing.T, file string) string {
	t.Helper()
	content, err := os.ReadFile(file)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"../../*.md", "../../docs/*.md", "../../docs/internals/*.md"} {
		files, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, files)
		for _, file := range files {
			for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, file), -1) {
				target, anchor := file, link[2]
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(file), link[1])
				}
				_, err := os.Stat(target)
				if assert.NoError(t, err, "link in %s", file) && anchor != "" {
					assert.Contains(t, listAnchors(readProse(t, target)), anchor, "link from %s to %s", file, target)
				}
			}
		}
	}
}
