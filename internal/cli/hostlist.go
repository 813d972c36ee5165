package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"drainless/internal/rpc/pki"
)

const (
	maxHostListBytes = 16 << 20
	// maxUnknownHostCount bounds the lines that one error lists.
	maxUnknownHostCount = 10
)

// hostList is the text of a list, with '\n' as its line ending. It is parsed on
// demand, because a slice of its lines can be ten times as large.
type hostList string

// iterateNames yields the line number and the spelling of each name.
func (list hostList) iterateNames(yield func(int, string) bool) {
	lineNumber := 0
	for line := range strings.Lines(string(list)) {
		lineNumber++
		name, _, _ := strings.Cut(line, "#")
		if name = strings.TrimSpace(name); name != "" && !yield(lineNumber, name) {
			return
		}
	}
}

// parseHostList reads one host name per line. '#' starts a comment.
func parseHostList(reader io.Reader) (hostList, error) {
	decoded := transform.NewReader(reader, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	data, err := io.ReadAll(io.LimitReader(decoded, maxHostListBytes+1))
	if err != nil {
		return "", err
	}
	if len(data) > maxHostListBytes {
		return "", fmt.Errorf("the file has more than %s", formatBytes(maxHostListBytes))
	}
	list, isEmpty := hostList(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data))), true
	for lineNumber, name := range list.iterateNames {
		if (pki.Identity{Name: name, Role: pki.RoleHost}).Validate() != nil {
			return "", fmt.Errorf("line %d is %.100q, expected one host name of letters, digits, '.', '_' or '-'", lineNumber, name)
		}
		isEmpty = false
	}
	if isEmpty {
		return "", errors.New("the file names no host")
	}
	return list, nil
}

// resolveHostList returns the distinct members of knownNames that list names, sorted.
// Letter case matters only between known names that differ in nothing else.
func resolveHostList(list hostList, knownNames []string) ([]string, error) {
	candidates := map[string][]string{}
	for _, name := range knownNames {
		candidates[strings.ToLower(name)] = append(candidates[strings.ToLower(name)], name)
	}
	names := map[string]bool{}
	var problems []string
	omittedCount := 0
	for lineNumber, name := range list.iterateNames {
		switch matches := candidates[strings.ToLower(name)]; {
		case slices.Contains(matches, name):
			names[name] = true
		case len(matches) == 1:
			names[matches[0]] = true
		case len(problems) == maxUnknownHostCount:
			omittedCount++
		case len(matches) == 0:
			problems = append(problems, fmt.Sprintf("line %d: host %q does not exist", lineNumber, name))
		default:
			problems = append(problems, fmt.Sprintf("line %d: %q could be %s; use the exact letter case", lineNumber, name, strings.Join(matches, " or ")))
		}
	}
	if omittedCount > 0 {
		problems = append(problems, fmt.Sprintf("and %d more lines", omittedCount))
	}
	if len(problems) > 0 {
		return nil, errors.New(strings.Join(problems, "\n"))
	}
	return slices.Sorted(maps.Keys(names)), nil
}
