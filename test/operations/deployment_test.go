package operations

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

var (
	machineNumbers = []int{1, 2, 3}
	metricsPorts   = map[string]int{"controller": 7409, "store": 7419, "host": 7429}
)

// deployment is the cluster of docs/install.md. Each machine is a directory and
// a loopback address, and each daemon runs the command of its systemd unit.
type deployment struct {
	*shell
	// subnet replaces "10.0.0.", and differs between concurrent runs.
	subnet           string
	runtimeDirectory string
	// daemons is keyed by node name.
	daemons map[string]*exec.Cmd
}

func newDeployment(t *testing.T) *deployment {
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "drainless-") //nolint:usetesting // It must be on tmpfs.
	require.NoError(t, err)
	d := &deployment{newShell(t), fmt.Sprintf("127.%d.%d.", 1+rand.N(254), rand.N(256)), runtimeDirectory, map[string]*exec.Cmd{}}
	t.Cleanup(func() {
		for name := range d.daemons {
			d.stopDaemon(name, syscall.SIGKILL)
			if t.Failed() {
				t.Logf("%s:\n%s", name, cluster.ReadLogTail(filepath.Join(d.directory, name+".log")))
			}
		}
		require.NoError(t, cluster.RunWatchdog(strings.NewReader(""), runtimeDirectory, nil))
	})
	return d
}

// formatSettings returns the page's settings with the addresses of one machine.
func (d *deployment) formatSettings(number int) string {
	settings := listCodeBlocks(readRepositoryFile(d.t, "docs/install.md"), "yaml")[0]
	address := fmt.Sprint(d.subnet, number)
	// No node may dial a port that another program has.
	for _, match := range regexp.MustCompile(`listen: [\d.]+(:\d+)`).FindAllStringSubmatch(settings, -1) {
		listener, err := net.Listen("tcp", address+match[1])
		require.NoError(d.t, err)
		require.NoError(d.t, listener.Close())
	}
	// The nodes would otherwise all derive the id of the machine that runs the test.
	settings = regexp.MustCompile(`(?m)^(controller|store|host):$`).ReplaceAllString(settings, fmt.Sprint("$0\n  machine-id: $1-", number))
	return strings.NewReplacer(
		"listen: 10.0.0.1", "listen: "+address, "127.0.0.1", address, "10.0.0.", d.subnet, "rack-1", fmt.Sprint("rack-", number),
	).Replace(settings)
}

func (d *deployment) writeSettings(number int) {
	root := fmt.Sprintf("%s/machine-%d", d.directory, number)
	d.writeFile(fmt.Sprintf("machine-%d/drainless.yaml", number), strings.NewReplacer("/etc/drainless", root, "/var/lib", root).Replace(d.formatSettings(number)))
}

