package client

import (
	"context"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// feedResponseTimeout ends a connection. A node answers each poll within 100 ms, or 4 s with thousands of consumers, but the response may have 4 MiB.
	feedResponseTimeout = 20 * time.Second
	feedRedialInterval  = 250 * time.Millisecond
	// feedWarningDelay is how long a node is unreachable before the warning.
	feedWarningDelay = 5 * time.Second
)

// feedLink polls one run of one node.
type feedLink struct {
	address wire.NodeAddress
	cancel  context.CancelFunc
	// requests has the one request that follows each feedReply.
	requests chan *wire.FeedRequest
}

// feedReply has a nil response for a new connection.
type feedReply struct {
	link     *feedLink
	response *wire.FeedResponse
}

func (f *Feed) startLink(address wire.NodeAddress) *feedLink {
	ctx, cancel := context.WithCancel(f.ctx)
	link := &feedLink{address: address, cancel: cancel, requests: make(chan *wire.FeedRequest, 1)}
	go func() {
		for failingSince, hasWarned := time.Now(), false; ctx.Err() == nil; _ = sleep.ForDuration(ctx, feedRedialInterval) {
			if hasAnswered, err := f.pollNode(ctx, link); hasAnswered {
				failingSince, hasWarned = time.Now(), false
			} else if !hasWarned && ctx.Err() == nil && time.Since(failingSince) > feedWarningDelay {
				f.client.logger.Warn("the feed cannot reach a node, and keeps trying", "node", address.Name, "error", err)
				hasWarned = true
			}
		}
	}()
	return link
}

// pollNode runs one connection until it fails.
func (f *Feed) pollNode(ctx context.Context, link *feedLink) (hasAnswered bool, err error) {
	socket, err := f.client.router.DialNode(ctx, link.address)
	if err != nil {
		return false, err
	}
	conn := transport.NewConn(socket)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	for response := (*wire.FeedResponse)(nil); ctx.Err() == nil; hasAnswered = true {
		select {
		case f.replies <- feedReply{link, response}:
		case <-ctx.Done():
		}
		select {
		case request := <-link.requests:
			conn.Send(request)
		case <-ctx.Done():
		}
		watchdog := time.AfterFunc(feedResponseTimeout, conn.Close)
		message, err := conn.Receive()
		watchdog.Stop()
		if err != nil {
			return hasAnswered, err
		} else if response, _ = message.(*wire.FeedResponse); response == nil {
			return hasAnswered, fmt.Errorf("unexpected message %T", message)
		} else if response.Error != "" {
			f.cancel(fmt.Errorf("%w: node %s: %s", ErrInvalid, link.address.Name, response.Error))
		}
	}
	return hasAnswered, ctx.Err()
}
