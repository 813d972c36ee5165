package machine

import (
	"fmt"

	"drainless/internal/controller/core/text"
	"drainless/internal/rpc/nodepb"
)

// ApplyLibvirtReport replaces what the connected host has said of its libvirt.
func (h *Host) ApplyLibvirtReport(report *nodepb.LibvirtReport) {
	h.libvirt = report
	h.publish()
}

// mayHaveDomains reports whether the host's libvirt may run more than expectedCount domains.
func (h *Host) mayHaveDomains(expectedCount int) bool {
	return h.isConnected && (int(h.libvirt.GetDomainCount()) > expectedCount || h.libvirt.GetError() != "")
}

func (h *Host) describeDomains() string {
	if h.libvirt.GetError() != "" {
		return "its agent cannot list libvirt's domains: " + text.TruncateReason(h.libvirt.Error)
	}
	if knownCount := h.workload.CountDomains(); knownCount > 0 {
		return fmt.Sprintf("libvirt runs %d domains on it, of which only %d have drainless disks; migrate or stop the others with virsh", h.libvirt.GetDomainCount(), knownCount)
	}
	return fmt.Sprintf("libvirt runs %d domains on it, such as %.100q; migrate or stop them with virsh", h.libvirt.GetDomainCount(), h.libvirt.GetFirstDomainName())
}
