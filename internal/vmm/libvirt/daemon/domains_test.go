package daemon

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListDomainsCountsEveryFileThatMayHaveAProcess(t *testing.T) {
	directory, livePID := t.TempDir(), strconv.Itoa(os.Getpid())
	names, err := ListDomains(filepath.Join(directory, "absent"))
	require.NoError(t, err)
	require.Empty(t, names)

	const impossiblePID = "2147483647"
	for name, contents := range map[string]string{"live.pid": livePID, "starting.pid": "", "dead.pid": impossiblePID, "driver.pid": livePID, "live.xml": ""} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600))
	}
	names, err = ListDomains(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"live", "starting"}, names)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "driver.xml"), nil, 0o600))
	names, err = ListDomains(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"driver", "live", "starting"}, names)

	_, err = ListDomains(filepath.Join(directory, "live.xml"))
	require.Error(t, err)
}
