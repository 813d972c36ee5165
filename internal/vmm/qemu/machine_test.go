package qemu

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

func TestMachineTypeIsNeverDeprecated(t *testing.T) {
	for qemuVersion, expected := range map[version]string{{7, 2}: "7.2", {10, 1}: "7.2", {10, 2}: "8.0", {11, 1}: "9.0", {12, 2}: "10.0"} {
		require.Equal(t, "pc-q35-"+expected, selectMachineType(qemuVersion))
	}
}

func TestInvalidDescriptionIsRefused(t *testing.T) {
	later := &apiv1.QemuMachine{MachineType: oldestMachineType}
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	for expected, machine := range map[string]*apiv1.QemuMachine{
		"machine_type is":    {MachineType: oldestMachineType + ",usb=on"},
		"firmware_bytes is":  {MachineType: oldestMachineType, FirmwareBytes: 1 << 40},
		"only a later agent": later,
	} {
		description, err := proto.Marshal(machine)
		require.NoError(t, err)
		_, err = planMachine(vmm.Config{Spec: newSpec(), IsIncoming: true, Description: description}, version{10, 0})
		require.ErrorContains(t, err, expected)
	}
}

func TestEveryObserverOfAFailureGetsItsCauseWithoutWarnings(t *testing.T) {
	output, err := openOutputLog(t.TempDir())
	require.NoError(t, err)
	defer output.fifo.Close()
	warnings := strings.Repeat("qemu-system-x86_64: -mon chardev=qmp: warning: it is deprecated\n", 100)
	_, err = output.fifo.WriteString(warnings + "qemu-system-x86_64: Size mismatch: pc.bios\n" + warnings)
	require.NoError(t, err)
	for range 2 {
		err := addOutput(errors.New("broken pipe"), output)
		require.ErrorIs(t, err, vmm.ErrIncompatible)
		require.ErrorContains(t, err, `QEMU printed "Size mismatch: pc.bios"`)
	}
}

func TestGuestThatPowersOffOrSuspendsInPrecopyIsNotHandedOver(t *testing.T) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.outgoing.sendGuestState(t.Context()))
	i.handleEvent("SUSPEND", nil, time.Time{})
	require.ErrorIs(t, i.outgoing.sendGuestState(t.Context()), errGuestSuspended)
	i.handleEvent("SHUTDOWN", []byte(`{"guest": true}`), time.Time{})
	require.ErrorIs(t, i.outgoing.sendGuestState(t.Context()), errGuestEnded)
	require.ErrorIs(t, i.Resume(t.Context()), vmm.ErrNotRunning)
	require.Empty(t, q.getChanges())
}
