package etcd

import (
	"hash/maphash"
	"sync"

	"github.com/tidwall/btree"
)

// keysPerSample keeps a range below about 200,000 keys, which etcd visits in tens of milliseconds.
const keysPerSample = 1 << 14

// minSampleCount keeps the pages of a small cluster independent of chance.
const minSampleCount = 4

var sampleSeed = maphash.MakeSeed()

// KeySamples has a random few of the records' keys, without keyPrefix. Its zero value is ready, and it is safe for concurrent use.
//
// A member of etcd applies no write while it visits a range. With millions of keys in
// one that would end the leader's term, so readPage ends each range at the next sample.
type KeySamples struct {
	mutex sync.Mutex
	keys  btree.Set[string]
}

// recordKey follows a read, a write or a deletion of key.
func (s *KeySamples) recordKey(key string, exists bool) {
	if maphash.String(sampleSeed, key)%keysPerSample != 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if exists {
		s.keys.Insert(key)
	} else {
		s.keys.Delete(key)
	}
}

// limitRange returns end, or the first sample after cursor if that is lower. Only cursor lacks keyPrefix.
func (s *KeySamples) limitRange(cursor, end string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys.Len() < minSampleCount {
		return end
	}
	s.keys.Ascend(cursor+"\x00", func(key string) bool {
		end = min(end, keyPrefix+key)
		return false
	})
	return end
}
