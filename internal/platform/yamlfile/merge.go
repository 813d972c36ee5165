package yamlfile

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"
)

// expandMergeKeys replaces each "<<" entry below node by the entries of its mappings.
// A mapping's own keys override merged ones, and earlier mappings override later ones.
// An anchor precedes its aliases, so their targets are already expanded.
func expandMergeKeys(node *yaml.Node) error {
	for _, child := range node.Content {
		if err := expandMergeKeys(child); err != nil {
			return err
		}
	}
	if node.Kind != yaml.MappingNode {
		return nil
	}
	var entries, sources []*yaml.Node
	mergeLine, hasKey := 0, map[string]bool{}
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := ResolveAlias(pair[0]), ResolveAlias(pair[1])
		switch {
		case key.Tag != "!!merge":
			entries, hasKey[key.Value] = append(entries, pair...), true
		case mergeLine != 0:
			return &Error{Line: key.Line, Key: key.Value, Message: fmt.Sprintf("this key was already set on line %d", mergeLine)}
		case value.Kind == yaml.SequenceNode:
			mergeLine, sources = key.Line, value.Content
		default:
			mergeLine, sources = key.Line, []*yaml.Node{value}
		}
	}
	for _, source := range sources {
		if source = ResolveAlias(source); source.Kind != yaml.MappingNode && !IsNull(source) {
			return &Error{Line: mergeLine, Key: "<<", Message: "expected a mapping or a list of mappings"}
		}
		firstIndex := len(entries)
		for pair := range slices.Chunk(source.Content, 2) {
			if !hasKey[ResolveAlias(pair[0]).Value] {
				entries = append(entries, pair...)
			}
		}
		// A duplicate within one source stays, so that the caller reports it.
		for pair := range slices.Chunk(entries[firstIndex:], 2) {
			hasKey[ResolveAlias(pair[0]).Value] = true
		}
	}
	node.Content = entries
	return nil
}
