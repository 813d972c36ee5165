package layout

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/platform/version"
)

const repositoryRoot = "../.."

var (
	fencedBlockPattern = regexp.MustCompile("(?ms)^```.*?^```$")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// A link with a scheme has a colon, and does not match.
	relativeLinkPattern     = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	pageMentionPattern      = regexp.MustCompile(`\bdocs/[\w/-]+\.md\b`)
	ignoredDirectoryPattern = regexp.MustCompile(`^(\..*|bin|dist)$`)
	punctuationPattern      = regexp.MustCompile(`[^\w -]`)
)

func readFile(t *testing.T, path string) string {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(contents)
}

// listSourceFiles returns the paths of the repository's files with one of extensions, without build output.
func listSourceFiles(t *testing.T, extensions ...string) (paths []string) {
	require.NoError(t, filepath.WalkDir(repositoryRoot, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != repositoryRoot && ignoredDirectoryPattern.MatchString(entry.Name()):
			return filepath.SkipDir
		case slices.Contains(extensions, filepath.Ext(path)):
			paths = append(paths, path)
		}
		return nil
	}))
	require.NotEmpty(t, paths)
	return paths
}

// listAnchors returns the anchors that GitHub derives from the headings of a page.
func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(fencedBlockPattern.ReplaceAllString(markdown, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksAndAnchorsExist(t *testing.T) {
	for _, path := range listSourceFiles(t, ".md") {
		prose := codeSpanPattern.ReplaceAllString(fencedBlockPattern.ReplaceAllString(readFile(t, path), ""), "")
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(prose, -1) {
			relativePath, anchor, hasAnchor := strings.Cut(match[1], "#")
			target := path
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(path), relativePath)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			} else if hasAnchor && !slices.Contains(listAnchors(readFile(t, target)), anchor) {
				t.Errorf("%s links to %s, which has no such heading", path, match[1])
			}
		}
	}
}

func TestPagesThatTheCodeNamesExist(t *testing.T) {
	paths := listSourceFiles(t, ".go", ".proto", ".py", ".sh", ".yaml", ".service")
	for _, path := range append(paths, filepath.Join(repositoryRoot, "Makefile")) {
		for _, page := range pageMentionPattern.FindAllString(readFile(t, path), -1) {
			assert.FileExists(t, filepath.Join(repositoryRoot, page), "named in %s", path)
		}
	}
}

func TestChangelogBeginsWithThisRelease(t *testing.T) {
	_, releases, _ := strings.Cut(readFile(t, filepath.Join(repositoryRoot, "CHANGELOG.md")), "\n## ")
	heading, _, _ := strings.Cut(releases, "\n")
	require.Equal(t, version.Release, heading)
}
