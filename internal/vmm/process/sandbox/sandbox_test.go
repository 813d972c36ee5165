package sandbox

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
)

func writeFile(t *testing.T, path, contents string, mode os.FileMode) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(contents), mode))
	return path
}

func newCommand(t *testing.T, script string) Command {
	return Command{Arguments: []string{"/bin/sh", "-c", script}, Environment: []string{"PATH=/usr/bin:/bin"}, PIDFile: filepath.Join(t.TempDir(), "pid")}
}

// startCommand returns the standard output of command, which reads the file inputPath.
func startCommand(t *testing.T, command Command, inputPath string) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, process.SignalRecorded(command.PIDFile, unix.SIGKILL))
		reader.Close()
	})
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	require.NoError(t, Start(t.Context(), command, []process.Opener{
		func() (*os.File, error) { return os.Open(inputPath) },
		func() (*os.File, error) { return writer, nil },
		func() (*os.File, error) { return os.OpenFile(os.DevNull, os.O_WRONLY, 0) },
	}))
	return reader
}

func readWords(t *testing.T, output io.Reader) []string {
	contents, err := io.ReadAll(output)
	require.NoError(t, err)
	return strings.Fields(string(contents))
}

func TestVMMHasNoCapabilityAndCannotGainOne(t *testing.T) {
	command := newCommand(t, `grep -E '^(Cap(Inh|Prm|Eff|Amb)|NoNewPrivs)' /proc/$$/status | cut -f 2 | uniq; unshare --user true; echo $?`)
	require.Equal(t, []string{"0000000000000000", "1", "1"}, readWords(t, startCommand(t, command, os.DevNull)))
}

func TestVMMChangesItsSchedulingPolicyOnlyIfPermitted(t *testing.T) {
	for isDenied, expectedStatus := range map[bool]string{false: "0", true: "1"} {
		command := newCommand(t, "chrt --idle 0 true; echo $?")
		command.DeniesSchedulerCalls = isDenied
		require.Equal(t, []string{expectedStatus}, readWords(t, startCommand(t, command, os.DevNull)))
	}
}

func TestVMMWritesOnlyToItsBoundedWorkingDirectory(t *testing.T) {
	imagePath := writeFile(t, filepath.Join(t.TempDir(), "image"), "kernel\n", 0o600)
	command := newCommand(t, `
		cat /proc/self/fd/0
		for step in 'echo > /proc/self/fd/0' 'chmod 0 /proc/self/fd/0' 'echo > ../pid' 'rm -f ../pid' 'ln -s pid ../link' 'echo > small' 'head -c 20M /dev/zero > large'; do
			sh -c "$step" && echo "${step##* }"
		done`)
	require.Equal(t, []string{"kernel", "small"}, readWords(t, startCommand(t, command, imagePath)))
	require.NoFileExists(t, filepath.Join(command.GetWorkingDirectory(), "small"))
}

func TestVMMReadsItsInstallationAndSharedPaths(t *testing.T) {
	root := t.TempDir()
	names := []string{"bin/public", "lib/library", "shared/file", "bin/private", "bin/.settings/file", "bin/cluster/other", "bin/cluster/pki/key", "shared/pki/key", "unrelated/file"}
	for _, name := range names {
		writeFile(t, filepath.Join(root, name), name+"\n", 0o644)
	}
	require.NoError(t, os.Chmod(filepath.Join(root, "bin/private"), 0o600))
	require.NoError(t, os.Symlink("../unrelated", filepath.Join(root, "bin/link")))
	require.NoError(t, os.Symlink("shared", filepath.Join(root, "alias")))
	command := newCommand(t, "")
	command.Arguments = append([]string{writeFile(t, filepath.Join(root, "bin/vmm"), "#!/bin/sh\ncd ${0%/bin/*}; cat \"$@\"", 0o700), "bin/link/file", "alias/pki/key"}, names...)
	command.NeedsInstallation = true
	command.SharedPaths = []string{filepath.Join(root, "shared"), filepath.Join(root, "alias")}
	command.HiddenDirectories = []string{filepath.Join(root, "bin/cluster/pki"), filepath.Join(root, "shared/pki")}
	require.Equal(t, names[:3], readWords(t, startCommand(t, command, os.DevNull)))
}

func TestKillEndsTheChildrenOfAWrapper(t *testing.T) {
	for isDisabled, script := range map[bool]string{false: "setsid sleep 600 & echo; sleep 600", true: "sleep 600 & echo; sleep 600"} {
		command := newCommand(t, script)
		command.IsDisabled = isDisabled
		output := startCommand(t, command, os.DevNull)
		_, err := output.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, process.SignalRecorded(command.PIDFile, unix.SIGKILL))
		require.Empty(t, readWords(t, output), "the pipe ends with its last writer")
	}
}

func TestReusedPIDIsNotKilled(t *testing.T) {
	command := newCommand(t, "until [ -e ../continue ]; do sleep 0.01; done; echo alive")
	output := startCommand(t, command, os.DevNull)
	writeFile(t, command.PIDFile+".start", "1", 0o600)
	require.NoError(t, process.SignalRecorded(command.PIDFile, unix.SIGKILL))
	writeFile(t, filepath.Join(filepath.Dir(command.PIDFile), "continue"), "", 0o600)
	require.Equal(t, []string{"alive"}, readWords(t, output))
}
