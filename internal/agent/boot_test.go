package agent

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm/socketholder"
)

func TestProcessOfTheCurrentBootIsNoRemainderOfAnEarlierOne(t *testing.T) {
	const earlierBootID, currentBootID = 1, 3
	for name, formatArgument := range map[string]func(copyPath string) string{
		"directory": func(copyPath string) string { return copyPath },
		"QEMU":      func(copyPath string) string { return "pipe,id=console,path=" + copyPath + "/serial" },
		"domain holder": func(copyPath string) string {
			encoded, err := json.Marshal(socketholder.DomainConfig{Directory: copyPath, PID: 7, SocketsByLink: map[string]string{"/run/link": "/run/socket"}})
			require.NoError(t, err)
			return string(encoded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			copyPath := filepath.Join(directory, "copies", "1c1d592614e0d27b-12")
			require.NoError(t, os.MkdirAll(copyPath, 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "boot"), fmt.Appendf(nil, bootFileFormat, RuntimeFormatVersion, currentBootID), 0o600))
			process := exec.CommandContext(t.Context(), "sh", "-c", "echo; read line", formatArgument(copyPath))
			input, err := process.StdinPipe()
			require.NoError(t, err)
			output, err := process.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, process.Start())
			defer process.Wait() //nolint:errcheck // Its read fails.
			defer input.Close()
			_, err = output.Read(make([]byte, 1)) // /proc has its arguments by then.
			require.NoError(t, err)
			findProcess := func(bootID uint64) string {
				description, err := findRemainingProcess(directory, bootID)
				require.NoError(t, err)
				return description
			}
			expected := fmt.Sprintf("guest process %d of %s", process.Process.Pid, copyPath)
			require.Empty(t, findProcess(earlierBootID))
			require.Equal(t, expected, findProcess(currentBootID))
			require.NoError(t, os.Remove(copyPath))
			require.Equal(t, expected, findProcess(earlierBootID))
		})
	}
}
