package scenario

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"drainless/internal/platform/yamlfile"
)

// field is a position in the document. Accessors return their default for an
// absent field and record the first error, so callers check once at the end.
type field struct {
	// node is nil if the field is absent; line is then that of its parent.
	node       *yaml.Node
	line       int
	path       string
	firstError *error
}

func (value field) isPresent() bool { return value.node != nil }

func (value field) hasError() bool { return *value.firstError != nil }

func (value field) recordError(format string, arguments ...any) {
	if !value.hasError() {
		*value.firstError = &yamlfile.Error{Line: value.line, Key: value.path, Message: fmt.Sprintf(format, arguments...)}
	}
}

// require records an error if the field is absent.
func (value field) require() field {
	if !value.isPresent() {
		value.recordError("this key is required")
	}
	return value
}

func (value field) newChild(key string, node *yaml.Node, line int) field {
	child := field{node: node, line: line, path: key, firstError: value.firstError}
	if value.path != "" {
		child.path = value.path + "." + key
	}
	return child
}

// getItems returns the elements of a list. A null value is an empty list.
func (value field) getItems() []field {
	if !value.isPresent() || yamlfile.IsNull(value.node) {
		return nil
	}
	if value.node.Kind != yaml.SequenceNode {
		value.recordError("expected a list, found %s", describeNode(value.node))
		return nil
	}
	items := make([]field, len(value.node.Content))
	for index, node := range value.node.Content {
		items[index] = field{yamlfile.ResolveAlias(node), node.Line, fmt.Sprintf("%s[%d]", value.path, index), value.firstError}
	}
	return items
}

// entry is one key of a mapping.
type entry struct {
	key   string
	value field
}

// getEntries returns the entries of a mapping. A null value is an empty mapping.
func (value field) getEntries() []entry {
	if !value.isPresent() || yamlfile.IsNull(value.node) {
		return nil
	}
	if value.node.Kind != yaml.MappingNode {
		value.recordError("expected a mapping of keys to values, found %s", describeNode(value.node))
		return nil
	}
	var entries []entry
	lineByKey := map[string]int{}
	for pair := range slices.Chunk(value.node.Content, 2) {
		key, node := yamlfile.ResolveAlias(pair[0]), yamlfile.ResolveAlias(pair[1])
		child := value.newChild(abbreviateText(key.Value), node, pair[0].Line)
		switch firstLine, isDuplicate := lineByKey[key.Value]; {
		case key.Kind != yaml.ScalarNode:
			child.recordError("expected a key, found %s", describeNode(key))
		case isDuplicate:
			child.recordError("this key was already set on line %d", firstLine)
		default:
			entries = append(entries, entry{key.Value, child})
		}
		lineByKey[key.Value] = pair[0].Line
	}
	return entries
}

// getMapping returns a field, present or absent, for each of the known keys,
// and rejects any other key.
func (value field) getMapping(knownKeys ...string) map[string]field {
	fields := make(map[string]field, len(knownKeys))
	for _, key := range knownKeys {
		fields[key] = value.newChild(key, nil, value.line)
	}
	for _, entry := range value.getEntries() {
		switch {
		case slices.Contains(knownKeys, entry.key):
			fields[entry.key] = entry.value
		case slices.Contains(knownKeys, strings.ToLower(entry.key)):
			entry.value.recordError("unknown key; keys are lower case, so write %q", strings.ToLower(entry.key))
		default:
			entry.value.recordError("unknown key %.60q; expected one of %s", entry.key, strings.Join(knownKeys, ", "))
		}
	}
	return fields
}

func describeNode(node *yaml.Node) string {
	switch {
	case node.Kind == yaml.SequenceNode:
		return "a list"
	case node.Kind == yaml.MappingNode:
		return "a mapping"
	case yamlfile.IsNull(node):
		return "no value"
	default:
		return fmt.Sprintf("%.60q", node.Value)
	}
}

// abbreviateText bounds the part of the file that an error message repeats and
// removes its control characters.
func abbreviateText(text string) string {
	quoted := fmt.Sprintf("%.60q", text)
	return quoted[1 : len(quoted)-1]
}
