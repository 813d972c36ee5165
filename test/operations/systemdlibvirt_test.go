//go:build systemd

package operations

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"
)

// registerDomainScript sends the calls REGISTER and RESTRICT of a domain's new process, and prints the replies.
const registerDomainScript = `touch /run/drainless-libvirt/domain-00000000-0000-0000-0000-000000000000
python3 - <<'PYTHON'
import socket, struct
server = socket.socket(socket.AF_UNIX)
server.connect("/run/libvirt/virtlockd-sock")
for procedure, arguments in (1, bytes(32)), (2, bytes(4)):
    server.sendall(struct.pack(">7I", 28 + len(arguments), 0xEA7BEEF, 1, procedure, 0, 0, 0) + arguments)
    print(server.recv(4096))
PYTHON`

// requireLibvirtUnits installs drainless-libvirt on machine 1, which has libvirt's groups but not its daemon.
func (d *deployment) requireLibvirtUnits() {
	runAsRoot := func(script string) string { return d.runScript(formatRootScript(1, script)) }
	install := listCodeBlocks(readRepositoryFile(d.t, "docs/libvirt.md"), "text")[0]
	runAsRoot("groupadd -f libvirt; groupadd -f libvirt-qemu\n" + strings.Replace(install, "apt install", "dpkg --force-depends --install", 1))
	runAsRoot(`sed -i 's#^host:$#&\n  libvirt-uri: qemu+tls://host-1/system#' /etc/drainless/drainless.yaml; systemctl restart drainless-host`)
	d.waitForPath("host", 1, "/readyz", "^200")
	d.requireGuestProgress()
	require.Equal(d.t, "drainless-host libvirt-qemu 750\n", runAsRoot("stat --format '%U %G %a' /run/drainless-libvirt"))
	status := runAsRoot("cat /proc/$(systemctl show --property MainPID --value drainless-host)/status")
	require.Regexp(d.t, `CapEff:\s0+1020\n`, status, "the agent has CAP_NET_ADMIN and CAP_KILL")
	require.Regexp(d.t, fmt.Sprintf(`Groups:.*\b%s\b`, strings.TrimSpace(runAsRoot("getent group libvirt | cut -d: -f3"))), status)

	for _, script := range []string{"true", "systemctl kill --signal KILL drainless-lease", "systemctl restart drainless-lease", "systemctl reload drainless-host"} {
		runAsRoot(script)
		// Only the agent gives this answer.
		d.waitForOutput(formatRootScript(1, "exec 2>&1; set +e\n"+registerDomainScript+"\ntrue"), "does not have the right to run the VM")
	}
	require.Contains(d.t, runAsRoot(`/etc/libvirt/hooks/qemu.d/drainless database prepare begin - 2>&1 <<'XML' || true
<domain><uuid>00000000-0000-0000-0000-000000000000</uuid><devices>
<lease><lockspace>drainless</lockspace><key>1</key><target path='/run/drainless-libvirt'/></lease></devices></domain>
XML`), "under which a guest executes stale code", "the hook reaches the agent")

	runAsRoot("cat drainless.yaml > /etc/drainless/drainless.yaml; systemctl disable --now drainless-lease; dpkg --purge drainless-libvirt; systemctl daemon-reload; systemctl restart drainless-host")
	d.waitForPath("host", 1, "/readyz", "^200")
	d.requireGuestProgress()
}
