package qemu

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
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
	acpiEnablePort  = acpiBasePort + 2
	acpiControlPort = acpiBasePort + 4
	powerButtonBit  = 0x100
	unassignedWord  = 0xffff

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

// restoreACPIRegisters maps the ACPI registers and enables the power button, if they are
// unmapped, as SeaBIOS leaves them after a resume from RAM. The guest must be running.
func (i *instance) restoreACPIRegisters(ctx context.Context) error {
	if value, err := i.readPort(ctx, portWord, acpiControlPort); err != nil || value != unassignedWord {
		return nil //nolint:nilerr // A QEMU without these commands must still get the button press.
	}
	// The guest is stopped because it shares pciAddressPort. A migration would take that for its pause.
	i.mutex.Lock()
	isBusy := i.isStopReserved || i.isAdopted || i.outgoing != nil && !i.outgoing.hasEnded.Load()
	i.isStopReserved = i.isStopReserved || !isBusy
	i.mutex.Unlock()
	if isBusy {
		return nil
	}
	// An abandoned sequence would leave the guest stopped.
	result := make(chan error, 1)
	go func() {
		ctx := context.WithoutCancel(ctx)
		err := i.qmp.execute(ctx, "stop", nil, nil)
		if err == nil {
			err = errors.Join(i.writeACPIRegisters(ctx), i.continueGuest(ctx))
		}
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.isStopReserved = false
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (i *instance) writeACPIRegisters(ctx context.Context) error {
	selectedRegister, err := i.readPort(ctx, portDoubleWord, pciAddressPort)
	if err != nil {
		return err
	}
	for _, write := range []struct {
		size        rune
		port, value uint64
	}{
		{portDoubleWord, pciAddressPort, acpiBaseRegister}, {portDoubleWord, pciDataPort, acpiBasePort | 1},
		{portDoubleWord, pciAddressPort, acpiControlRegister}, {portByte, pciDataPort, acpiDecodeBit},
		{portDoubleWord, pciAddressPort, selectedRegister}, {portWord, acpiEnablePort, powerButtonBit},
	} {
		if err := i.writePort(ctx, write.size, write.port, write.value); err != nil {
			return err
		}
	}
	return nil
}
