package wire

import "slices"

// NewAbandonmentBody returns the Body of a reply to KindRead that names the voters whose data an operator
// has given up. It uses Body.Digests, which every version accepts, and ignores in that message.
func NewAbandonmentBody(incarnations []uint64) *Body {
	body := &Body{}
	for _, incarnation := range incarnations {
		body.Digests = append(body.Digests, Digest{Value: incarnation})
	}
	return body
}

// HasAbandonedIncarnation reports whether b, which may be nil, is a result of NewAbandonmentBody with incarnation.
func (b *Body) HasAbandonedIncarnation(incarnation uint64) bool {
	return b != nil && slices.Contains(b.Digests, Digest{Value: incarnation})
}
