package blk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/virtioblk"
)

func TestChangedHeaderOfAPendingWriteStopsTheDeviceUntilARecovery(t *testing.T) {
	for name, restart := range startKinds {
		t.Run(name, func(t *testing.T) {
			for _, header := range []virtioblk.Header{{Type: virtioblk.TypeWrite, Sector: 8}, {Type: virtioblk.TypeRead}, {Type: virtioblk.TypeFlush}} {
				f := newFixture(t)
				f.submitRead(0, 4*blockBytes, blockBytes)
				f.guest.OverwriteHeader(f.submitWrite(1, 0, blockBytes, 1), header)
				for index := range 2 {
					restart(f)
					require.False(t, f.getSession().IsReplayEnded(), "the store would settle a write that no replay has repeated")
					require.Empty(t, f.getOperations())
					f.requireCompleted()
					require.ErrorContains(t, f.failures[index], "range of a pending write")
				}
				f.device.Reset()
				f.bootGuest(getDefaultGuestConfig())
				f.startDevice()
				require.Equal(t, vdisk.StartRecovery, f.getSession().Mode)
			}
		})
	}
}

func TestLogOfAnEarlierReleaseIsReplayedWithoutRangeChecksums(t *testing.T) {
	f := newFixture(t)
	write := f.submitWrite(0, 0, blockBytes, 1)
	exported := f.device.ExportLog()
	f.createDeviceWithEmptyLog()
	require.NoError(t, f.device.ImportLog(exported))
	f.device.ImportRangeChecksums(nil)
	f.startDevice()
	f.migrateGuest()
	f.storage.CompleteAll()
	f.requireCompleted(write)
}
