package cli

import (
	"fmt"
	"io"
	"strings"
	"time"
)

const progressInterval = time.Second

// newProgressPrinter returns a function that prints a line of progress, at most once per progressInterval and
// only when it differs from the last. Plain lines also suit a log file or an incident's transcript.
func newProgressPrinter(output io.Writer) func(format string, arguments ...any) {
	start := time.Now()
	lastTime, lastLine := time.Time{}, ""
	return func(format string, arguments ...any) {
		if line := fmt.Sprintf(format, arguments...); line != lastLine && time.Since(lastTime) >= progressInterval {
			lastTime, lastLine = time.Now(), line
			fmt.Fprintf(output, "[%5.1fs] %s\n", time.Since(start).Seconds(), line)
		}
	}
}

func formatProgressBar(doneCount, totalCount int) string {
	const width = 20
	filled := width
	if totalCount > 0 {
		filled = width * doneCount / totalCount
	}
	return strings.Repeat("#", filled) + strings.Repeat(".", width-filled)
}
