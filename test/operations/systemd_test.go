//go:build systemd

package operations

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bootMachine starts systemd for one machine of d, with its directory as the working directory.
func (d *deployment) bootMachine(number int) {
	script, err := filepath.Abs("testdata/boot-machine.sh")
	require.NoError(d.t, err)
	command := exec.Command("unshare", "--mount", script, fmt.Sprintf("%s/machine-%d", d.directory, number))
	command.Stderr = d.t.Output()
	require.NoError(d.t, command.Start())
	d.t.Cleanup(func() {
		// The test's context, which runScript uses, has ended.
		kill := exec.Command("sh", "-c", fmt.Sprintf("kill -KILL $(cat machine-%d/init.pid)", number))
		kill.Dir = d.directory
		require.NoError(d.t, kill.Run())
		_ = command.Wait()
	})
	d.waitForOutput(formatRootScript(number, "systemctl is-system-running"), "^running$")
}

// formatRootScript returns a script that runs script as root on a machine.
func formatRootScript(number int, script string) string {
	return fmt.Sprintf("nsenter --target $(cat machine-%d/init.pid) --pid --mount --cgroup env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin sh -eu <<'END'\ncd /mnt\n%s\nEND", number, script)
}

func (d *deployment) runOnAllMachines(script string) (output string) {
	d.t.Helper()
	for _, number := range machineNumbers {
		output += d.runScript(formatRootScript(number, script))
	}
	return output
}

// listRootScripts returns the "console" blocks of a page, without their prompts.
func listRootScripts(t *testing.T, path string, expectedCount int) (scripts []string) {
	for _, block := range listCodeBlocks(readRepositoryFile(t, path), "console") {
		scripts = append(scripts, regexp.MustCompile(`(?m)^# `).ReplaceAllString(block, ""))
	}
	require.Len(t, scripts, expectedCount, "every console block of %s must be run", path)
	return scripts
}

// TestSystemdUnits runs the commands of the deployment page and the runbook that need root.
func TestSystemdUnits(t *testing.T) {
	d, rootScripts := newDeployment(t), listRootScripts(t, "docs/install.md", 4)
	installPackage, installTarball, setOwners, startUnits := rootScripts[0], rootScripts[1], rootScripts[2], rootScripts[3]
	d.buildPackage()
	d.runScript(listCodeBlocks(readRepositoryFile(t, "docs/install.md"), "sh")[0])
	for _, number := range machineNumbers {
		d.writeFile(fmt.Sprintf("machine-%d/drainless.yaml", number), d.formatSettings(number))
		d.runScript(fmt.Sprint("cp dist/* machine-", number))
		d.bootMachine(number)
	}
	d.runScript(formatRootScript(1, installPackage))
	d.runScript(formatRootScript(2, installPackage))
	d.runScript(formatRootScript(3, installTarball))
	d.runOnAllMachines("tar --extract --no-overwrite-dir --directory / --file drainless-testing_*.tar.gz")
	d.runOnAllMachines("cp -r pki /etc/drainless; cat drainless.yaml > /etc/drainless/drainless.yaml\n" + setOwners + startUnits)
	d.connectOperator()
	d.runScript("drainless vm create database --host host-1 --memory 16MiB --iops 50")

	getProcessIDs := func() (agent, guest string) {
		fields := strings.Fields(d.runScript(formatRootScript(1, "systemctl show --property MainPID --value drainless-host; pidof drainless-guest")))
		require.Len(t, fields, 2)
		return fields[0], fields[1]
	}
	for _, script := range []string{
		"systemctl restart drainless-host",
		"systemctl stop drainless-host; systemctl start drainless-host",
		"systemctl kill --kill-who main --signal KILL drainless-host",
		"systemctl kill --kill-who main --signal ABRT drainless-host",
		"systemctl reload drainless-host",
		"systemctl reload drainless-host; systemctl kill --kill-who main --signal KILL drainless-host",
		"systemctl reload drainless-host",
		"dpkg --install drainless_*.deb drainless-testing_*.deb",
	} {
		oldAgent, oldGuest := getProcessIDs()
		d.runScript(formatRootScript(1, script))
		waitForMatch(t, "true", func() string {
			agent, _ := getProcessIDs()
			return fmt.Sprint(agent != oldAgent && agent != "0")
		})
		d.waitForPath("host", 1, "/readyz", "^200")
		d.requireGuestProgress()
		_, guest := getProcessIDs()
		require.Equal(t, oldGuest, guest, script)
	}

	require.Equal(t, "4\n", d.runScript(formatRootScript(1, "journalctl --unit drainless-host | grep --count 'took over.*disk_count=1 '")))
	oldAgent, _ := getProcessIDs()
	d.runScript(formatRootScript(1, `sed -i 's/^host:$/&\n  max-pause: -1s/' /etc/drainless/drainless.yaml
if systemctl reload drainless-host; then exit 1; fi
dpkg --force-confold --install drainless_*.deb drainless-testing_*.deb 2>&1 | grep 'the previous agent still serves'
cat drainless.yaml > /etc/drainless/drainless.yaml`))
	agent, _ := getProcessIDs()
	require.Equal(t, oldAgent, agent, "bad settings leave the agent serving")
	d.requireGuestProgress()

	d.requireRestartsKeepALeader()
	d.requireLibvirtUnits()
	d.requirePackagedConfinement(getProcessIDs)

	d.runScript("drainless controller backup controllers.backup; drainless disk create newer; for machine in machine-*; do cp controllers.backup $machine; done")
	stopController, restoreBackup, _ := strings.Cut(listRootScripts(t, "docs/operations.md", 1)[0], "\n")
	d.runOnAllMachines(stopController)
	d.runOnAllMachines(restoreBackup)
	d.waitForOutput("drainless cluster reconcile | sed -n 's/^To confirm: //p' | sh", "Confirmed")
	d.waitForNodes()
	require.NotContains(t, d.runScript("drainless disk list"), "newer")
	d.runScript("drainless vm migrate database --to host-3 --max-pause 1m")
	d.requireGuestProgress()
}

