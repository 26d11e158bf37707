package resp

import (
	"net"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// Some libraries take a reply for a statement about other commands. Their connections get a form that they cannot misread.

// isGoRedis reports whether the client may be go-redis. Its early versions and DisableIdentity send no library name, but
// all write their commands as arrays, in lower case.
func (s *session) isGoRedis() bool {
	return strings.HasPrefix(s.labels.libraryName, "go-redis") || s.labels.libraryName == "" && s.hasLowerCaseCommand
}

func (s *session) isIORedis() bool { return strings.HasPrefix(s.labels.libraryName, "ioredis") }

func (s *session) isRedisPy() bool { return strings.HasPrefix(s.labels.libraryName, "redis-py") }

// followsRedirectedExec is false for redis-py, which counts that MOVED as a retry, and so raises it for each moved slot if its resends
// are off. On an isolated node the transaction would fail anyway.
func (c *connection) followsRedirectedExec() bool {
	if !c.isRedisPy() {
		return true
	}
	table := c.server.slotHistory.table.Load()
	return table != nil && table.isIsolated
}

// resendRule says after which errors a library's resend would repeat or reorder other commands.
type resendRule uint8

const (
	resendsSafely resendRule = iota
	// resendsPipeline: go-redis repeats a whole pipeline whose first reply is READONLY or TRYAGAIN. That reply can precede the
	// arrival of the second command, so the rule covers single commands too.
	resendsPipeline
	// resendsAfterPipeline: the asynchronous cluster client of redis-py repeats each TRYAGAIN after the pipeline's other commands.
	resendsAfterPipeline
	// resendsAfterDelay: the cluster client of ioredis repeats each TRYAGAIN 100 ms later on any node, so later commands overtake it.
	resendsAfterDelay
)

func (s *session) getResendRule() resendRule {
	switch {
	case s.isGoRedis():
		return resendsPipeline
	case s.isRedisPy():
		return resendsAfterPipeline
	case s.isIORedis():
		return resendsAfterDelay
	}
	return resendsSafely
}

// preventResend puts a colon after the prefix of the reply output[start:], if the command's library must not resend it.
// Libraries match a prefix with the space after it.
func (c *command) preventResend(output []byte, start int) []byte {
	const prefixSize = len("-TRYAGAIN")
	if c.resendRule == resendsSafely || len(output) <= start+prefixSize {
		return output
	}
	prefix, isFollowed := output[start:start+prefixSize+1], c.mayHaveSuccessor || c.next != nil
	if string(prefix) == "-TRYAGAIN " && (c.resendRule != resendsAfterPipeline || isFollowed) ||
		string(prefix) == "-READONLY " && c.resendRule == resendsPipeline {
		return slices.Insert(output, start+prefixSize, ':')
	}
	return output
}

// slotRetryDelay is about the time from a crash to the change of the routes.
const slotRetryDelay = 200 * time.Millisecond

// paceSlotRequests delays a host that repeats its request for the slots. After a crash, redis-py uses up its three retries
// without a pause.
func (c *connection) paceSlotRequests() {
	if !c.isRedisPy() {
		return
	}
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	deadline := &c.server.slotRetryDeadlines[uint8(xxh3.HashString(host))]
	if int64(c.server.readClock()) < deadline.Load() {
		_ = sleep.ForDuration(c.server.readCtx, slotRetryDelay)
	}
	deadline.Store(int64(c.server.readClock() + slotRetryDelay))
}
