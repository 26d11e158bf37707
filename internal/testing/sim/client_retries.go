package sim

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// retryInterval is the period at which a pending write looks at its route.
	retryInterval = 20 * time.Millisecond
	writerCount   = 2
)

// writerKey names the writes of one router to one partition.
type writerKey struct {
	writer    uint64
	partition model.PartitionID
}

// RouteWrite starts a write that follows its route and is retried as by the router, and does not wait for it. It is
// answered within timeout.
func (c *Cluster) RouteWrite(operation wire.Operation, key string, timeout time.Duration) *Call {
	call := c.newCall(operation, key)
	call.deadline = c.now + timeout
	if c.clients.pending == nil {
		c.clients.pending = make(map[writerKey][]*Call)
	}
	c.clients.pending[call.getWriterKey()] = append(c.clients.pending[call.getWriterKey()], call)
	c.advanceWrite(call)
	return call
}

func (call *Call) getWriterKey() writerKey {
	return writerKey{call.request.Write.Writer, call.Partition}
}

// advanceWrite sends a new attempt unless one is in flight to the partition's server.
func (c *Cluster) advanceWrite(call *Call) {
	if call.Answered {
		return
	}
	if c.now >= call.deadline {
		c.endWrite(call)
		return
	}
	c.After(min(retryInterval, call.deadline-c.now), func() { c.advanceWrite(call) })
	route := c.clients.routes[call.Partition]
	run := c.Nodes[route.Node].run
	switch {
	case route.State != wire.RouteWritable && route.State != wire.RouteReadOnly || run == nil:
		return
	case call.inFlight != nil && call.inFlight.run == run && !call.inFlight.fate.BreaksConnection:
		return
	case route.State == wire.RouteWritable:
		c.startAttempt(call, run, max(route.Ballot, call.Response.Ballot), call.deadline)
		call.request.SetTimeout(call.deadline - c.now)
	default:
		call.attempts.StartQuery(&call.request)
	}
	if call.request.Retry != nil {
		c.Coverage["write retried"]++
	}
	c.sendAttempt(call, run)
}

// startAttempt takes an exact reading of run's clock, which gives the latest deadline that a router could compute.
func (c *Cluster) startAttempt(call *Call, run *nodeRun, ballot model.Ballot, limit time.Duration) {
	var clock router.ClockBound
	clock.AddReading(run.Now(), c.now)
	call.attempts.StartAttempt(&call.request, ballot, &clock, c.now, min(limit, c.now+router.AttemptDuration))
	pending := c.clients.pending[call.getWriterKey()]
	for len(pending) > 0 && pending[0].Answered {
		pending = pending[1:]
		c.clients.pending[call.getWriterKey()] = pending
	}
	if len(pending) > 0 {
		call.request.Lag = call.request.Write.Sequence - pending[0].request.Write.Sequence
	}
}

// handleResponse takes the response to the attempt in flight.
func (c *Cluster) handleResponse(call *Call, response wire.Response) {
	call.inFlight = nil
	if response.Status == wire.StatusOK || call.deadline == 0 {
		if response.Status == wire.StatusOK && call.request.Retry != nil && response.Ballot < call.request.Deadline.Ballot {
			c.Coverage["write resolved by a successor"]++
		}
		c.answerCall(call, response)
		return
	}
	call.attempts.HandleRefusal(&response)
	call.Response = response
	switch {
	case response.Finding == model.FindingUndecidable:
		c.Coverage["write undecidable"]++
		call.deadline = min(call.deadline, call.attempts.GetExpiry())
	case !call.attempts.MayHaveEffect() && response.Status != wire.StatusWrongNode && response.Status != wire.StatusTryAgain:
		c.answerCall(call, response)
	}
}

// endWrite answers a write at its timeout.
func (c *Cluster) endWrite(call *Call) {
	response := wire.Response{Status: wire.StatusTryAgain, Detail: call.Response.Detail}
	if call.attempts.MayHaveEffect() {
		response.Status = wire.StatusUnknown
	}
	c.answerCall(call, response)
}
