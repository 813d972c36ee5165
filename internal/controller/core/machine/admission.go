package machine

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/text"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
)

// AdmitHost precedes Host.Connect. A new boot id ends every VM of the recorded boot, so it is
// admitted only with proof that this boot has ended, or on an operator's word. AdmitHost returns
// the cause of a refusal, or the check that the host must answer with another Hello, or neither.
func (r *Registry) AdmitHost(name string, hello *nodepb.HostHello) (*nodepb.CheckBoot, error) {
	h := r.hosts[name]
	switch {
	case h == nil || h.BootId == 0 || h.BootId == hello.BootId || h.IsConfirmedDown:
		return nil, nil
	case h.isConnected:
		return nil, fmt.Errorf("host %s is already connected from another process, at %s; each host needs its own certificate", name, h.HandoffAddress)
	case h.Origin == nil && hello.Origin == nil:
		return nil, nil
	}
	h.hasRefusedGuests = slices.ContainsFunc(hello.Copies, ownership.HasRightToRun)
	if difference := h.compareMachine(hello); difference != "" {
		return nil, fmt.Errorf("a process with the certificate of host %s runs %s; issue its own certificate or, once the earlier machine is certainly powered off, run `host confirm-down %s`",
			name, difference, name)
	}
	switch check := hello.BootCheck; {
	case origin.HidesProcesses(h.Origin, hello.Origin):
		return nil, fmt.Errorf("host %s has a new runtime directory in another PID namespace, and cannot see whether its earlier guests run; once they have certainly ended, run `host confirm-down %[1]s`", name)
	case check.GetBootId() != h.BootId:
		return &nodepb.CheckBoot{BootId: h.BootId, RuntimeDirectory: cmp.Or(h.Origin, hello.Origin).Directory}, nil
	case check.RemainingProcess != "":
		return nil, fmt.Errorf("host %s has a new runtime directory, but its earlier boot still has %s; start the agent with the earlier directory, or end that process",
			name, text.TruncateReason(check.RemainingProcess))
	}
	return nil, nil
}

// compareMachine says how the machine of hello differs from the recorded one, or returns "".
func (h *Host) compareMachine(hello *nodepb.HostHello) string {
	if h.Origin != nil {
		difference := origin.CompareMachines(h.Origin, hello.Origin)
		if difference != "" || len(h.Origin.HardwareIds) > 0 && len(hello.Origin.GetHardwareIds()) > 0 {
			return difference
		}
	}
	// Without network cards to compare, only its address tells a clone from the original.
	recorded, _, _ := net.SplitHostPort(h.HandoffAddress)
	if current, _, _ := net.SplitHostPort(hello.HandoffAddress); current != recorded {
		return fmt.Sprintf("at the address %q instead of %q", current, recorded)
	}
	return ""
}

// DescribeRemedy says what ends the wait for a disconnected host.
func DescribeRemedy(name string) string {
	return fmt.Sprintf("restore its connection or, once %s is certainly powered off, run `host confirm-down %s`", name, name)
}
