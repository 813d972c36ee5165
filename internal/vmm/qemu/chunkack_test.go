package qemu

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
	"drainless/internal/vmm"
)

const testRoundTrip = 30 * time.Millisecond

// distantStream implements only WaitForChunkAck.
type distantStream struct{ vmm.Stream }

func (distantStream) WaitForChunkAck() ([]byte, error) {
	time.Sleep(testRoundTrip)
	return nil, io.EOF
}

func TestPauseEndsTheWaitForARoundsAcknowledgement(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		paused := make(chan struct{})
		stream := precopyStream{distantStream{}, paused}
		_, err := stream.WaitForChunkAck()
		require.ErrorIs(t, err, io.EOF)

		startTime := time.Now()
		time.AfterFunc(time.Millisecond, func() { close(paused) })
		_, err = stream.WaitForChunkAck()
		require.NoError(t, err)
		require.Equal(t, time.Millisecond, time.Since(startTime))
		time.Sleep(testRoundTrip)
	})
}
