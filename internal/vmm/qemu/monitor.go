// Package qemu implements vmm.Driver for unmodified QEMU, over QMP. QEMU's own
// migration stream carries memory and device state, and the handoff carries the
// in-flight logs. docs/internals/qemu.md describes the design.
//
// Invariants:
//   - QEMU starts with -S, and only Instance.Resume sends `cont`, except to undo a
//     pause that Instance.Pause has not confirmed, or a brief stop of a running guest.
//   - QEMU restarts a guest that it has stopped itself if the migration fails or is
//     cancelled. After Instance.Pause neither happens: its writes cannot fail (see
//     outgoing.stream), and the agent completes the migration (see endMigration).
//   - The stream ends with chunkEnd only once QEMU has reported completion or has exited,
//     so a source whose VM is released has no migration left that could fail.
package qemu

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/process/sandbox"
)

// DefaultBinary is the default of Config.Binary.
const DefaultBinary = "qemu-system-x86_64"

// Config configures a Driver. Adopt uses none of it.
type Config struct {
	// Binary is the path of QEMU, or its name in PATH.
	Binary string
	// ImageDirectory has the kernels and initrds that a spec may name. Empty allows none.
	ImageDirectory string
	// UEFICodePath and UEFIVariablesPath are the firmware and the initial variables of a UEFI VM.
	UEFICodePath, UEFIVariablesPath string
	Sandbox                         sandbox.Policy
	// AllowsUnsafeVMMs permits a Launch under TCG or with QEMU before 9.0. It is off because both can
	// corrupt or lose a guest. Turn it on for tests without KVM. See journal/decisions/compatibility.md.
	AllowsUnsafeVMMs bool
}

type monitor struct{ config Config }

// New returns a Driver that runs QEMU.
func New(config Config) vmm.Driver { return &monitor{config: config} }

// GetCapabilities implements vmm.Driver.
func (m *monitor) GetCapabilities(spec *apiv1.VmSpec) vmm.Capabilities {
	return vmm.Capabilities{
		Name: "QEMU", CanLeaveDisksStopped: true, CanExceedQueueDepth: true,
		// With one vCPU, TCG translates a locked instruction to a plain load and store.
		CanLoseNotifications: spec.GetQemu().UsesTCG() && spec.GetVcpuCount() == 1,
	}
}

// Adopt implements vmm.Driver. An unfinished incoming migration cannot continue.
func (m *monitor) Adopt(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	if !config.KeepsFirstStepForbidden {
		permitFirstStep(config.Directory)
	}
	stream, err := openStream(config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		stream, err = os.Open(os.DevNull)
	}
	if err != nil {
		return nil, err
	}
	discarded := discardStream(stream)
	reconnectFlash(config)
	guest, err := connectInstance(ctx, config.Directory)
	if err == nil {
		if err = guest.prepareAdoption(ctx, config, discarded); err == nil {
			return guest, nil
		}
		_ = guest.Close()
	}
	if ended := (&instance{directory: config.Directory}); ended.startWatchingVariables(config) == nil {
		_ = ended.variables.Close() // It reports what the guest has written while no agent ran, also if a stop has cancelled ctx.
	}
	if errors.Is(err, vmm.ErrNotRunning) && proveNeverRan(config.Directory) {
		err = vmm.ErrNeverRan
	}
	return nil, fmt.Errorf("adopt the QEMU in %s: %w", config.Directory, err)
}

// Destroy implements vmm.Driver.
func (m *monitor) Destroy(directory string) error {
	if err := killProcess(directory); err != nil {
		return fmt.Errorf("destroy the QEMU in %s: %w", directory, err)
	}
	return nil
}
