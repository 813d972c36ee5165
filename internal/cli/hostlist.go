package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"drainless/internal/pki"
)

const (
	maxHostListBytes = 16 << 20
	// maxUnknownHostCount bounds the lines that one error lists.
	maxUnknownHostCount = 10
)

// hostListEntry is a name as the file spells it.
type hostListEntry struct {
	name       string
	lineNumber int
}

// parseHostList reads one host name per line. '#' starts a comment.
func parseHostList(reader io.Reader) ([]hostListEntry, error) {
	decoded := transform.NewReader(reader, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	data, err := io.ReadAll(io.LimitReader(decoded, maxHostListBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxHostListBytes {
		return nil, fmt.Errorf("the file has more than %s", formatBytes(maxHostListBytes))
	}
	var entries []hostListEntry
	lineNumber := 0
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data))) {
		lineNumber++
		name, _, _ := strings.Cut(line, "#")
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		if (pki.Identity{Name: name, Role: pki.RoleHost}).Validate() != nil {
			return nil, fmt.Errorf("line %d is %.100q, expected one host name of letters, digits, '.', '_' or '-'", lineNumber, name)
		}
		entries = append(entries, hostListEntry{name: name, lineNumber: lineNumber})
	}
	if len(entries) == 0 {
		return nil, errors.New("the file names no host")
	}
	return entries, nil
}

// resolveHostList returns the distinct members of knownNames that entries name, sorted.
// Letter case matters only between known names that differ in nothing else.
func resolveHostList(entries []hostListEntry, knownNames []string) ([]string, error) {
	candidates := map[string][]string{}
	for _, name := range knownNames {
		candidates[strings.ToLower(name)] = append(candidates[strings.ToLower(name)], name)
	}
	var names, problems []string
	for _, entry := range entries {
		switch matches := candidates[strings.ToLower(entry.name)]; {
		case slices.Contains(matches, entry.name):
			names = append(names, entry.name)
		case len(matches) == 1:
			names = append(names, matches[0])
		case len(matches) == 0:
			problems = append(problems, fmt.Sprintf("line %d: host %q does not exist", entry.lineNumber, entry.name))
		default:
			problems = append(problems, fmt.Sprintf("line %d: %q could be %s; use the exact letter case", entry.lineNumber, entry.name, strings.Join(matches, " or ")))
		}
	}
	if len(problems) > maxUnknownHostCount {
		problems = append(problems[:maxUnknownHostCount], fmt.Sprintf("and %d more lines", len(problems)-maxUnknownHostCount))
	}
	if len(problems) > 0 {
		return nil, errors.New(strings.Join(problems, "\n"))
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
