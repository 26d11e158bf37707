// Package stalltest keeps a stall of the machine from failing a test that runs in real time.
package stalltest

import "time"

const (
	// shortestTimeout is the earliest time at which a dial, a handshake or a request to one process can time out.
	shortestTimeout = 2 * time.Second
	maxAttemptCount = 10
)

// RepeatAfterStall repeats an operation that has failed late enough for a timeout to be the cause. An earlier error is final.
func RepeatAfterStall(operation func() error) (err error) {
	for range maxAttemptCount {
		start := time.Now()
		if err = operation(); err == nil || time.Since(start) < shortestTimeout {
			break
		}
	}
	return err
}
