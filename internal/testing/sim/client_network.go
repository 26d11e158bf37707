package sim

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ClientFate is what happens to one attempt of a client. The zero ClientFate is no fault.
type ClientFate struct {
	// Delay is added to the request's latency.
	Delay time.Duration
	// LosesResponse discards the response.
	LosesResponse bool
	// BreaksConnection also discards the response, and tells the client at once. The request still arrives.
	BreaksConnection bool
}

// attempt is one request on the network.
type attempt struct {
	call *Call
	run  *nodeRun
	fate ClientFate
	// isAnswered is set once the node has sent its response.
	isAnswered bool
	isRetry    bool
}

// SetClientFilter makes filter decide the fate of each later attempt. With nil, there are no faults.
func (c *Cluster) SetClientFilter(filter func(call *Call, request *wire.Request) ClientFate) {
	c.clients.filter = filter
}

// sendAttempt sends call's request to run.
func (c *Cluster) sendAttempt(call *Call, run *nodeRun) {
	request := call.request
	request.ID = uint64(len(c.clients.attempts))
	sent := &attempt{call: call, run: run, isRetry: request.Retry != nil}
	if c.clients.filter != nil {
		sent.fate = c.clients.filter(call, &request)
	}
	c.clients.attempts, call.inFlight = append(c.clients.attempts, sent), sent
	batch := copyMessage(&wire.RequestBatch{Requests: []wire.Request{request}}).(*wire.RequestBatch)
	run.runAfter(sent.fate.Delay+c.drawLatency(networkLatency), func() { run.node.HandleRequests(0, batch) })
}

func (r *nodeRun) IsCongested(uint64) bool { return r.cluster.clients.isCongested }

func (r *nodeRun) SendClient(connection uint64, message wire.Message) {
	c := r.cluster
	if _, isFeed := message.(*wire.FeedResponse); isFeed {
		c.clients.feedLinks[connection-1].sendResponse(copyMessage(message).(*wire.FeedResponse))
		return
	}
	for _, response := range copyMessage(message).(*wire.ResponseBatch).Responses {
		sent := c.clients.attempts[response.ID]
		if sent.isAnswered {
			c.failf("request %d was answered twice", response.ID)
		}
		sent.isAnswered = true
		c.checkWriteOutcome(r, sent.call, &response)
		if c.monitor != nil {
			c.monitor.checkResponse(sent, &response)
		}
		if sent.call.inFlight == sent && !sent.fate.LosesResponse && !sent.fate.BreaksConnection {
			if server := r.node.GetReplica(sent.call.Partition); server != nil && sent.call.Transaction != nil {
				sent.call.Transaction.served = server.GetCommitted()
			}
			c.handleResponse(sent.call, response)
		}
	}
}
