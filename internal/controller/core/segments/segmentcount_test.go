package segments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/intmath"
)

func TestFleetHasFewSegmentsPerDisk(t *testing.T) {
	const diskCount, diskBytes, storeCount = 600_000, minStripeCount * minSegmentBytes, 400
	require.EqualValues(t, minSegmentBytes, GetSegmentBytes(diskBytes, storeCount, 0))
	var segmentCount uint64
	for range diskCount {
		segmentCount += intmath.DivideRoundingUp(diskBytes, GetSegmentBytes(diskBytes, storeCount, segmentCount))
	}
	require.Less(t, segmentCount, uint64(2*diskCount))
}
