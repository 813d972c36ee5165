package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARingInROMIsEitherReportedOrRefusedBeforeTheDirtyLog(t *testing.T) {
	for _, expectsLog := range []bool{false, true} {
		_, host, _ := newRunningVM(t)
		host.restartAgent()
		host.device.SetExpectsDirtyLog(expectsLog)
		frontend := host.dial()
		frontend.writer.addMessage(message{code: setVringAddress, payload: encodeWords(0, 0, 0, 0, firmwareStartAddress)})
		_, err := frontend.callForWord(getContext(t), message{code: getFeatures})
		if expectsLog {
			require.Error(t, err)
		} else {
			require.NoError(t, err)
			require.True(t, host.device.HasRingInROM())
		}
	}
}
