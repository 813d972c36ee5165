//go:build libvirt

package libvirt

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// host is a set of namespaces with libvirtd, a lease server and an agent.
type host struct {
	t                        *testing.T
	name, address, directory string
	// managementPort is the outer end of its link to the controller, the store nodes and the other hosts.
	managementPort        string
	namespacePID          int
	libvirtd, leaseServer *service
	agent                 *cluster.Node
}

// service is a daemon of a host.
type service struct {
	host      *host
	arguments []string
	command   *exec.Cmd
}

func getAbsolutePath(t *testing.T, path string) string {
	absolute, err := filepath.Abs(path)
	require.NoError(t, err)
	return absolute
}

func writeFile(t *testing.T, path, contents string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o755))
}

func runProgram(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return string(output)
}

func getHostAddress(clusterIndex, hostIndex int) string {
	return fmt.Sprintf("198.19.%d.%d", clusterIndex, hostIndex+1)
}

func startHost(t *testing.T, parentDirectory string, clusterIndex, hostIndex int, programDirectory string) *host {
	h := &host{t: t, name: fmt.Sprint("host-", hostIndex), address: getHostAddress(clusterIndex, hostIndex), managementPort: fmt.Sprintf("m%d-%d", clusterIndex, hostIndex)}
	h.directory = filepath.Join(parentDirectory, h.name)
	hook, err := os.ReadFile("../../packaging/libvirt/hook")
	require.NoError(t, err)
	for path, contents := range map[string]string{
		"hosts":                          fmt.Sprintf("127.0.0.1 localhost\n%s host-0\n%s host-1\n", getHostAddress(clusterIndex, 0), getHostAddress(clusterIndex, 1)),
		"libvirt/hooks/qemu.d/drainless": string(hook),
		"libvirt/qemu-lockd.conf":        "auto_disk_leases = 0\nrequire_lease_for_disks = 0\n",
		"libvirt/libvirtd.conf": fmt.Sprintf("listen_tls = 1\nlisten_tcp = 1\nauth_tcp = \"none\"\nauth_unix_rw = \"none\"\nauth_unix_ro = \"none\"\nhost_uuid = %q\n"+
			"unix_sock_group = \"libvirt\"\nunix_sock_rw_perms = \"0770\"\nlog_outputs = \"3:stderr\"\n", uuid.NewString()),
		"libvirt/qemu.conf": fmt.Sprintf("lock_manager = \"lockd\"\nmigration_host = %q\nuser = \"libvirt-qemu\"\ngroup = \"libvirt-qemu\"\ndynamic_ownership = 0\n"+
			"security_driver = \"none\"\nstdio_handler = \"file\"\nnamespaces = []\ncgroup_controllers = []\n", h.address),
	} {
		writeFile(t, filepath.Join(h.directory, "etc", path), contents)
	}
	h.writeCertificates()
	// All hosts and runs share the results of libvirt's probes of QEMU.
	cacheDirectory := getAbsolutePath(t, filepath.Join(*packageRoot, "../cache"))
	require.NoError(t, os.MkdirAll(cacheDirectory, 0o755))
	holder := exec.Command("unshare", "--mount", "--net", "--uts", "sh", getAbsolutePath(t, "host.sh"), h.name, h.directory,
		getAbsolutePath(t, *packageRoot), getAbsolutePath(t, *guestDirectory), cacheDirectory, programDirectory)
	holder.Stderr = os.Stderr
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	h.namespacePID = holder.Process.Pid
	t.Cleanup(func() {
		h.killDomains()
		_, _ = holder.Process.Kill(), holder.Wait()
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err, "host.sh has failed; the tests need root and `make test-libvirt`")
	runProgram(t, exec.Command("sh", "-ec", `ip link add "$1" master "$2" up type veth peer management netns "$3"; ip link add "g$1" master switch up type veth peer uplink netns "$3"`,
		"sh", h.managementPort, managementBridge, strconv.Itoa(h.namespacePID)))
	runProgram(t, h.newCommand(t.Context(), "sh", "-ec", `ip address add "$1/16" dev management; ip link set management up
		ip link add guests up type bridge; ip link set uplink master guests up`, "sh", h.address))
	h.leaseServer, h.libvirtd = h.startService("drainless", "libvirt", "lease-server"), h.startService("libvirtd", "--listen")
	return h
}

func (h *host) getURI() string { return "qemu+tcp://" + h.address + "/system" }

func (h *host) listEntryArguments() []string {
	return []string{"nsenter", "--mount", "--net", "--uts", "--target", strconv.Itoa(h.namespacePID)}
}

func (h *host) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "nsenter", append(h.listEntryArguments()[1:], arguments...)...)
	command.Env = []string{"PATH=/usr/sbin:/usr/bin:/run/programs:/var/guest"}
	return command
}

func (h *host) tryProgram(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), clustertest.WaitTimeout)
	defer cancel()
	output, err := h.newCommand(ctx, arguments...).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (h *host) tryVirsh(arguments ...string) (string, error) {
	return h.tryProgram(append([]string{"virsh"}, arguments...)...)
}

func (h *host) runVirsh(arguments ...string) string {
	h.t.Helper()
	output, err := h.tryVirsh(arguments...)
	require.NoError(h.t, err, "virsh %s on %s: %s", arguments, h.name, output)
	return output
}

func (h *host) requireVirshError(expected string, arguments ...string) {
	h.t.Helper()
	output, err := h.tryVirsh(arguments...)
	require.Error(h.t, err, output)
	require.Contains(h.t, output, expected)
}

func (h *host) waitUntilReady() {
	h.t.Helper()
	var output string
	var err error
	defer func() {
		if err != nil {
			h.t.Log(output)
		}
	}()
	clustertest.WaitUntil(h.t, h.name+" passes its check", func() bool {
		output, err = h.tryProgram("drainless", "libvirt", "check")
		return err == nil
	})
}

// getPath returns where the test sees a path of the host.
func (h *host) getPath(path string) string {
	return fmt.Sprintf("/proc/%d/root%s", h.namespacePID, path)
}

// findDomainPID returns zero without a process.
func (h *host) findDomainPID(name string) int {
	contents, _ := os.ReadFile(h.getPath("/run/libvirt/qemu/" + name + ".pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(contents)))
	if pid == 0 || syscall.Kill(pid, 0) != nil {
		return 0
	}
	return pid
}

func (h *host) killDomains() {
	paths, _ := filepath.Glob(h.getPath("/run/libvirt/qemu/*.pid"))
	for _, path := range paths {
		if pid := h.findDomainPID(strings.TrimSuffix(filepath.Base(path), ".pid")); pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

func (h *host) startService(arguments ...string) *service {
	s := &service{host: h, arguments: arguments}
	s.start()
	h.t.Cleanup(func() {
		if s.kill(); h.t.Failed() {
			h.t.Logf("%s on %s:\n%s", arguments[0], h.name, cluster.ReadLogTail(s.getLogPath()))
		}
	})
	return s
}

func (s *service) getLogPath() string { return filepath.Join(s.host.directory, s.arguments[0]+".log") }

func (s *service) start() {
	log, err := os.OpenFile(s.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.host.t, err)
	defer log.Close()
	s.command = s.host.newCommand(context.Background(), s.arguments...)
	s.command.Stderr = log
	require.NoError(s.host.t, s.command.Start())
}

func (s *service) kill() { _, _ = s.command.Process.Kill(), s.command.Wait() }