func (d *deployment) startDaemon(role string, number int, environment ...string) {
	name := fmt.Sprint(role, "-", number)
	unit := readRepositoryFile(d.t, "packaging/systemd/drainless-"+role+".service")
	line := regexp.MustCompile(`(?m)^ExecStart=/usr/bin/drainless (.*)`).FindStringSubmatch(unit)[1]
	command := exec.Command(clustertest.Build(d.t), strings.Fields(strings.ReplaceAll(line, "/etc/drainless", fmt.Sprint("machine-", number)))...)
	log, err := os.OpenFile(filepath.Join(d.directory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	defer log.Close()
	command.Dir, command.Stderr, command.SysProcAttr = d.directory, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append([]string{"GOMAXPROCS=2", "DRAINLESS_HOST_RUNTIME_DIRECTORY=" + filepath.Join(d.runtimeDirectory, name)}, environment...)
	require.NoError(d.t, command.Start())
	d.daemons[name] = command
}

// stopDaemon signals only the main process, as KillMode=process does, and returns its exit code.
func (d *deployment) stopDaemon(name string, signal syscall.Signal) int {
	command := d.daemons[name]
	delete(d.daemons, name)
	_ = command.Process.Signal(signal)
	_ = command.Wait()
	return command.ProcessState.ExitCode()
}

// fetchPath returns the status and the body, or the error.
func (d *deployment) fetchPath(role string, number int, path string, header http.Header) string {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, fmt.Sprintf("http://%s%d:%d%s", d.subnet, number, metricsPorts[role], path), nil)
	require.NoError(d.t, err)
	request.Header = header
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.Status + "\n" + string(body)
}

func (d *deployment) waitForPath(role string, number int, path, pattern string) {
	d.t.Helper()
	waitForMatch(d.t, pattern, func() string { return d.fetchPath(role, number, path, http.Header{}) })
}

func (d *deployment) scrapeAllNodes() string {
	var text strings.Builder
	for role := range metricsPorts {
		for _, number := range machineNumbers {
			text.WriteString(d.fetchPath(role, number, "/metrics", http.Header{}))
		}
	}
	return text.String()
}

func (d *deployment) waitForNodes() {
	d.waitForOutput("drainless host list | grep -cw connected", "^3$")
	d.waitForOutput("drainless store list | grep -cw connected", "^3$")
}

func (d *deployment) connectOperator() {
	d.environment = append(d.environment, "DRAINLESS_CONTROLLERS="+d.subnet+"1:7400", "DRAINLESS_PKI_DIRECTORY=alice")
	d.waitForNodes()
}

func TestDeploymentPage(t *testing.T) {
	page, d := loadWalkthrough(t, "docs/install.md"), newDeployment(t)
	d.runScript(page.takeScript("Create the credentials"))
	for _, number := range machineNumbers {
		d.writeSettings(number)
	}
	for _, number := range machineNumbers {
		d.startDaemon("store", number)
		d.startDaemon("host", number)
	}
	require.Contains(t, d.runScript("drainless host run --config machine-2/drainless.yaml --dry-run"), "rack-2")
	d.waitForPath("host", 1, "/healthz", "^200")
	d.waitForPath("host", 1, "/readyz", "^503.*\nno controller answers")
	for _, number := range machineNumbers {
		d.startDaemon("controller", number)
	}
	for role := range metricsPorts {
		d.waitForPath(role, 1, "/readyz", "^200")
	}
	d.connectOperator()
	d.runScript(strings.ReplaceAll(page.takeScript("Run a VM and a wave"), "10.0.0.", d.subnet))
	require.Contains(t, d.runScript("cat wave.html"), "<title>database: ")
	require.Contains(t, d.runScript(loadWalkthrough(t, "docs/upgrade.md").takeScript("Versions")), "store_protocol")

	checkMetrics(d)
	d.runScript("drainless vm migrate database --to host-2 --max-pause 1m")
	checkAgentRestart(d)
	checkRestore(d)
	checkAuthorityRotation(d)
}

// checkAuthorityRotation follows docs/security.md. It omits the last restart of the
// hosts and store nodes, so that it also shows them reloading their certificates.
func checkAuthorityRotation(d *deployment) {
	restartControllers := func() {
		for _, number := range machineNumbers {
			d.stopDaemon(fmt.Sprint("controller-", number), syscall.SIGTERM)
			d.startDaemon("controller", number)
			d.waitForPath("controller", number, "/readyz", "^200")
		}
	}
	d.runScript(`
		drainless pki init --authority-directory new-ca
		cp ca/grant.* new-ca
		for directory in machine-*/pki/*; do cat new-ca/ca.crt >> $directory/ca.crt; done`)
	restartControllers()
	d.runScript(`
		for n in 1 2 3; do
			for role in controller store host; do
				drainless pki issue $role $role-$n --authority-directory new-ca --pki-directory issued
				mv issued/node.* machine-$n/pki/$role
			done
		done
		for directory in machine-*/pki/*; do cp new-ca/ca.crt $directory; done
		drainless pki issue operator alice --authority-directory new-ca --pki-directory alice`)
	restartControllers()
	d.waitForNodes()
	d.runScript("drainless vm migrate database --to host-3 --max-pause 1m")
	d.requireGuestProgress()
}

func checkAgentRestart(d *deployment) {
	unit := readRepositoryFile(d.t, "packaging/systemd/drainless-host.service")
	for _, setting := range []string{"KillMode=process", "OOMPolicy=continue", "RuntimeDirectory=drainless", "RuntimeDirectoryPreserve=yes"} {
		require.Contains(d.t, unit, "\n"+setting+"\n")
	}
	const showOwner = `drainless vm show database --output json | grep -E '"(host|grant_number|state)":'`
	owner := d.runScript(showOwner)
	for _, number := range machineNumbers {
		require.Zero(d.t, d.stopDaemon(fmt.Sprint("host-", number), syscall.SIGTERM))
		d.startDaemon("host", number)
		d.waitForPath("host", number, "/readyz", "^200")
	}
	d.requireGuestProgress()
	require.Equal(d.t, owner, d.runScript(showOwner), "the guest must not have been started again")
}

// checkRestore restores a backup from before the VM's last move.
func checkRestore(d *deployment) {
	const restoreSetting = "DRAINLESS_CONTROLLER_RESTORE_FROM=controllers.backup"
	d.runScript("drainless controller backup controllers.backup; drainless vm migrate database --to host-1 --max-pause 1m")
	d.runScript("drainless vm create late --host host-1")
	d.requireUsageError("head -c 100 controllers.backup > cut; drainless controller run --config machine-1/drainless.yaml --restore-from cut", "truncated")

	d.stopDaemon("controller-3", syscall.SIGTERM)
	d.startDaemon("controller", 3, restoreSetting)
	d.waitForOutput("cat controller-3.log", "etcd already has other state")

	for _, number := range machineNumbers {
		d.stopDaemon(fmt.Sprint("controller-", number), syscall.SIGKILL)
	}
	d.waitForPath("store", 1, "/readyz", "^503")
	d.runScript("rm -r machine-*/drainless-controller/etcd")
	for _, number := range machineNumbers {
		d.startDaemon("controller", number, restoreSetting)
	}
	d.waitForOutput("drainless cluster status", "restored from a backup")
	d.waitForOutput("drainless cluster reconcile | sed -n 's/^To confirm: //p' | sh", "Confirmed")
	d.waitForNodes()
	d.waitForOutput("drainless vm list --host host-1", `database +running`)
	d.waitForOutput("drainless vm list --host host-1", `late +running`)
	d.runScript("drainless vm migrate late --to host-2 --max-pause 1m; drainless vm stop late; drainless vm start late; drainless vm delete late --force --delete-disks")
	d.runScript("drainless vm migrate database --to host-2 --max-pause 1m; drainless disk create newer")
	d.requireGuestProgress()

	d.stopDaemon("controller-1", syscall.SIGTERM)
	d.startDaemon("controller", 1, restoreSetting)
	d.waitForPath("controller", 1, "/readyz", "^200")
	require.Contains(d.t, d.runScript("drainless disk list"), "newer", "a repeated restore must have no effect")
}