// requireRestartsKeepALeader installs the package on machine 1, with and without the controller of machine 3.
func (d *deployment) requireRestartsKeepALeader() {
	const units, installScript = "drainless-controller drainless-store", "dpkg --force-confold --install drainless_*.deb drainless-testing_*.deb 2>&1"
	getProcessIDs := func() []string {
		return strings.Fields(d.runScript(formatRootScript(1, "systemctl show --property MainPID --value "+units)))
	}
	oldIDs := getProcessIDs()
	output := d.runScript(formatRootScript(1, installScript))
	d.waitForNodes()
	for _, id := range getProcessIDs() {
		require.NotContains(d.t, oldIDs, id, output)
	}

	d.runScript(formatRootScript(3, "systemctl stop drainless-controller"))
	oldIDs = getProcessIDs()
	require.Contains(d.t, d.runScript(formatRootScript(1, installScript)), "the previous controller and store node still run")
	require.Equal(d.t, oldIDs, getProcessIDs())
	d.runScript(formatRootScript(1, "systemctl restart "+units))
	d.waitForNodes()
	d.requireGuestProgress()
	d.runScript(formatRootScript(3, "systemctl start drainless-controller"))
	d.waitForPath("controller", 3, "/readyz", "^200")
}

// requirePackagedConfinement runs the probe as the QEMU of machine 1.
func (d *deployment) requirePackagedConfinement(getProcessIDs func() (agent, guest string)) {
	runAsRoot := func(script string) string { return d.runScript(formatRootScript(1, script)) }
	d.buildProbe("machine-1")
	agentPID, guestPID := getProcessIDs()
	require.Regexp(d.t, `(?s)Uid:\s[1-9].*CapEff:\s0+1000\n`, runAsRoot("cat /proc/"+agentPID+"/status"), "the agent has only CAP_NET_ADMIN")
	runAsRoot(fmt.Sprintf("KEY=$(find /etc/drainless -name node.key -user drainless-host) RUNTIME=/run/drainless AGENT=%s GUEST=%s ADDRESS=%s\n%s", agentPID, guestPID, d.getHandoffAddress(), listAccessesScript))
	runAsRoot("install qemu-system-x86_64 accesses /usr/local/bin")
	controlOutput := runAsRoot("setpriv --reuid drainless-host --regid drainless-host --clear-groups --inh-caps +net_admin --ambient-caps +net_admin /usr/local/bin/qemu-system-x86_64")
	d.requireDenials(controlOutput, "host-1")
}
