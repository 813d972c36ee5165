package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApply(t *testing.T) {
	drain, wave := Issued{BootID: 1, UnixNs: 10}, Issued{BootID: 1, UnixNs: 10, IsForWave: true, NeedsAcknowledgement: true}
	claim := Claimed{ClaimID: 7, UnixNs: 20}
	endHook := func(bootID uint64, isConnected bool) Event {
		return PatchEnded{BootID: bootID, UnixNs: 30, IsConnected: isConnected, MayHaveOrderedReboot: true}
	}
	reboot := func(kernelStartUnixNs int64) Event { return Booted{BootID: 2, KernelStartUnixNs: kernelStartUnixNs} }
	for name, test := range map[string]struct {
		events                   []Event
		isOpen, isRebootExpected bool
	}{
		"a drain":                            {[]Event{drain}, true, false},
		"a drain and a reconnection":         {[]Event{drain, Booted{BootID: 1}}, true, false},
		"a drain and a reboot":               {[]Event{drain, reboot(15)}, false, false},
		"a crash before the acknowledgement": {[]Event{wave, reboot(15), LeftWave{}}, true, true},
		"a crash and an acknowledgement":     {[]Event{wave, reboot(15), LeftWave{}, PatchEnded{BootID: 2}, Booted{BootID: 3}}, false, false},
		"a crash during the hook":            {[]Event{wave, claim, reboot(25), LeftWave{}}, true, true},
		"a reboot before the hook's end":     {[]Event{wave, claim, reboot(25), endHook(2, true)}, true, true},
		"a late report of such a reboot":     {[]Event{wave, claim, endHook(1, true), reboot(25)}, true, true},
		"an undated reboot while absent":     {[]Event{wave, claim, endHook(1, false), reboot(0)}, true, true},
		"an undated reboot after the hook":   {[]Event{wave, claim, endHook(1, true), reboot(0)}, true, false},
		"a statement that none is ordered":   {[]Event{wave, claim, reboot(25), endHook(2, true), PatchEnded{BootID: 2}}, true, false},
		"a health check":                     {[]Event{wave, claim, endHook(1, true), reboot(35)}, true, false},
		"a return to service":                {[]Event{wave, claim, endHook(1, true), reboot(35), Returned{}}, false, false},
		"a late health check":                {[]Event{Rejoined{BootID: 2, UnixNs: 40}}, true, false},
		"a drain that outlasts a wave":       {[]Event{drain, Issued{BootID: 1, IsForWave: true, SkipsReboot: true}, Returned{StaysCordoned: true}}, true, false},
		"a new name during the hook":         {[]Event{wave, claim, Replaced{KernelStartUnixNs: 25}}, true, true},
		"a new name in an old kernel":        {[]Event{wave, claim, endHook(1, true), Replaced{KernelStartUnixNs: 25}}, true, true},
		"a new name in an undated kernel":    {[]Event{drain, Replaced{}}, true, false},
		"a new name in a new kernel":         {[]Event{wave, claim, endHook(1, true), Replaced{KernelStartUnixNs: 35}}, false, false},
		"a new name after a power-off":       {[]Event{drain, Replaced{IsHolderConfirmedDown: true}}, false, false},
		"a confirmation during the hook":     {[]Event{wave, claim, Replaced{IsHolderConfirmedDown: true}}, true, true},
		"an uncordon":                        {[]Event{wave, claim, Uncordoned{}}, false, false},
	} {
		var state State
		for _, event := range test.events {
			state = Apply(state, event)
		}
		require.Equal(t, test.isOpen, state.IsOpen(), name)
		require.Equal(t, test.isRebootExpected, state.IsRebootExpected(), name)
		require.Equal(t, !test.isOpen, state == State{}, name)
	}
}
