package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoppedReaderCausesOnlyCountedLoss(t *testing.T) {
	const lineCount = 2 * maxQueuedLineCount
	for _, padding := range []string{"", strings.Repeat(" ", 1000)} {
		reader, output := io.Pipe()
		w := New(output, func(lineCount uint64) { fmt.Fprintln(output, "lost", lineCount) })
		for index := range lineCount {
			fmt.Fprint(w, index, padding+"\n")
		}
		require.LessOrEqual(t, w.queuedBytes.Load(), int64(maxQueuedBytes))
		lines, droppedCount := bufio.NewScanner(reader), w.GetDroppedCount()
		for range lineCount - droppedCount {
			require.True(t, lines.Scan())
			require.NotContains(t, lines.Text(), "lost")
		}
		require.True(t, lines.Scan())
		require.Equal(t, fmt.Sprint("lost ", droppedCount), lines.Text())

		require.NoError(t, reader.Close())
		fmt.Fprintln(w, "unread")
		w.Flush()
		require.Equal(t, droppedCount+1, w.GetDroppedCount())
	}
}
