package etcd

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// keyPage has consecutive entries under keyPrefix at one revision.
type keyPage struct {
	entries  []*mvccpb.KeyValue
	revision int64
	// latestRevision is the one that etcd had reached when it answered.
	latestRevision int64
	// nextCursor is empty after the last page. It lacks keyPrefix.
	nextCursor string
}

// readPage returns up to limit entries from cursor on, at revision, or at the current one if that is zero. Only the last page can be empty.
//
// etcd visits every key of a range whatever the limit, so ranges up to the end of keyPrefix would take quadratic time.
// A range has only the keys that share all but the last byte of its cursor, and a cursor is as short as its page allows.
// A key is then visited at most about once per sibling of each of its prefixes.
func readPage(ctx context.Context, client clientv3.KV, samples *KeySamples, cursor string, revision, limit int64) (keyPage, error) {
	for {
		end := samples.limitRange(cursor, clientv3.GetPrefixRangeEnd(keyPrefix+cursor[:max(len(cursor)-1, 0)]))
		response, err := client.Get(ctx, keyPrefix+cursor, clientv3.WithRange(end), clientv3.WithRev(revision), clientv3.WithLimit(limit))
		if err != nil {
			return keyPage{}, err
		}
		if revision <= 0 {
			revision = response.Header.Revision
		}
		page := keyPage{entries: response.Kvs, revision: revision, latestRevision: response.Header.Revision}
		if response.More {
			page.entries, end = cutAtShortestSeparator(page.entries)
		}
		if cursor, _ = strings.CutPrefix(end, keyPrefix); cursor != end {
			page.nextCursor = cursor
		}
		if len(page.entries) > 0 || page.nextCursor == "" {
			return page, nil
		}
	}
}

// cutAtShortestSeparator keeps at least half of the two or more entries. Exactly the kept keys are below separator.
func cutAtShortestSeparator(entries []*mvccpb.KeyValue) (kept []*mvccpb.KeyValue, separator string) {
	for index := len(entries) - 1; index >= len(entries)/2; index-- {
		previous, key, length := entries[index-1].Key, entries[index].Key, 0
		for length < len(previous) && previous[length] == key[length] {
			length++
		}
		if kept == nil || length+1 < len(separator) {
			kept, separator = entries[:index], string(key[:length+1])
		}
	}
	return kept, separator
}
