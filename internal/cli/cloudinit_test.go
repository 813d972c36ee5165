package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kdomanski/iso9660"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestSeedHasNormalizedTextAndUnchangedBinaryData(t *testing.T) {
	for contents, expected := range map[string]string{"\ufeff#!/bin/sh\r\ntrue\r\n": "#!/bin/sh\ntrue\n", "\x1f\x8b\r\n": "\x1f\x8b\r\n"} {
		flags, path := pflag.NewFlagSet("", pflag.ContinueOnError), filepath.Join(t.TempDir(), "data")
		cloudInit, vm := bindCloudInitFlags(flags), &apiv1.VmSpec{Name: "007"}
		require.NoError(t, flags.Set("user-data", path))
		require.ErrorContains(t, cloudInit.addSeedDisk(vm), "--user-data")
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		require.NoError(t, cloudInit.addSeedDisk(vm))
		require.Equal(t, "007-cloud-init", vm.Disks[0].Name)

		source, err := cloudInit.buildSeed(t.Context())
		require.NoError(t, err)
		seed, err := iso9660.OpenImage(source.File)
		require.NoError(t, err)
		root, err := seed.RootDir()
		require.NoError(t, err)
		entries, err := root.GetChildren()
		require.NoError(t, err)
		files := map[string]string{}
		for _, entry := range entries {
			data, err := io.ReadAll(entry.Reader())
			require.NoError(t, err)
			files[entry.Name()] = string(data)
		}
		require.NoError(t, source.File.Close())
		require.Equal(t, expected, files["user-data"])
		require.Contains(t, files["meta-data"], `local-hostname: "007"`)
	}
}
