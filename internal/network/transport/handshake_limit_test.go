package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledHandshakeHoldsItsSlotBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, startedCount := make(handshakeLimit, 1), atomic.Int64{}
		release := limit.acquireSlot()
		for range 2 {
			go func() {
				limit.acquireSlot()
				startedCount.Add(1)
			}()
		}
		for expected, proceed := range []func(){func() {}, release, func() { time.Sleep(handshakeSlotTimeout) }} {
			proceed()
			synctest.Wait()
			require.EqualValues(t, expected, startedCount.Load())
		}
	})
}
