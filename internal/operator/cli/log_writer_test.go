package cli

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncident67StalledLogReaderBlocksNoWriter(t *testing.T) {
	reader, output := io.Pipe()
	writer := &logWriter{output: output, timeout: logWriteTimeout}
	for index := range 2 * maxPendingLogLineCount {
		_, err := fmt.Fprintln(writer, index)
		require.NoError(t, err)
	}
	lines := bufio.NewScanner(reader)
	for index := range maxPendingLogLineCount {
		require.True(t, lines.Scan())
		require.Equal(t, fmt.Sprint(index), lines.Text())
	}
	<-writer.lastWritten
	require.Zero(t, writer.pendingCount.Load())
}
