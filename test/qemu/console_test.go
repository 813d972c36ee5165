//go:build qemu

package qemu

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster/clustertest"
)

// terminal is `vm console --interactive` on a pseudoterminal.
type terminal struct {
	t          *testing.T
	keyboard   *os.File
	screenPath string
	// matchedBytes is the end of the last match of waitForOutput.
	matchedBytes int
	waitForExit  func() error
}

func (v *testVM) attachTerminal() *terminal {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(v.t, err)
	require.NoError(v.t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	require.NoError(v.t, err)
	device, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(v.t, err)
	defer device.Close()
	screen, err := os.Create(filepath.Join(v.t.TempDir(), "screen"))
	require.NoError(v.t, err)
	command := clustertest.NewOperatorCommand(v.t.Context(), v.t, v.Cluster, "vm", "console", v.name, "--interactive")
	command.Stdin, command.Stdout, command.Stderr = device, device, device
	require.NoError(v.t, command.Start())
	go func() {
		defer screen.Close()
		_, _ = io.Copy(screen, keyboard) // It ends with EIO when the command exits.
	}()
	attached := &terminal{t: v.t, keyboard: keyboard, screenPath: screen.Name(), waitForExit: command.Wait}
	v.t.Cleanup(func() {
		if keyboard.Close(); v.t.Failed() {
			text, _ := os.ReadFile(screen.Name())
			v.t.Logf("terminal: %q", text[max(0, len(text)-3000):])
		}
	})
	attached.waitForOutput(`(?s)Ctrl-\] detaches.{10}`)
	return attached
}

func (term *terminal) typeText(text string) {
	_, err := term.keyboard.WriteString(text)
	require.NoError(term.t, err)
}

func (term *terminal) waitForOutput(pattern string) {
	term.t.Helper()
	compiled := regexp.MustCompile(pattern)
	waitUntil(term.t, "the terminal shows "+pattern, func() bool {
		text, err := os.ReadFile(term.screenPath)
		require.NoError(term.t, err)
		match := compiled.FindIndex(text[term.matchedBytes:])
		if match != nil {
			term.matchedBytes += match[1]
		}
		return match != nil
	})
}

func (term *terminal) detachConsole() {
	term.typeText("\x1d")
	require.NoError(term.t, term.waitForExit())
}

func TestInteractiveConsoleFollowsMigrations(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createLinuxVM(1, "")
		v.waitForBootCount(1)
		v.run("setsid -c sh -i </dev/ttyS0 >/dev/ttyS0 2>&1 &")
		term := v.attachTerminal()
		term.typeText("echo sum $((1000")
		term.waitForOutput(`\(\(1000`)
		v.migrate()
		term.typeText("+200")
		term.waitForOutput(`\+200`)
		v.restartAgent(func() { term.typeText("+30") })
		term.waitForOutput(`\+30`)
		for range 2 {
			status, err := c.Operator.ControlGuest(c.getContext(), &apiv1.ControlGuestRequest{
				RequestId: 7, Name: v.name, Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte("+"),
			})
			require.NoError(t, err)
			require.LessOrEqual(t, status.AcceptedInputBytes, uint32(1))
		}
		term.typeText("+4))\r")
		term.waitForOutput("sum 1234")
		require.NotContains(t, v.readConsole(), "+++", "a repeated request was typed twice")

		t.Log("input that exceeds every buffer arrives whole")
		term.typeText("stty -echo; echo $((5+5)) reading; wc -c\r")
		term.waitForOutput("10 reading")
		term.typeText(strings.Repeat(strings.Repeat("x", 99)+"\r", 100) + "\x04")
		term.waitForOutput(`\b10000\b`)
		term.detachConsole()

		t.Log("output that nobody reads does not block the guest")
		v.run("head -c 100000 /dev/zero >/dev/ttyS0")
	})
}

func TestUEFIVariablesSurviveMigrationsAndColdStarts(t *testing.T) {
	const variablePath = variableDirectory + "/Test-" + variableVendor
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.skipOlderVersionIfShort()
		c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
		v := c.createVM("uefi", 1, append(getLinuxFlags(""), "--firmware=uefi", "--memory=320MiB")...)
		setVariable := func(value string) {
			v.run(`chattr -i %s; printf '\7\0\0\0%s' >%[1]s`, variablePath, value)
		}
		requireVariable := func(expected string) { require.Equal(t, expected, v.run("cat %s | tail -c +5", variablePath)) }
		v.migrate()
		v.waitForBootCount(1)
		v.run(mountVariablesCommand)
		setVariable("migrated")
		v.migrate()
		v.restartAgent(func() {})
		requireVariable("migrated")
		c.runCommand("vm", "stop", v.name)
		c.GetNode("controller-0").Kill()
		require.NoError(t, c.GetNode("controller-0").Start(c.getContext()))
		require.NoError(t, c.WaitUntilReady(c.getContext()))
		v.startCold("host-1")
		v.run(mountVariablesCommand)
		requireVariable("migrated")

		setVariable("killed")
		c.runCommand("vm", "reboot", v.name, "--force")
		v.console, v.consoleOffset = nil, 0
		v.waitForBootCount(1)
		v.run(mountVariablesCommand)
		requireVariable("killed")
	})
}
