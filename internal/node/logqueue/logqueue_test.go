package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABlockedReaderCostsLinesAndNoTime(t *testing.T) {
	reader, output := io.Pipe()
	w := NewWriter(output)
	for index := range 2 * maxQueuedLines {
		_, err := fmt.Fprintln(w, index)
		require.NoError(t, err)
	}
	lines, noticeCount := bufio.NewScanner(reader), 0
	for index := 0; index < maxQueuedLines; {
		require.True(t, lines.Scan())
		if lines.Text() == fmt.Sprint(index) {
			index++
			continue
		}
		require.Contains(t, lines.Text(), "log lines were dropped")
		noticeCount++
	}
	require.Positive(t, noticeCount)
	require.NoError(t, reader.Close())
	w.Flush()
}
