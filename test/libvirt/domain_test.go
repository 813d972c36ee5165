//go:build libvirt

package libvirt

import (
	"bufio"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/testnetwork"
)

// The guest has 2 disks with 2 queues of 256 requests each.
const inflightCount = 1024

var (
	domainCount atomic.Int32
	commandID   atomic.Int64
)

// domain is a Linux guest. Its programs are on a read-only file, and its two other disks are the subject of the tests.
type domain struct {
	*testCluster
	name    string
	address netip.Addr
	xml     string
	// host is where it last ran.
	host *host
}

const domainTemplate = `<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>NAME</name><uuid>UUID</uuid><memory unit='MiB'>256</memory><vcpu>2</vcpu>
<os><type arch='x86_64' machine='pc'>hvm</type><kernel>/var/images/vmlinuz</kernel><initrd>/var/images/initrd</initrd>
<cmdline>console=ttyS0 quiet no_timer_check address=ADDRESS</cmdline></os>
<features><acpi/><tcg><tb-cache unit='MiB'>128</tb-cache></tcg></features><cpu mode='custom' check='none'><model>Westmere</model></cpu>
ELEMENTS
<disk type='file' device='disk'><driver name='qemu' type='raw'/><source file='/var/images/root.img'/><target dev='vda' bus='virtio'/><readonly/></disk>
<controller type='usb' model='none'/><memballoon model='none'/>
<interface type='bridge'><mac address='MAC'/><source bridge='guests'/><model type='virtio'/><driver name='qemu'/><rom enabled='no'/></interface>
<serial type='file'><source path='/var/guest/NAME.log' append='on'/></serial>
<serial type='unix'><source mode='bind' path='/var/guest/NAME.sock'/></serial>
</devices>
<qemu:commandline><qemu:arg value='-qmp'/><qemu:arg value='unix:` + observerPath + `'/></qemu:commandline>
</domain>`

// newDomain takes the form of elements from `drainless libvirt xml`.
func (c *testCluster) newDomain(name, elements string) *domain {
	index := int(domainCount.Add(1))
	d := &domain{testCluster: c, name: name, address: testnetwork.GetGuestAddress(index), host: c.hosts[0]}
	d.xml = strings.NewReplacer("NAME", name, "UUID", uuid.NewString(), "ADDRESS", d.address.String(), "MAC", fmt.Sprintf("52:54:00:00:00:%02x", index),
		"ELEMENTS", strings.NewReplacer("</devices>", "", `"vda"`, `"vdb"`, `"vdb"`, `"vdc"`).Replace(elements)).Replace(domainTemplate)
	c.T.Cleanup(func() {
		for _, h := range c.hosts {
			if c.T.Failed() {
				log, _ := os.ReadFile(filepath.Join(h.directory, "var/log/libvirt/qemu", name+".log"))
				c.T.Logf("QEMU on %s:\n%s", h.name, log[max(0, len(log)-800):])
			}
		}
		d.requireNoFailure()
	})
	return d
}

func (c *testCluster) createDomain(name string, flags ...string) *domain {
	c.RunCommand(append([]string{"vm", "create", name, "--vmm=libvirt", "--memory=256MiB", "--vcpus=2", "--disks=2", "--disk-size=64MiB", "--queues=2", "--queue-depth=256"}, flags...)...)
	d := c.newDomain(name, c.RunCommand("libvirt", "xml", name))
	d.define(d.host, d.xml)
	return d
}

func (d *domain) define(h *host, xml string) {
	path := "/var/guest/" + d.name + ".xml"
	writeFile(d.T, filepath.Join(h.directory, path), xml)
	h.runVirsh("define", path)
}

func (d *domain) readConsoles() (text string) {
	for _, h := range d.hosts {
		contents, _ := os.ReadFile(filepath.Join(h.directory, "var/guest", d.name+".log"))
		text += string(contents)
	}
	return text
}

// requireNoFailure covers P1, by fio, and P2, since Linux reports a second completion and an error.
func (d *domain) requireNoFailure() {
	require.Empty(d.T, regexp.MustCompile(`(?m)^.*(workload failed|is not a head|I/O error|Kernel panic|BUG:).*$`).FindAllString(d.readConsoles(), 5))
}

func (d *domain) waitForBoot(start func()) {
	d.T.Helper()
	bootCount := strings.Count(d.readConsoles(), "guest ready")
	start()
	d.WaitUntil(d.name+" has booted", func() bool { return strings.Count(d.readConsoles(), "guest ready") > bootCount })
}

func (d *domain) boot() { d.waitForBoot(func() { d.host.runVirsh("start", d.name) }) }

// runInGuest returns the output of a one-line shell command that must succeed.
func (d *domain) runInGuest(command string) string {
	d.T.Helper()
	conn, err := net.Dial("unix", filepath.Join(d.host.directory, "var/guest", d.name+".sock"))
	require.NoError(d.T, err)
	defer conn.Close()
	require.NoError(d.T, conn.SetDeadline(time.Now().Add(d.Timeout)))
	id := commandID.Add(1)
	fmt.Fprintln(conn, id, command)
	var output string
	for reader := bufio.NewReader(conn); ; {
		line, err := reader.ReadString('\n')
		require.NoError(d.T, err, "%s: %s", command, output)
		if status, isEnd := strings.CutPrefix(line, fmt.Sprint("end ", id, " ")); isEnd {
			require.Equal(d.T, "0\n", status, "%s: %s", command, output)
			return strings.TrimSpace(output)
		}
		if output += line; line == fmt.Sprintln("begin", id) {
			output = ""
		}
	}
}

