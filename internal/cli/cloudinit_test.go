package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kdomanski/iso9660"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestSeedHasNormalizedTextAndUnchangedBinaryData(t *testing.T) {
	for contents, expected := range map[string]string{"\ufeff#!/bin/sh\r\ntrue\r\n": "#!/bin/sh\ntrue\n", "\x1f\x8b\r\n": "\x1f\x8b\r\n", "\xff\xfe#\x00!\x00\r\x00\n\x00": "#!\n"} {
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

func TestFileThatCloudInitWouldIgnoreIsRefused(t *testing.T) {
	const config = "#cloud-config\nusers:\n  - name: deploy\n"
	for contents, expectedError := range map[string]string{
		config: "", "\n" + config: "", "": "", `{"ignition": {}}`: "",
		"#!/bin/sh\ncat <<E\n" + config + "E\n": "", "## template: jinja\n" + config + "{% if a %}\n": "",
		"From nobody Sun Jan 10 12:00:00 2027\nContent-Type: multipart/mixed\nMIME-Version: 1.0\n\n" + config: "",
		"From: a\nMIME-Version: 1.0\n\n" + config:                                                             "",
		"---\n" + config:                                 "on line 2",
		"```yaml\n" + config + "```\n":                   "on line 2",
		strings.ReplaceAll(config, "  ", "\t"):           "tab",
		strings.ReplaceAll(config, "  ", "\u00a0\u00a0"): "no-break space",
	} {
		if err := checkCloudInitFile("user-data", []byte(contents)); expectedError == "" {
			require.NoError(t, err, "%q", contents)
		} else {
			require.ErrorContains(t, err, expectedError, "%q", contents)
		}
	}
	const escapedJSON = `{"url": "http:\/\/mirror", "text": "\ud83d\ude00"}`
	require.NoError(t, checkCloudInitFile("user-data", []byte("#cloud-config\n"+escapedJSON)))
	require.NoError(t, checkCloudInitFile("meta-data", []byte(escapedJSON)))
	require.Error(t, checkCloudInitFile("network-config", []byte("version: [2")))
}
