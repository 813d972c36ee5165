package transport

import (
	"fmt"
	"testing"

	"drainless/internal/testing/knownissue"
)

// The delay is at least admissionTimeout for each maxHandshakeCount peers, so a busy machine cannot hide it.
func TestStalledHandshakesDelayNoOther(t *testing.T) {
	const peerCount = 6 * maxHandshakeCount
	var violation error
	if delay := connectAfter(t, peerCount, []byte("\x16\x03\x01\x00\x04\x01\x00\x01\x00")); delay >= 3*admissionTimeout {
		violation = fmt.Errorf("%d peers that stalled after one TLS record delayed a client for %s", peerCount, delay)
	}
	knownissue.ExpectFailure(t, "stalled-handshakes-delay-api", violation)
}
