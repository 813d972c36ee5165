package network

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestProgramEndsWithItsOwnExitStatus(t *testing.T) {
	runProgram := func(script string) error {
		path := filepath.Join(t.TempDir(), "program")
		install := exec.Command("install", "/dev/stdin", path)
		install.Stdin = strings.NewReader("#!/bin/sh\n" + script)
		require.NoError(t, install.Run())
		n := &nic{vm: &apiv1.VmSpec{Nics: []*apiv1.NicSpec{{}}}}
		n.network.Program = path
		_, _, err := n.runProgram(t.Context(), actionAttach)
		return err
	}
	// The child ends when the test removes the program.
	require.NoError(t, runProgram(`(while test -e "$0"; do sleep 0.1; done) &`))
	require.ErrorContains(t, runProgram("head -c 100000 /dev/zero; echo no such port; exit 3"), `no such port"`)
	require.ErrorContains(t, runProgram("exit 3"), "status 3")
}
