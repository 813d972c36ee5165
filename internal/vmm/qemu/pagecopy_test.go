package qemu

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
	"drainless/internal/vmm/pages"
)

var errBulkRefused = errors.New("the round has begun a bulk copy")

// bulkRefusingStream implements only SendBulk.
type bulkRefusingStream struct{ vmm.Stream }

func (bulkRefusingStream) SendBulk(func() error) error { return errBulkRefused }

func TestRoundEndsAtASyncThatPrecedesTheReplyToItsQuery(t *testing.T) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	defer o.stream.Load().Close()
	stream, memory := bulkRefusingStream{}, make([]byte, testMemoryBytes)
	c := &pageCopy{
		stream: stream, reader: newMultifdReader(testMemoryBytes), mapping: &guestMapping{bytes: memory},
		sender: pages.NewSender(stream, memory, pages.SenderConfig{}),
	}
	q.mutex.Lock()
	q.status, q.remainingBytes = "active", testMemoryBytes
	q.events = []object{nil, {"event": "MIGRATION_PASS", "data": object{"pass": 2}}}
	q.mutex.Unlock()
	require.ErrorIs(t, o.copyRound(t.Context(), c, 1), errBulkRefused, "before the sync")
	require.NoError(t, o.copyRound(t.Context(), c, 1))
}
