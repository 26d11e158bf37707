// Package stalltest keeps a stall of the machine from failing a test that runs in real time.
package stalltest

import (
	"testing"
	"time"
)

const (
	// sampleInterval is the duration of each sleep that measures a stall, and also the delay of its end that is ordinary.
	sampleInterval = 10 * time.Millisecond
	// minStall is half of the shortest timeout of a dial, a handshake or a request to one process.
	minStall        = time.Second
	maxAttemptCount = 3
)

// DetectStall runs operation, and reports whether an independent goroutine got no CPU time for minStall in all meanwhile.
func DetectStall(operation func()) bool { return detectStall(operation, time.Sleep) }

func detectStall(operation func(), sleep func(time.Duration)) bool {
	ended, total := make(chan struct{}), make(chan time.Duration, 1)
	go func(previous time.Time) {
		for stall := time.Duration(0); ; {
			sleep(sampleInterval)
			now := time.Now()
			stall, previous = stall+max(0, now.Sub(previous)-2*sampleInterval), now
			select {
			case <-ended:
				total <- stall
				return
			default:
			}
		}
	}(time.Now())
	func() {
		defer close(ended) // The operation may end its goroutine by t.FailNow.
		operation()
	}()
	return <-total >= minStall
}

// RepeatAfterStall repeats an operation that has failed during a stall. Any other error is final, however late it comes.
func RepeatAfterStall(t testing.TB, operation func() error) error {
	return repeatAfterStall(t, operation, time.Sleep)
}

func repeatAfterStall(t testing.TB, operation func() error, sleep func(time.Duration)) (err error) {
	for attemptCount := 1; ; attemptCount++ {
		if hasStalled := detectStall(func() { err = operation() }, sleep); err == nil || !hasStalled || attemptCount == maxAttemptCount {
			return err
		}
		t.Logf("attempt %d has failed during a stall, and is repeated: %v", attemptCount, err)
	}
}
