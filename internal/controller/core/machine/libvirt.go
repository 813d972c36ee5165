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

func (h *Host) mayHaveDomain() bool {
	return h.isConnected && (h.libvirt.GetDomainCount() > 0 || h.libvirt.GetError() != "")
}

func (h *Host) describeDomains() string {
	if h.libvirt.GetError() != "" {
		return "its agent cannot list libvirt's domains: " + text.TruncateReason(h.libvirt.Error)
	}
	return fmt.Sprintf("libvirt runs %d domains on it, such as %.100q; migrate or stop them with virsh", h.libvirt.GetDomainCount(), h.libvirt.GetFirstDomainName())
}
