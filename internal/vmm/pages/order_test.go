package pages

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"drainless/internal/testing/virtualtime"
)

// sendLastPages leaves an old version of 100 pages unloaded on the stream, and sends 8 MiB that include them as the last pages.
func sendLastPages(t *testing.T, markerTimeout time.Duration) *testCopy {
	c := newTestCopy(t)
	c.markerTimeout = markerTimeout
	c.finishCopy(t)
	c.writePages(0, 100, 1)
	require.NoError(t, c.sender.Send(t.Context(), c.dirtyLog))
	c.writePages(0, 2048, 2)
	require.NoError(t, c.sender.SendLast(t.Context(), c.dirtyLog))
	require.Zero(t, c.destination[0], "an acknowledgement has loaded the page")
	return c
}

func TestLastPagesAreLoadedInOrderWhicheverConnectionIsLate(t *testing.T) {
	for _, isStreamLate := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			c := sendLastPages(t, time.Minute)
			var group errgroup.Group
			var isCompleteAfterStream bool
			loadStream := func() error {
				err := c.lazyConnection.WaitForChunkAck()
				isCompleteAfterStream = bytes.Equal(c.source, c.destination)
				return err
			}
			if !isStreamLate {
				group.Go(loadStream)
			}
			for _, channel := range c.channels {
				require.NotEmpty(t, channel.chunks)
				synctest.Wait()
				group.Go(channel.WaitForChunkAck)
			}
			if synctest.Wait(); isStreamLate {
				group.Go(loadStream)
			}
			require.NoError(t, group.Wait())
			require.True(t, isCompleteAfterStream, "isStreamLate=%t", isStreamLate)
			require.NoError(t, c.loader.Seal())
		})
	}
}

func TestMarkerTimesOutIfAChannelIsLost(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		require.ErrorContains(t, sendLastPages(t, time.Second).lazyConnection.WaitForChunkAck(), "were loaded after 1s")
	})
}

func TestLastPagesForADestinationWithoutMarkersTakeTheStream(t *testing.T) {
	c := sendLastPages(t, 0)
	require.NoError(t, c.lazyConnection.WaitForChunkAck())
	require.True(t, bytes.Equal(c.source, c.destination))
}
