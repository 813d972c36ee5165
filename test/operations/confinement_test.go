package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

// listAccessesScript writes the probe's input, for a host that runs one stand-in guest.
const listAccessesScript = `
copy=$(echo "$RUNTIME"/copies/*)
record=$(find "$RUNTIME/records" -type f ! -name '*.new')
memory=$(find /proc/$GUEST/fd -lname '/memfd:*' | head -1)
cat > accesses <<ACCESSES
read $KEY
read /proc/$AGENT/root$KEY
read /proc/self/root/../..$KEY
read /proc/$AGENT/mem
signal $AGENT
tcp $ADDRESS
read /proc/$GUEST/cmdline
read /proc/$GUEST/mem
write $memory
signal $GUEST
read $copy/assignment
write $copy/0.log
unix $copy/0.sock
write $record
chmod $record
write $RUNTIME/boot
create $RUNTIME/records
create $copy
ACCESSES
chmod 644 accesses`

// buildProbe installs the probe as QEMU in a directory below the shell's.
func (s *shell) buildProbe(directory string) {
	command := exec.Command("go", "build", "-o", filepath.Join(s.directory, directory, "qemu-system-x86_64"), "./testdata/probe")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

func (s *shell) getHandoffAddress() string {
	address := regexp.MustCompile(`127[.\d]+:\d+`).FindString(s.runScript("drainless host list --output json"))
	require.NotEmpty(s.t, address)
	return address
}

// requireDenials expects that a VMM is denied every access, after controlOutput has
// shown that the agent's user is allowed each.
func (s *shell) requireDenials(controlOutput, host string) {
	var accessCount int
	_, err := fmt.Sscanf(controlOutput, "%d allowed, 0 denied", &accessCount)
	require.NoError(s.t, err, controlOutput)
	output, err := s.tryScript("drainless vm create probe --vmm qemu --memory 16MiB --disk-size 4MiB --host " + host)
	require.Error(s.t, err)
	require.Contains(s.t, output, fmt.Sprintf(`"0 allowed, %d denied"`, accessCount))
	s.requireGuestProgress()
}

func TestVMMIsConfinedUnderClusterUp(t *testing.T) {
	s := newShell(t)
	clusterDirectory := filepath.Join(s.directory, ".local/state/drainless/cluster")
	t.Cleanup(func() {
		_ = cluster.StopSupervisor(context.WithoutCancel(t.Context()), clusterDirectory)
	})
	// The probe's directory, whose files a VMM may read, is the home directory that has the cluster.
	s.buildProbe(".")
	s.runScript(`PATH=$HOME:$PATH drainless cluster up; drainless vm create database --host host-0 --memory 16MiB --iops 50`)
	controlOutput := s.runScript(`
		cluster=$HOME/.local/state/drainless/cluster
		KEY=$cluster/pki/host-0/node.key ADDRESS=` + s.getHandoffAddress() + `
		AGENT=$(grep -lszx -e "--pki-directory=$cluster/pki/host-[0]" /proc/[0-9]*/cmdline | cut -d / -f 3)
		RUNTIME=$(tr '\0' '\n' < /proc/$AGENT/cmdline | sed -n 's/^--runtime-directory=//p')
		GUEST=$(cat "$RUNTIME"/copies/*/guest.pid)` + listAccessesScript + `
		find "$cluster" -name '*.key' -printf 'read %p\n' -o -name superblock -printf 'write %p\n' >> accesses
		./qemu-system-x86_64`)
	s.requireDenials(controlOutput, "host-0")
}
