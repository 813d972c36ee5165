//go:build qemu

package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDebianImageIsImportedLoggedIntoAndMigrated(t *testing.T) {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("the image takes minutes to build and boot, and needs root")
	}
	output, err := exec.CommandContext(t.Context(), "guest/build-debian.sh", *guestDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		userDataPath := filepath.Join(t.TempDir(), "user-data")
		require.NoError(t, os.WriteFile(userDataPath, []byte("\ufeff#cloud-config\r\npassword: example\r\nchpasswd: {expire: false}\r\nssh_genkeytypes: [ed25519]\r\nlocale: false\r\n"), 0o600))
		c.runCommand("disk", "import", "web-root", filepath.Join(*guestDirectory, "debian.qcow2"))
		v := c.createVM("web", 2, "--attach=web-root", "--firmware=uefi", "--user-data="+userDataPath)
		logIn := func() *terminal {
			term := v.attachTerminal()
			term.waitForOutput("Cloud-init .* finished")
			term.typeText("\r")
			term.waitForOutput("web login: ")
			term.typeText("debian\r")
			term.waitForOutput("Password: ")
			term.typeText("example\r")
			term.waitForOutput(`debian@web:~\$ `)
			return term
		}
		term := logIn()
		v.migrate()
		term.typeText("echo saved on $(hostname) >note; cat note\r")
		term.waitForOutput("saved on web")
		v.migrate()
		term.detachConsole()

		c.runCommand("vm", "reboot", v.name, "--timeout=3m")
		term = logIn()
		term.typeText("cat note\r")
		term.waitForOutput("saved on web")
		term.detachConsole()
	})
}
