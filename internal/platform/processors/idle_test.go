package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIdleTimeIsTheMeanOfTheAllowedCPUs(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(10)
	idleTime, err := parseIdleTime("cpu  9 9 9 9999 9 9\ncpu0 1 1 1 5000 0 1\ncpu1 7 7 7 100 20 7\ncpu10 7 7 7 301 0 7\nintr 1 2 3 4 5 6\n", &allowed)
	require.NoError(t, err)
	require.Equal(t, 2105*time.Millisecond, idleTime)

	for _, statistics := range []string{"", "cpu0 1 1 1 1 1\n", "cpu1 1 1 1 1\n", "cpu1 1 1 1 x 1\n", "cpu1 1 1 1 1 -1\n"} {
		_, err := parseIdleTime(statistics, &allowed)
		require.Error(t, err, statistics)
	}
	_, err = ReadIdleTime()
	require.NoError(t, err)
}
