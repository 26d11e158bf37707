package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowHandshakeSucceedsAtALaterAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runHandshake := func(duration time.Duration) bool {
			stop := startHandshakeTimer(t.Name(), func() {})
			time.Sleep(duration)
			return stop()
		}
		const slow = handshakeTimeout * 3 / 2
		require.Equal(t, []bool{true, false, true, true, false},
			[]bool{runHandshake(0), runHandshake(slow), runHandshake(slow), runHandshake(0), runHandshake(slow)})
	})
}
