// Package docs checks the documentation against the tree and the programs.
package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

var (
	linkPattern        = regexp.MustCompile(`\]\(([^)\s#:]*)(?:#([^)\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	codePattern        = regexp.MustCompile("(?ms)^```.*?^```")
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
)

func readProse(t *testing.T, path string) string {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return codePattern.ReplaceAllString(string(contents), "")
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "model/*.md"} {
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
				target := path
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(path), link[1])
				}
				if _, err := os.Stat(target); assert.NoError(t, err, path) && link[2] != "" {
					assert.Contains(t, listAnchors(t, target), link[2], "%s links to %s", path, link[1])
				}
			}
		}
	}
}
