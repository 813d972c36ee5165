package apicall

import (
	"cmp"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
)

const (
	defaultPageSize = 1000
	// maxPageBytes ends a page early, well within the size of a message that clients accept.
	maxPageBytes = 16 << 20
)

// GetPageSize returns the requested or the default size.
func GetPageSize(page *apiv1.Page) (int, error) {
	if page.GetSize() > apiv1.MaxPageSize {
		return 0, NewInvalidError("page size %d is above the maximum of %d", page.Size, apiv1.MaxPageSize)
	}
	return int(cmp.Or(page.GetSize(), defaultPageSize)), nil
}

// ListPage returns one page of the items that have prefix and for which view
// does not return nil, and the token of the next page.
func ListPage[T any, View proto.Message](index *btree.Map[string, T], page *apiv1.Page, prefix string, view func(T) View) ([]View, string, error) {
	pageSize, err := GetPageSize(page)
	if err != nil {
		return nil, "", err
	}
	var views []View
	var nextToken string
	pageBytes, examinedCount := 0, 0
	index.Ascend(max(prefix, page.GetToken()), func(name string, item T) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		if examinedCount++; examinedCount > maxExaminedCount {
			nextToken = name
			return false
		}
		switch next := view(item); {
		case !next.ProtoReflect().IsValid():
		case len(views) == pageSize || pageBytes >= maxPageBytes:
			nextToken = name
		default:
			views, pageBytes = append(views, next), pageBytes+proto.Size(next)
		}
		return nextToken == ""
	})
	return views, nextToken, nil
}

// maxExaminedCount bounds the time for which one page of a filtered list holds the leader's lock.
const maxExaminedCount = 50_000
