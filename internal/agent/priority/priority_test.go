package priority

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

func measureDeferral(priority *Pauses) time.Duration {
	startTime := time.Now()
	priority.WaitForPauses()
	return time.Since(startTime)
}

// A bulk copy, a report and a teardown all wait in WaitForPauses.
func TestOtherWorkWaitsForPausesForABoundedTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var priority Pauses
		require.Zero(t, measureDeferral(&priority))

		time.AfterFunc(time.Millisecond, priority.BeginPause())
		time.AfterFunc(3*time.Millisecond, priority.BeginPause())
		require.Equal(t, 3*time.Millisecond, measureDeferral(&priority))

		end := priority.BeginPause()
		require.Equal(t, maxDeferral, measureDeferral(&priority), "the pause is stuck")
		end()
		require.Zero(t, measureDeferral(&priority))
	})
}
