// Package yamlfile parses a YAML file of bounded size, with errors that name the line.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"

	"go.yaml.in/yaml/v3"
)

// Limits on a file. The depth and the node count apply after alias expansion.
const (
	MaxFileBytes = 1 << 20
	maxDepth     = 16
	maxNodeCount = 1_000_000
)

// ErrEmpty reports a file with nothing but blank lines and comments.
var ErrEmpty = errors.New("the file is empty")

// Error is a defect of a file.
type Error struct {
	Line int
	// Key is the path of the offending key, such as "vms[0].memory".
	Key     string
	Message string
}

func (err *Error) Error() string {
	if err.Key == "" {
		return fmt.Sprintf("line %d: %s", err.Line, err.Message)
	}
	return fmt.Sprintf("line %d: %s: %s", err.Line, err.Key, err.Message)
}

// Read returns as much of the file at path as Parse needs to accept or refuse it.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// Parse returns the root of the only YAML document in data, with its merge keys expanded.
func Parse(data []byte) (*yaml.Node, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var root *yaml.Node
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, ErrEmpty
		case errors.Is(err, io.EOF):
			remainingCount := maxNodeCount
			if err := checkExpansion(root, 0, &remainingCount); err != nil {
				return nil, err
			}
			return root, expandMergeKeys(root)
		case err != nil:
			return nil, explainSyntaxError(data, err)
		case IsNull(document.Content[0]):
		case root != nil:
			return nil, &Error{Line: document.Line, Message: "a second YAML document starts here; a file holds one"}
		default:
			root = document.Content[0]
		}
	}
}

// CheckSyntax returns an error unless the first document of data is YAML. It is for a file that another program interprets.
func CheckSyntax(data []byte) error {
	if err := yaml.Unmarshal(data, &yaml.Node{}); err != nil {
		return explainSyntaxError(data, err)
	}
	// Such a line is valid, and becomes a key or a text with another meaning.
	if match := noBreakIndentPattern.FindIndex(data); match != nil {
		return &Error{Line: 1 + bytes.Count(data[:match[0]], []byte("\n")), Message: "it is indented with a no-break space (U+00A0) instead of a space"}
	}
	return nil
}

var noBreakIndentPattern = regexp.MustCompile(`(?m)^\x{A0}`)

// syntaxHints are the usual defects of pasted text, which the YAML parser's messages do not name.
var syntaxHints = []struct {
	pattern *regexp.Regexp
	text    string
}{
	{regexp.MustCompile("(?m)^```"), "is a Markdown code fence"},
	{regexp.MustCompile(`(?m)^ *\t[ \t]*[^\s#]`), "is indented with a tab instead of spaces"},
	{regexp.MustCompile(`(?m)^[^#\n]*\x{A0}`), "has a no-break space (U+00A0) instead of a space"},
}

func explainSyntaxError(data []byte, err error) error {
	for _, hint := range syntaxHints {
		if match := hint.pattern.FindIndex(data); match != nil {
			return fmt.Errorf("%w; line %d %s", err, 1+bytes.Count(data[:match[0]], []byte("\n")), hint.text)
		}
	}
	return err
}

// checkExpansion bounds the tree with its aliases expanded, which also rejects cycles.
func checkExpansion(node *yaml.Node, depth int, remainingCount *int) error {
	if depth > maxDepth {
		return &Error{Line: node.Line, Message: fmt.Sprintf("the nesting depth, with aliases expanded, exceeds the limit of %d", maxDepth)}
	}
	if *remainingCount--; *remainingCount < 0 {
		return &Error{Line: node.Line, Message: fmt.Sprintf("the number of values, with aliases expanded, exceeds the limit of %d", maxNodeCount)}
	}
	for _, child := range ResolveAlias(node).Content {
		if err := checkExpansion(child, depth+1, remainingCount); err != nil {
			return err
		}
	}
	return nil
}

// ResolveAlias returns the target of an alias, and any other node itself.
func ResolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// IsNull reports whether node is a missing value.
func IsNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.Tag == "!!null" }
