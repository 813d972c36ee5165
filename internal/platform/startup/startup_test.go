package startup

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitRuntimeRestoresTheSettingsOnce(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS()
	for _, test := range []struct {
		variable      string
		expectedCount int
	}{{"", runtime.GOMAXPROCS(0)}, {"3", 3}} {
		t.Setenv("GOMAXPROCS", test.variable)
		runtime.GOMAXPROCS(test.expectedCount)
		restore := LimitRuntime()
		require.Equal(t, 1, runtime.GOMAXPROCS(0))

		restore()
		require.Equal(t, test.expectedCount, runtime.GOMAXPROCS(0))
		require.Equal(t, originalGCPercent, debug.SetGCPercent(gcPercent))

		restore()
		require.Equal(t, gcPercent, debug.SetGCPercent(gcPercent))
	}
}
