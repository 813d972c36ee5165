package host

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestDaemonsOutliveTheReaderOfTheirLog(t *testing.T) {
	directory := t.TempDir()
	pipePath, wrapperPath := filepath.Join(directory, "pipe"), filepath.Join(directory, "wrapper")
	require.NoError(t, unix.Mkfifo(pipePath, 0o600))
	pipe, err := unix.Open(pipePath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	for err == nil {
		_, err = unix.Write(pipe, make([]byte, os.Getpagesize()))
	}
	require.ErrorIs(t, err, unix.EAGAIN)
	require.NoError(t, os.WriteFile(wrapperPath, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\" 2>%q\n", clustertest.Build(t), pipePath), 0o700))

	c := clustertest.StartLoaded(t, cluster.Config{InitialProgram: cluster.Program{Binary: wrapperPath}})
	c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.NoError(t, unix.Close(pipe))
	c.WaitForMigration(c.StartMigration("host-0", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	c.FinishAndCheck()
}
