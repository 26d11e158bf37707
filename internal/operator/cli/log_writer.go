package cli

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	logWriteTimeout = 20 * time.Millisecond
	// maxPendingLogLineCount is the number of lines that wait for a stalled reader. Later ones are dropped.
	maxPendingLogLineCount = 1024
)

// logWriter keeps a stalled reader of the log from stalling a server. A line is normally written when Write returns, so
// that a crash loses none. Write has one caller at a time, as a slog.Handler ensures.
type logWriter struct {
	output       io.Writer
	timeout      time.Duration
	pendingCount atomic.Int32
	// lastWritten is closed once the last accepted line has been written.
	lastWritten chan struct{}
}

func (w *logWriter) Write(line []byte) (int, error) {
	pendingCount := w.pendingCount.Load()
	if pendingCount >= maxPendingLogLineCount {
		return len(line), nil
	}
	line, previous, written := bytes.Clone(line), w.lastWritten, make(chan struct{})
	w.lastWritten = written
	w.pendingCount.Add(1)
	go func() {
		if previous != nil {
			<-previous
		}
		_, _ = w.output.Write(line) // A failure of the log cannot be logged.
		w.pendingCount.Add(-1)
		close(written)
	}()
	if pendingCount == 0 {
		select {
		case <-written:
		case <-time.After(w.timeout):
		}
	}
	return len(line), nil
}
