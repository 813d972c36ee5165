package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// I/O ports and values of the q35 chipset, as SeaBIOS configures it.
const (
	pciAddressPort = 0xcf8
	pciDataPort    = 0xcfc
	// These select registers in the PCI configuration space of the LPC bridge.
	acpiBaseRegister    = 0x8000f840
	acpiControlRegister = 0x8000f844
	acpiDecodeBit       = 0x80

	acpiBasePort    = 0x600
	acpiStatusPort  = acpiBasePort
	acpiEnablePort  = acpiBasePort + 2
	acpiControlPort = acpiBasePort + 4
	powerButtonBit  = 0x100
	unassignedWord  = 0xffff

	// gpeEnablePort enables the first eight general-purpose events, of which a VM has only that of PCI hot-plug.
	gpeEnablePort = acpiBasePort + 0x28
	pciHotplugBit = 0x2

	// These are fields of acpiControlPort.
	sleepTypeMask    = 0x1c00
	suspendSleepType = 0x0400
	sleepEnableBit   = 0x2000
)

// The size suffixes of the monitor's port commands.
const (
	portByte       = 'b'
	portWord       = 'h'
	portDoubleWord = 'w'
)

func (i *instance) runHumanCommand(ctx context.Context, format string, arguments ...any) (output string, err error) {
	err = i.qmp.execute(ctx, "human-monitor-command", object{"command-line": fmt.Sprintf(format, arguments...)}, &output)
	return output, err
}

func (i *instance) readPort(ctx context.Context, size rune, port uint16) (uint64, error) {
	output, err := i.runHumanCommand(ctx, "i /%c %#x", size, port)
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(output, " = ")
	return strconv.ParseUint(strings.TrimSpace(value), 0, 32)
}

func (i *instance) writePort(ctx context.Context, size rune, port, value uint64) error {
	_, err := i.runHumanCommand(ctx, "o /%c %#x %#x", size, port, value)
	return err
}

var errStopInUse = errors.New("a migration or an adoption controls the guest's run state")

// checkWakeups is called only by watchState.
func (i *instance) checkWakeups() {
	wakeupCount := i.uncheckedWakeupCount.Load()
	if wakeupCount > 0 && !i.spec.HasUEFI() && errors.Is(i.restoreACPIRegisters(context.Background()), errStopInUse) {
		i.requestStateCheck()
		return
	}
	i.uncheckedWakeupCount.Add(-wakeupCount)
}

// waitForWakeupCheck returns once checkWakeups has nothing left to do, or the guest does not run.
func (i *instance) waitForWakeupCheck(ctx context.Context) error {
	for ; i.uncheckedWakeupCount.Load() > 0; time.Sleep(reconnectPollInterval) {
		// restoreACPIRegisters itself causes the run state "paused".
		if runState, err := i.getRunState(ctx); err != nil || runState != runStateRunning && runState != "paused" {
			return err
		}
		i.requestStateCheck()
	}
	return nil
}

// restoreACPIRegisters maps the ACPI registers and enables the power button and hot-plug, if they are unmapped,
// as SeaBIOS leaves them after a resume from RAM. If ctx ended, it would leave the guest stopped.
func (i *instance) restoreACPIRegisters(ctx context.Context) error {
	if value, err := i.readPort(ctx, portWord, acpiControlPort); err != nil || value != unassignedWord {
		return err
	}
	// The guest is stopped because it shares pciAddressPort. A migration would take that for its pause.
	i.mutex.Lock()
	isBusy := i.isAdopted || i.outgoing != nil && !i.outgoing.hasEnded.Load()
	i.isStopReserved = !isBusy
	i.mutex.Unlock()
	if isBusy {
		return errStopInUse
	}
	defer func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.isStopReserved = false
	}()
	// A migration may have stopped the guest for good before the reservation.
	if runState, err := i.getRunState(ctx); err != nil || runState != runStateRunning {
		return cmp.Or(err, errStopInUse)
	}
	if err := i.stopTimed(ctx); err != nil {
		return err
	}
	return errors.Join(i.writeACPIRegisters(ctx), i.continueGuest(ctx))
}

// writeACPIRegisters leaves alone the registers that the guest has mapped elsewhere.
func (i *instance) writeACPIRegisters(ctx context.Context) error {
	selectedRegister, err := i.readPort(ctx, portDoubleWord, pciAddressPort)
	if err != nil {
		return err
	}
	if err := i.writePort(ctx, portDoubleWord, pciAddressPort, acpiBaseRegister); err != nil {
		return err
	}
	if base, err := i.readPort(ctx, portDoubleWord, pciDataPort); err != nil || base&^1 != 0 && base&^1 != acpiBasePort {
		return errors.Join(err, i.writePort(ctx, portDoubleWord, pciAddressPort, selectedRegister))
	}
	for _, write := range []struct {
		size        rune
		port, value uint64
	}{
		{portDoubleWord, pciAddressPort, acpiBaseRegister}, {portDoubleWord, pciDataPort, acpiBasePort | 1},
		{portDoubleWord, pciAddressPort, acpiControlRegister}, {portByte, pciDataPort, acpiDecodeBit},
		{portDoubleWord, pciAddressPort, selectedRegister},
		// QEMU records a wake-up as a press of the button, which the guest could not clear.
		{portWord, acpiStatusPort, powerButtonBit}, {portWord, acpiEnablePort, powerButtonBit},
		{portByte, gpeEnablePort, pciHotplugBit},
	} {
		if err := i.writePort(ctx, write.size, write.port, write.value); err != nil {
			return err
		}
	}
	return nil
}
