//go:build testhooks

package commands

import (
	"strings"

	"drainless/internal/platform/testhook"
	"drainless/internal/testing/fault"
	"drainless/internal/vmm/libvirt/domainxml"
)

// reportLibvirtSteps lets a subscriber of libvirt's socket directory hold each message from QEMU and each call from libvirt.
func reportLibvirtSteps() {
	testhook.SetCrashHandler(func(name string) {
		if strings.HasPrefix(name, "vhostuser.") || strings.HasPrefix(name, "libvirt.") {
			fault.ReachReplacementStep(domainxml.SocketDirectory, name)
		}
	})
}
