// Package text formats the ids, names and reasons in the controller's messages.
package text

import (
	"fmt"
	"strings"
)

const (
	// maxReasonBytes bounds a node's text in a record.
	maxReasonBytes = 512
	// maxNamedCount bounds the names in a sentence.
	maxNamedCount = 10
)

// FormatID returns an id as commands take it.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// TruncateReason returns a prefix of reason that is valid UTF-8 and fits a record.
func TruncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}

// DescribeNames lists the first of totalCount objects of one kind.
func DescribeNames(kind string, names []string, totalCount int) string {
	names = names[:min(len(names), totalCount, maxNamedCount)]
	if totalCount > 1 {
		kind += "s"
	}
	description := kind + " " + strings.Join(names, ", ")
	if totalCount > len(names) {
		description += fmt.Sprintf(" and %d more", totalCount-len(names))
	}
	return description
}
