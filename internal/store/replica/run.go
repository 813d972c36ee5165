package replica

import "drainless/internal/store/wire"

// maxRunLength bounds the time for which a run holds the mutexes of its segment
// and of the engine.
const maxRunLength = 64

// takeRun returns the current request, a read or write that s has admitted, and
// the valid ones behind it whose admission would have the same result. It removes
// those from the unhandled requests. A run takes each mutex once, so the index
// does not move between CPU caches for every request. See journal/decisions/io-path.md.
func (h *handler) takeRun(s *segment) []wire.Message {
	requests, length := h.unhandled, 1
	for length < min(len(requests), maxRunLength) && hasSameAdmission(&requests[0], &requests[length]) &&
		checkHostRequest(&requests[length], &s.config) == nil {
		length++
	}
	h.unhandled = requests[length-1:]
	return requests[:length]
}

// hasSameAdmission reports whether next is a read or write that equals first in
// every field on which the grant, configuration, rollback and fence checks depend.
func hasSameAdmission(first, next *wire.Message) bool {
	return next.Kind.IsData() && next.Flags&^wire.FlagData == first.Flags&^wire.FlagData && next.Body == first.Body &&
		next.Context == first.Context && next.Disk == first.Disk && next.Segment == first.Segment &&
		next.ConfigVersion == first.ConfigVersion && next.Epoch == first.Epoch &&
		next.Watermark == first.Watermark && next.Position == first.Position
}
