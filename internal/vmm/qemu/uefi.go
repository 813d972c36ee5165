package qemu

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
	"drainless/internal/vmm/process"
)

// The defaults of Config, from Debian's package ovmf.
const (
	DefaultUEFICodePath      = "/usr/share/OVMF/OVMF_CODE_4M.fd"
	DefaultUEFIVariablesPath = "/usr/share/OVMF/OVMF_VARS_4M.fd"
)

const (
	// variablesFileName backs the flash memory of the UEFI variables without a vmm.Flash. A destination's
	// flash has zeros until the guest resumes, when QEMU writes what the migration has brought.
	variablesFileName = "qemu.variables"
	// flashReconnectSeconds is how long a write waits for an agent. QEMU would hide its failure from the guest.
	flashReconnectSeconds = math.MaxInt32
)

func buildUEFIArguments(flash *vmm.Flash) []string {
	const prefix = "if=pflash,format=raw,"
	const fileFormat = prefix + "file.locking=off,file.filename=/proc/self/fd/%d,readonly=%s"
	variablesDrive := fmt.Sprintf(fileFormat, variablesDescriptor, "off")
	if flash != nil {
		variablesDrive = fmt.Sprintf(prefix+"file.driver=nbd,file.server.type=unix,file.server.path=%s,file.reconnect-delay=%d",
			escapeOptionValue(flash.SocketPath), flashReconnectSeconds)
	}
	return []string{"-drive", fmt.Sprintf(fileFormat, firmwareDescriptor, "on"), "-drive", variablesDrive}
}

// reconnectFlash ends the sleep of up to 16 s between QEMU's attempts to reach an absent agent. The VM and its monitor are frozen meanwhile.
func reconnectFlash(config vmm.Config) {
	if config.Flash == nil {
		return
	}
	if pid, _, err := findGuestMemory(config.Directory); err == nil {
		process.InterruptSleeps(pid)
	}
}

func getVariablesPath(config vmm.Config) string {
	if config.Flash != nil {
		return config.Flash.ImagePath
	}
	return filepath.Join(config.Directory, variablesFileName)
}

// openFirmware returns nil if QEMU is to load its own SeaBIOS.
func (m *monitor) openFirmware(plan launchPlan) (*os.File, error) {
	if plan.IsIncoming || !plan.Spec.GetQemu().HasUEFI() {
		return createFirmwarePlaceholder(plan.machine.FirmwareBytes)
	}
	file, err := os.Open(m.config.UEFICodePath)
	if err != nil {
		return nil, fmt.Errorf("%w: --uefi-code: %w; install the package ovmf", vmm.ErrIncompatible, err)
	}
	return file, nil
}

// createVariablesFile gives the flash memory its contents. It returns nil without UEFI, and with a vmm.Flash.
func (m *monitor) createVariablesFile(plan launchPlan) (file *os.File, err error) {
	if !plan.Spec.GetQemu().HasUEFI() {
		return nil, nil
	}
	contents := make([]byte, plan.machine.UefiVariablesBytes)
	if !plan.IsIncoming {
		if contents, err = loadVariables(m.config.UEFIVariablesPath, plan.UEFIVariables); err != nil {
			return nil, err
		}
	}
	if plan.Flash != nil {
		return nil, plan.Flash.Initialize(contents, plan.IsIncoming)
	}
	path := getVariablesPath(plan.Config)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR, 0)
}

// loadVariables returns the flash contents for a cold start: the saved ones, if there are any.
func loadVariables(templatePath string, saved []byte) ([]byte, error) {
	template, err := os.ReadFile(templatePath)
	if err != nil {
		return nil, fmt.Errorf("%w: --uefi-variables: %w", vmm.ErrIncompatible, err)
	} else if len(saved) == 0 {
		return template, nil
	}
	var contents []byte
	reader, err := zlib.NewReader(bytes.NewReader(saved))
	if err == nil {
		contents, err = io.ReadAll(io.LimitReader(reader, maxFirmwareBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the VM's UEFI variables: %w", err)
	}
	// Firmware of another layout would erase them.
	if len(contents) != len(template) {
		return nil, fmt.Errorf("%w: the VM's UEFI variables have %d bytes, and --uefi-variables %s has %d", vmm.ErrIncompatible, len(contents), templatePath, len(template))
	}
	return contents, nil
}

func openVariablesFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
}
