package resp

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// refusedBytesPerSecond is more than a node can store, and takes a fraction of a core to discard.
	refusedBytesPerSecond = 128 << 20
	// refusalOverhead is the number of bytes that cost as much CPU time as one command.
	refusalOverhead = 1 << 10
	maxRefusalDelay = time.Second
)

// paceRefusals delays the next command after a refusal for an overload, while the node refuses more than
// refusedBytesPerSecond. Clients that resend at once would otherwise take all of its CPU time (journal/overload.md).
func (c *connection) paceRefusals() {
	if c.pipeline.refusedBytes == 0 {
		return
	}
	limiter, now, delay := c.server.refusalLimiter, time.Now(), maxRefusalDelay
	if limiter.TokensAt(now) > -refusedBytesPerSecond*maxRefusalDelay.Seconds() {
		delay = min(delay, limiter.ReserveN(now, c.pipeline.refusedBytes+refusalOverhead).DelayFrom(now))
	}
	if c.pipeline.refusedBytes = 0; delay > 0 {
		c.pipeline.uncorkRequests()
		c.pipeline.setCorked(false)
		// One longer sleep pays for many small commands.
		_ = sleep.ForDuration(c.server.readCtx, max(delay, maxRefusalDelay/20))
	}
}
