package agent

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/pflag"

	"drainless/internal/agent/migration"
	"drainless/internal/agent/network"
	"drainless/internal/agent/replacement"
	"drainless/internal/handoff"
	"drainless/internal/platform/settings"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/vmm/libvirt"
	"drainless/internal/vmm/process/sandbox"
	"drainless/internal/vmm/qemu"
)

// HandoffProtocolVersion is the latest version of the stream between two hosts.
const HandoffProtocolVersion = migration.ProtocolVersion

// PhaseEvent reports that an attempt has reached a phase.
type PhaseEvent = migration.PhaseEvent

// Config is the configuration of a host agent.
type Config struct {
	Transport   *transport.Transport
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// Telemetry may be nil.
	Telemetry *telemetry.Endpoint
	// OnPhase is called at each phase of an attempt, which waits for it to return. It may be nil.
	OnPhase           func(PhaseEvent)
	OnReplacementStep replacement.StepHook
	// predecessor and reportServing are nil without IsReplacement.
	predecessor   *replacement.Predecessor
	reportServing func()

	IsReplacement, IsDetached bool
	ListenAddress             string
	AdvertiseAddress          string
	ControllerAddresses       []string
	RuntimeDirectory          string
	StateDirectory            string
	GuestBinary               string
	HistoryDirectory          string
	QEMU                      qemu.Config
	Sandbox                   sandbox.Policy
	MaxPause                  time.Duration
	IsRealtimePause           bool
	Memory                    string
	CPUCount                  uint32
	FailureDomain             string
	MachineID                 origin.MachineID
	Labels                    map[string]string
	Networks                  map[string]string
	LibvirtURI                string
	// libvirt is set by Run.
	libvirt *libvirt.Driver
}

// BindFlags declares the agent's flags and their defaults.
func (c *Config) BindFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ListenAddress, "listen", "127.0.0.1:7420", "address that accepts handoffs from other hosts")
	flags.StringVar(&c.AdvertiseAddress, "advertise", "", "address at which other hosts reach this one (default: --listen)")
	flags.StringSliceVar(&c.ControllerAddresses, "controllers", []string{"127.0.0.1:7400"}, "controller addresses")
	flags.StringVar(&c.RuntimeDirectory, "runtime-directory", "/run/drainless", "directory for VM records, on tmpfs")
	flags.StringVar(&c.StateDirectory, "state-directory", "", "directory that keeps the host's reboot permit across reboots (default: systemd's $STATE_DIRECTORY)")
	flags.StringVar(&c.GuestBinary, "guest-binary", "", "stand-in guest program (default: drainless-guest beside this executable)")
	flags.StringVar(&c.HistoryDirectory, "history-directory", "", "directory in which stand-in guests record their requests (default: none)")
	flags.StringVar(&c.QEMU.Binary, "qemu-binary", qemu.DefaultBinary, "QEMU program, as a path or a name in PATH")
	flags.StringVar(&c.QEMU.UEFICodePath, "uefi-code", qemu.DefaultUEFICodePath, "firmware of the UEFI VMs that boot here")
	flags.StringVar(&c.QEMU.UEFIVariablesPath, "uefi-variables", qemu.DefaultUEFIVariablesPath, "initial variables for --uefi-code")
	flags.StringVar(&c.QEMU.ImageDirectory, "image-directory", "", "directory of the kernels and initrds that QEMU VMs may name (default: none)")
	flags.StringSliceVar(&c.Sandbox.SharedPaths, "vmm-path", nil, "further file or directory that VMMs may read; repeatable")
	flags.BoolVar(&c.Sandbox.IsDisabled, "unconfined-vmms", false, "give VMMs the agent's access to keys and other VMs, on a host without user namespaces")
	flags.BoolVar(&c.QEMU.AllowsUnsafeVMMs, "allow-unsafe-vmms", false, "boot and accept guests under TCG, on QEMU before 9.0, or under libvirt on QEMU 11.1, which can corrupt or lose them; for tests")
	flags.DurationVar(&c.MaxPause, "max-pause", handoff.DefaultMaxPause, "pause after which a handoff rolls back")
	flags.BoolVar(&c.IsRealtimePause, "realtime-pause", true, "run each pause at real-time priority, if the agent has CAP_SYS_NICE")
	flags.StringVar(&c.Memory, "memory", "", "memory offered to VMs, such as 256GiB (default: all but a sixteenth and 1GiB)")
	flags.Uint32Var(&c.CPUCount, "cpus", uint32(runtime.NumCPU()), "CPUs offered to VMs")
	flags.StringVar(&c.FailureDomain, "failure-domain", "", "failure domain, such as a rack (default: the host's name)")
	c.MachineID.BindFlag(flags)
	flags.StringToStringVar(&c.Labels, "label", nil, "label as key=value; repeatable")
	flags.StringVar(&c.LibvirtURI, "libvirt-uri", "", "serve VMs that libvirt owns; the URI at which other hosts' libvirt reaches this one, such as qemu+tls://HOST/system")
	flags.StringToStringVar(&c.Networks, "network", nil, "network for NICs, as NAME=bridge:INTERFACE or NAME=program:PATH; repeatable")
	flags.BoolVar(&c.IsReplacement, "replace", false, "take the guests over from the agent that runs on --runtime-directory, without stalling their disks")
	flags.BoolVar(&c.IsDetached, "detach", false, "with --replace, start the new agent in the background, and exit once it serves")
	settings.RestrictToCommandLine(flags, "replace", "detach")
}

// Validate returns the error that Run would return for an invalid setting.
func (c Config) Validate() error {
	if err := c.applyDefaults(); err != nil {
		return err
	}
	_, err := c.getMemoryBytes()
	return err
}

// applyDefaults fills the settings whose defaults depend on the machine, and
// checks the rest.
func (c *Config) applyDefaults() error {
	if c.IsDetached && !c.IsReplacement {
		return errors.New("--detach needs --replace")
	}
	if c.MaxPause <= 0 {
		return fmt.Errorf("--max-pause is %s, expected a positive duration", c.MaxPause)
	}
	if err := settings.CheckAdvertiseAddress(c.ListenAddress, c.AdvertiseAddress); err != nil {
		return err
	}
	if _, err := network.ParseNetworks(c.Networks); err != nil {
		return err
	}
	if err := libvirt.CheckURI(c.LibvirtURI); err != nil {
		return fmt.Errorf("--libvirt-uri: %w", err)
	}
	for _, path := range c.Sandbox.SharedPaths {
		if _, err := os.Stat(path); err != nil {
			return fmt.Errorf("--vmm-path: %w", err)
		}
	}
	if c.StateDirectory != "" {
		if _, err := os.ReadDir(c.StateDirectory); err != nil {
			return fmt.Errorf("--state-directory: %w", err)
		}
	}
	c.StateDirectory = cmp.Or(c.StateDirectory, os.Getenv("STATE_DIRECTORY"))
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	if c.FailureDomain == "" {
		c.FailureDomain = c.Credentials.Identity().Name
	}
	if c.GuestBinary == "" {
		executable, err := os.Executable()
		if err != nil {
			return fmt.Errorf("find the default --guest-binary: %w", err)
		}
		c.GuestBinary = filepath.Join(filepath.Dir(executable), "drainless-guest")
	}
	return nil
}
