package migration

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/agent/priority"
	"drainless/internal/handoff"
	"drainless/internal/rpc/frame"
	"drainless/internal/testing/virtualtime"
)

func TestUnansweredCommitIsRepeatedOnTheStandbyConnection(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			endpoint := &Endpoint{config: Config{Pauses: new(priority.Pauses)}}
			local, remote := net.Pipe()
			standbyLocal, standbyRemote := net.Pipe()
			go io.Copy(io.Discard, remote) //nolint:errcheck // It ends when the stream is closed.
			s := endpoint.newStream(pipeConn{local})
			s.commitRepetitions = make(chan *handoff.Message, 1)
			go s.serveStandby(endpoint.newStream(pipeConn{standbyLocal}))

			commitTime := time.Now().Add(2*idleTimeout + time.Second)
			time.AfterFunc(time.Until(commitTime), func() {
				assert.NoError(t, s.sendMessage(&handoff.Message{Kind: handoff.Kind_KIND_COMMIT}))
				s.isCommitUnanswered.Store(!isAnswered)
				time.Sleep(time.Second)
				s.close()
			})
			reader, kind := frame.NewReader(standbyRemote, maxFrameBytes), frameSync
			err := reader.ReadPreamble(protocolName, ProtocolVersion)
			for err == nil && kind == frameSync {
				require.NoError(t, standbyRemote.SetReadDeadline(time.Now().Add(idleTimeout)))
				kind, _, err = reader.Next()
			}
			if isAnswered {
				require.ErrorIs(t, err, io.EOF)
			} else {
				require.Equal(t, []any{nil, frameMessage, minCommitRepeatDelay}, []any{err, kind, time.Since(commitTime)})
			}
			time.Sleep(time.Minute)
		})
	}
}