func (d *domain) readNumber(command string) int {
	d.T.Helper()
	number, err := strconv.Atoi(d.runInGuest(command))
	require.NoError(d.T, err)
	return number
}

// startFio fills every queue. Each pass writes 4 regions of regionMiB with its own pattern, and reads them back.
func (d *domain) startFio(regionMiB int) {
	var jobs string
	for index := range 4 {
		jobs += fmt.Sprintf(" --name=job%d --filename=/dev/vd%c --cpus_allowed=%d --offset=%dm", index, 'b'+index/2, index%2, 1+index%2*regionMiB)
	}
	d.runInGuest(`for queue in /sys/block/vd[bc]/queue; do echo none >$queue/scheduler; echo 2 >$queue/nomerges; done; rm -f /tmp/stop /tmp/stopped; echo 0 >/tmp/passes`)
	d.runInGuest(fmt.Sprintf(`(pass=0; while [ ! -e /tmp/stop ]; do pass=$((pass + 1)); fio --output-format=terse --max-jobs=4 --thread --ioengine=libaio --direct=1 --rw=randwrite --bs=4k `+
		`--iodepth=%d --size=%dm --disk_util=0 --gtod_reduce=1 --clocksource=clock_gettime --randseed=$pass --verify=pattern --verify_pattern=%%o0x$(printf %%08x $pass) `+
		`--verify_fatal=1 --verify_state_save=0 %s >/tmp/fio.output 2>&1 || { echo "workload failed: $(grep -v '^3;' /tmp/fio.output | head -n 4)"; break; }; `+
		`echo $pass >/tmp/passes.new; mv /tmp/passes.new /tmp/passes; done; touch /tmp/stopped) >/dev/console 2>&1 &`, inflightCount/4, regionMiB, jobs))
}

func (d *domain) countInflight() int {
	return d.readNumber(`awk '{ sum += $1 + $2 } END { print sum }' /sys/block/vd*/inflight`)
}

// waitForPass returns once fio has finished its current pass, which a lost request would prevent.
func (d *domain) waitForPass() {
	d.T.Helper()
	d.runInGuest(`first=$(cat /tmp/passes); while [ $(cat /tmp/passes) = $first ] && [ ! -e /tmp/stopped ]; do sleep 0.2; done`)
	d.requireNoFailure()
}

func (d *domain) stopFio() {
	d.T.Helper()
	d.setStorageLatency(0)
	d.runInGuest("workload stop")
	d.requireNoFailure()
	require.Positive(d.T, d.readNumber("cat /tmp/passes"))
}

// writeMarker writes the first block of both disks, which fio leaves alone.
func (d *domain) writeMarker(text string) {
	d.runInGuest(`for disk in vdb vdc; do echo ` + text + ` | dd of=/dev/$disk bs=4096 conv=sync oflag=direct 2>/dev/null; done`)
}

func (d *domain) requireMarker(text string) {
	d.T.Helper()
	require.Equal(d.T, text+"\n"+text, d.runInGuest(`for disk in vdb vdc; do dd if=/dev/$disk bs=4096 count=1 iflag=direct 2>/dev/null | head -n 1; done`))
}

func (d *domain) getBootID() string { return d.runInGuest("cat /proc/sys/kernel/random/boot_id") }

func (d *domain) getOtherHost() *host {
	if d.host == d.hosts[0] {
		return d.hosts[1]
	}
	return d.hosts[0]
}

func (d *domain) listMigrateArguments(uri string, flags ...string) []string {
	return append([]string{"migrate", d.name, uri, "--live", "--persistent"}, flags...)
}

// migrate moves the domain to the other host, and returns once its attempt is complete.
func (d *domain) migrate(flags ...string) *apiv1.Migration {
	d.T.Helper()
	destination := d.getOtherHost()
	d.host.runVirsh(d.listMigrateArguments(destination.getURI(), flags...)...)
	d.host = destination
	return d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
}

func (d *domain) waitForAttempt(expected apiv1.MigrationState) *apiv1.Migration {
	d.T.Helper()
	d.WaitUntil("the attempt has ended", func() bool { return d.GetVM(d.name).MigrationId == 0 })
	migrations := d.listMigrations(d.name)
	last := migrations[len(migrations)-1]
	require.Equal(d.T, expected, last.State, last.Reason)
	require.Equal(d.T, d.host.name, d.GetVM(d.name).Host)
	return last
}

func (d *domain) waitForState(expected apiv1.VmState) {
	d.T.Helper()
	d.WaitUntil(fmt.Sprint(d.name, " is in ", expected), func() bool { return d.GetVM(d.name).State == expected })
}
