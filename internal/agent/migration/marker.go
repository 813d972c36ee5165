package migration

import "time"

const (
	// markersVersion is the first protocol version whose destination knows the markers of package pages.
	markersVersion = 4
	// markerTimeoutMargin covers the part of a pause that precedes its deadline's start.
	markerTimeoutMargin = time.Second
)

func (l *outgoingLink) SupportsMarkers() bool { return l.version >= markersVersion }

// GetMarkerTimeout implements vmm.Stream. The source has rolled back by the end of that time.
func (t *Transfer) GetMarkerTimeout() time.Duration {
	if !t.link.SupportsMarkers() {
		return 0
	}
	return t.config.MaxPause + markerTimeoutMargin
}
