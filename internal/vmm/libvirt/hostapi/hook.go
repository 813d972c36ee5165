package hostapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"drainless/internal/vmm/libvirt/domainxml"
)

// hookTimeout exceeds each of the agent's own timeouts, so it ends only the wait for a frozen agent.
const hookTimeout = 45 * time.Second

// RunHook is libvirt's QEMU hook. It calls no agent for a domain without a VM.
func RunHook(ctx context.Context, socketPath string, operation Operation, reason, domainXML string) error {
	if !slices.Contains([]Operation{Migrate, Restore, Prepare, Started, Release}, operation) {
		return nil
	}
	if _, err := domainxml.Parse(domainXML); errors.Is(err, domainxml.ErrNoVM) {
		return nil
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	call := Call
	if operation == Prepare || operation == Restore {
		call = CallWithRetries // At boot, libvirt may start its domains before the agent listens.
	}
	return call(ctx, socketPath, Request{Operation: operation, XML: domainXML, Reason: reason})
}
