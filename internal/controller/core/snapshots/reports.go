package snapshots

import (
	"encoding/binary"
	"iter"
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// diskReports has the latest nodepb.SnapshotReport of each replica of one disk, in a twentieth of the messages' memory. It may be nil for reading.
type diskReports struct {
	// cutIDs has every cut that encoded lists, and may have more.
	cutIDs []uint64
	// encoded is a sequence of replicas. Each has its session's number, its segment's index and the length of its body, and then the body:
	// retained_bytes, current_bytes, and for each cut its index in cutIDs times two plus has_manifest, and exclusive_bytes. All are varints.
	encoded []byte
	// areCutsSettled is set only while Manager.isCutSettled is true for all of cutIDs.
	areCutsSettled bool
}

// sessionList has each store session of the term at the index of its number. An ended one is nil, which hides its reports.
type sessionList []*storeSession

// replicaReport is valid until the next change of its diskReports.
type replicaReport struct {
	session *storeSession
	index   uint32
	cutIDs  []uint64
	// body is the end of encoded.
	encoded, body []byte
}

// cutSpace is a nodepb.SnapshotSpace.
type cutSpace struct {
	id, exclusiveBytes uint64
	hasManifest        bool
}

// maxEncodedBytes is above the capacity of any store node.
const maxEncodedBytes = 1<<63 - 1

// appendSize counts whole blocks if it can, which saves two bytes.
func appendSize(encoded []byte, sizeBytes uint64) []byte {
	if sizeBytes%vdisk.BlockBytes == 0 {
		return binary.AppendUvarint(encoded, sizeBytes/vdisk.BlockBytes<<1)
	}
	return binary.AppendUvarint(encoded, min(sizeBytes, maxEncodedBytes)<<1|1)
}

func takeNumber(encoded *[]byte) uint64 {
	number, length := binary.Uvarint(*encoded)
	*encoded = (*encoded)[length:]
	return number
}

func takeSize(encoded *[]byte) uint64 {
	number := takeNumber(encoded)
	if number&1 == 0 {
		return number >> 1 * vdisk.BlockBytes
	}
	return number >> 1
}

// iterateReplicas yields the reports of the sessions that have not ended.
func (r *diskReports) iterateReplicas(sessions sessionList) iter.Seq[replicaReport] {
	return func(yield func(replicaReport) bool) {
		if r == nil {
			return
		}
		for remaining := r.encoded; len(remaining) > 0; {
			start := remaining
			session, index, length := sessions[takeNumber(&remaining)], uint32(takeNumber(&remaining)), takeNumber(&remaining)
			body := remaining[:length]
			remaining = remaining[length:]
			if session != nil && !yield(replicaReport{session, index, r.cutIDs, start[:len(start)-len(remaining)], body}) {
				return
			}
		}
	}
}

// setReport replaces the report of one replica, and drops those of ended sessions. An empty report is not kept.
func (r *diskReports) setReport(sessions sessionList, session *storeSession, report *nodepb.SnapshotReport) {
	kept := r.encoded[:0]
	for replica := range r.iterateReplicas(sessions) {
		if replica.session != session || replica.index != report.Index {
			kept = append(kept, replica.encoded...)
		}
	}
	if r.encoded = kept; len(report.Snapshots) == 0 {
		return
	}
	var buffer [256]byte
	body := appendSize(appendSize(buffer[:0], report.RetainedBytes), report.CurrentBytes)
	for _, listed := range report.Snapshots {
		cutIndex := slices.Index(r.cutIDs, listed.Id)
		if cutIndex < 0 {
			cutIndex, r.cutIDs, r.areCutsSettled = len(r.cutIDs), append(r.cutIDs, listed.Id), false
		}
		code := uint64(cutIndex) << 1
		if listed.HasManifest {
			code |= 1
		}
		body = appendSize(binary.AppendUvarint(body, code), listed.ExclusiveBytes)
	}
	// append would leave up to half of a short slice unused.
	if length := len(kept) + 3*binary.MaxVarintLen32 + len(body); length > cap(kept) {
		kept = append(slices.Grow([]byte(nil), length+length/4), kept...)
	}
	for _, number := range [...]int{session.number, int(report.Index), len(body)} {
		kept = binary.AppendUvarint(kept, uint64(number))
	}
	kept = append(kept, body...)
	r.encoded = kept
}

// dropUnlistedCuts removes the cutIDs that no replica lists any more.
func (r *diskReports) dropUnlistedCuts(sessions sessionList) {
	if !slices.ContainsFunc(r.cutIDs, func(cutID uint64) bool { return !r.isCutListed(sessions, cutID) }) {
		return
	}
	var rebuilt diskReports
	for replica := range r.iterateReplicas(sessions) {
		rebuilt.setReport(sessions, replica.session, replica.buildMessage(0))
	}
	*r = rebuilt
}

func (r *diskReports) getCutIDs() []uint64 {
	if r == nil {
		return nil
	}
	return r.cutIDs
}

func (r *diskReports) unsettleCuts() {
	if r != nil {
		r.areCutsSettled = false
	}
}

func (r *diskReports) isCutListed(sessions sessionList, cutID uint64) bool {
	for replica := range r.iterateReplicas(sessions) {
		if _, isListed := replica.findCut(cutID); isListed {
			return true
		}
	}
	return false
}

func (r *diskReports) countReplicas(sessions sessionList) (replicaCount int) {
	for range r.iterateReplicas(sessions) {
		replicaCount++
	}
	return replicaCount
}

// getSizes returns the report's fields of these names.
func (r replicaReport) getSizes() (retainedBytes, currentBytes uint64) {
	return takeSize(&r.body), takeSize(&r.body)
}

func (r replicaReport) iterateCuts() iter.Seq[cutSpace] {
	return func(yield func(cutSpace) bool) {
		remaining := r.body
		for _, _ = takeSize(&remaining), takeSize(&remaining); len(remaining) > 0; {
			code := takeNumber(&remaining)
			if !yield(cutSpace{id: r.cutIDs[code>>1], hasManifest: code&1 != 0, exclusiveBytes: takeSize(&remaining)}) {
				return
			}
		}
	}
}

func (r replicaReport) findCut(cutID uint64) (space cutSpace, isListed bool) {
	for space := range r.iterateCuts() {
		if space.id == cutID {
			return space, true
		}
	}
	return cutSpace{}, false
}

// buildMessage returns the report without its manifests.
func (r replicaReport) buildMessage(diskID uint64) *nodepb.SnapshotReport {
	report := &nodepb.SnapshotReport{DiskId: diskID, Index: r.index}
	report.RetainedBytes, report.CurrentBytes = r.getSizes()
	for space := range r.iterateCuts() {
		report.Snapshots = append(report.Snapshots, &nodepb.SnapshotSpace{Id: space.id, ExclusiveBytes: space.exclusiveBytes, HasManifest: space.hasManifest})
	}
	return report
}

// iterateReports yields what the connected stores have reported of the disk.
func (m *Manager) iterateReports(diskID uint64) iter.Seq[replicaReport] {
	return m.reports[diskID].iterateReplicas(m.sessions)
}
