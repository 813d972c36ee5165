package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	apiv1 "drainless/api/v1"
)

// countingKV serves ranges of sorted keys, and counts the keys that etcd would visit.
type countingKV struct {
	clientv3.KV
	keys                                    []string
	visitCount, requestCount, maxRangeCount int
}

func (kv *countingKV) Get(_ context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	operation := clientv3.OpGet(key, options...)
	first, _ := slices.BinarySearch(kv.keys, key)
	end, _ := slices.BinarySearch(kv.keys, string(operation.RangeBytes()))
	kv.visitCount, kv.requestCount = kv.visitCount+end-first, kv.requestCount+1
	kv.maxRangeCount = max(kv.maxRangeCount, end-first)
	count := min(end-first, int(operation.Limit()))
	response := &clientv3.GetResponse{Header: &etcdserverpb.ResponseHeader{Revision: 7}, More: count < end-first}
	for _, found := range kv.keys[first : first+count] {
		response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte(found)})
	}
	return response, nil
}

func newCountingKV(count int, buildKey func(index int) string) *countingKV {
	kv := &countingKV{}
	for index := range count {
		kv.keys = append(kv.keys, keyPrefix+buildKey(index))
	}
	slices.Sort(kv.keys)
	kv.keys = slices.Compact(kv.keys)
	return kv
}

func TestPagesHaveEachKeyOnce(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		kv := newCountingKV(random.IntN(300), func(int) string {
			key := make([]byte, 1+random.IntN(6))
			for index := range key {
				key[index] = "-/0az~"[random.IntN(6)]
			}
			return string(key)
		})
		expected := kv.keys
		kv.keys = slices.Concat([]string{keyPrefix[:len(keyPrefix)-1]}, expected, []string{clientv3.GetPrefixRangeEnd(keyPrefix)})
		var samples KeySamples
		for _, key := range expected {
			if random.IntN(10) == 0 {
				samples.keys.Insert(key[len(keyPrefix):] + "-"[:random.IntN(2)])
			}
		}
		var keys []string
		for page, isFirst := (keyPage{}), true; isFirst || page.nextCursor != ""; isFirst = false {
			var err error
			page, err = readPage(t.Context(), kv, &samples, page.nextCursor, page.revision, 2+random.Int64N(20))
			require.NoError(t, err)
			for _, entry := range page.entries {
				keys = append(keys, string(entry.Key))
			}
		}
		require.Equal(t, expected, keys, "seed %d", seed)
	}
}

func TestBackupVisitsEachKeyABoundedNumberOfTimes(t *testing.T) {
	const keyCount = 400_000 // Ranges up to the end of the prefix visit each key 200 times.
	random := rand.New(rand.NewPCG(1, 0))
	for name, buildKey := range map[string]func(int) string{
		"names": func(index int) string { return fmt.Sprintf("snapshot/vm-%d-nightly-%d", index/32, index%32) },
		"ids":   func(int) string { return fmt.Sprintf("request/%016x", random.Uint64()) },
		"kinds": func(index int) string { return fmt.Sprintf("%s/n%08d", []string{"disk", "host", "vm"}[index%3], index) },
	} {
		kv, recordCount := newCountingKV(keyCount, buildKey), 0
		for request := (&apiv1.ExportRecordsRequest{}); request != nil; {
			page, err := ExportRecords(t.Context(), &clientv3.Client{KV: kv}, &KeySamples{}, request)
			require.NoError(t, err)
			recordCount += len(page.Records)
			if request = (&apiv1.ExportRecordsRequest{Revision: page.Revision, NextKey: page.NextKey}); page.NextKey == "" {
				request = nil
			}
		}
		t.Logf("%s: %d visits per key in %d requests", name, kv.visitCount/keyCount, kv.requestCount)
		require.Equal(t, keyCount, recordCount, name)
		require.Less(t, kv.visitCount, 40*keyCount, name)
		require.Less(t, kv.requestCount, 4*keyCount/exportPageSize, name)
	}
}

func TestNoRangeOfABackupHasMostKeys(t *testing.T) {
	const keyCount = 1_000_000
	kv, samples := newCountingKV(keyCount, func(index int) string { return fmt.Sprintf("snapshot/nightly-vm-%07d", index) }), &KeySamples{}
	for _, key := range kv.keys {
		samples.recordKey(key[len(keyPrefix):], true)
	}
	recordCount := 0
	for page, isFirst := (keyPage{}), true; isFirst || page.nextCursor != ""; isFirst = false {
		var err error
		page, err = readPage(t.Context(), kv, samples, page.nextCursor, page.revision, exportPageSize)
		require.NoError(t, err)
		recordCount += len(page.entries)
	}
	require.Equal(t, keyCount, recordCount)
	require.Less(t, kv.maxRangeCount, keyCount/2) // The samples are random, and this fails once in 10^11 runs.
	for _, key := range kv.keys {
		samples.recordKey(key[len(keyPrefix):], false)
	}
	require.Zero(t, samples.keys.Len())
}
