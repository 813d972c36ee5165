package control

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMessagesRoundTrip(t *testing.T) {
	request := Request{Command: SetThrottle, Sequence: 7, Argument: FullThrottle - 1}
	parsedRequest, err := ParseRequest(request.Append(nil))
	require.NoError(t, err)
	require.Equal(t, request, parsedRequest)

	reply := Reply{Result: ResultFailed, Sequence: 8, Status: Status{PhaseFinished, 1, 2, 3, 4}, Reason: strings.Repeat("x", MaxMessageBytes)}
	parsedReply, err := ParseReply(reply.Append(nil))
	require.NoError(t, err)
	reply.Reason = reply.Reason[:MaxMessageBytes-minReplyBytes]
	require.Equal(t, reply, parsedReply)
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	for expected, message := range map[string][]byte{
		"has 0 bytes":       nil,
		"has version 2":     {2},
		"unknown command 0": Request{}.Append(nil),
		"argument 1000000":  Request{Command: SetThrottle, Argument: FullThrottle}.Append(nil),
	} {
		_, err := ParseRequest(message)
		require.ErrorContains(t, err, expected)
	}
	_, err := ParseReply(Reply{Status: Status{Phase: PhaseFinished + 1}}.Append(nil))
	require.ErrorContains(t, err, "phase 8")
}

func FuzzMessages(f *testing.F) {
	f.Add(Request{Command: Pause, Sequence: 1}.Append(nil))
	f.Add(Reply{Result: ResultFailed, Reason: "reason"}.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		if request, err := ParseRequest(message); err == nil {
			require.Equal(t, message, request.Append(nil))
		}
		if reply, err := ParseReply(message); err == nil {
			require.Equal(t, message, reply.Append(nil))
		}
	})
}

func TestRevokedLockCannotBeAcquired(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "lock"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, AcquireLock(int(file.Fd())))
	require.NoError(t, RevokeLock(int(file.Fd())))
	require.ErrorContains(t, AcquireLock(int(file.Fd())), "destroyed")
}
