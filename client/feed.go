package client

import (
	"context"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/feed"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type (
	// FeedEvent is one change of one key, a gap or a loss. The caller may keep it, and must not change its bytes.
	FeedEvent = feed.Event
	// FeedElement is the new state of one field, member or item.
	FeedElement = wire.FeedElement
	// FeedOperation is the kind of a FeedEvent.
	FeedOperation = feed.Operation
)

// The operations of a FeedEvent. docs/feed.md describes them.
const (
	FeedSet    = feed.OperationSet
	FeedUpdate = feed.OperationUpdate
	FeedDelete = feed.OperationDelete
	FeedGap    = feed.OperationGap
	FeedLoss   = feed.OperationLoss
)

// feedTickInterval is the period at which a Feed reads the routes.
const feedTickInterval = 20 * time.Millisecond

// Feed delivers committed changes, in order for each partition. One goroutine at a time may call its methods.
type Feed struct {
	client  *Client
	tracker *feed.Tracker
	// ctx ends at the Close of the Feed or of its Client, and with a refusal.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	ticker  *time.Ticker
	links   map[model.NodeID]*feedLink
	replies chan feedReply
	// now counts the ticks that Read has handled, so the caller's own delays expire no timeout.
	now time.Duration
}

// OpenFeed follows all partitions from cursor on. It needs cluster version 5.
func (c *Client) OpenFeed(cursor FeedCursor) (*Feed, error) {
	return c.OpenPartitionFeed(cursor, 0, c.PartitionCount()-1)
}

// OpenPartitionFeed is OpenFeed for the partitions from first to last, both included.
func (c *Client) OpenPartitionFeed(cursor FeedCursor, first, last int) (*Feed, error) {
	if err := cursor.cursor.CheckCluster(c.clusterID, c.PartitionCount()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if first < 0 || first > last || last >= c.PartitionCount() {
		return nil, fmt.Errorf("%w: partitions %d to %d are no range within 0 to %d", ErrInvalid, first, last, c.PartitionCount()-1)
	}
	opened := &Feed{
		client: c, tracker: feed.NewTracker(cursor.cursor, model.PartitionID(first), model.PartitionID(last+1)),
		ticker: time.NewTicker(feedTickInterval), links: make(map[model.NodeID]*feedLink), replies: make(chan feedReply),
	}
	opened.ctx, opened.cancel = context.WithCancelCause(c.router.GetContext())
	opened.followRoutes()
	return opened, nil
}

// Read waits until the cursor advances, and returns the events up to it, which may be none. It outlasts failovers and outages,
// and fails only at the end of ctx, after Close, or in a cluster without the feed. After the end of ctx it may be called again.
func (f *Feed) Read(ctx context.Context) ([]FeedEvent, error) {
	for ctx.Err() == nil && f.ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-f.ctx.Done():
		case <-f.ticker.C:
			f.now += feedTickInterval
			f.followRoutes()
			f.tracker.Tick(f.now)
		case reply := <-f.replies:
			if events, hasAdvanced := f.handleReply(reply); hasAdvanced {
				return events, nil
			}
		}
	}
	if cause := context.Cause(f.ctx); cause == context.Canceled { //nolint:errorlint // Any other cause is a refusal.
		return nil, ErrClosed
	} else if cause != nil {
		return nil, cause
	}
	return nil, ctx.Err()
}

// GetCursor returns the cursor after the last event that Read has returned.
func (f *Feed) GetCursor() FeedCursor { return FeedCursor{f.tracker.GetCursor()} }

// Close ends the feed's connections. It saves no cursor.
func (f *Feed) Close() {
	f.cancel(nil)
	f.ticker.Stop()
}

// followRoutes also polls the nodes that serve no partition, since only a polled node retains entries for a failover.
func (f *Feed) followRoutes() {
	addresses, servers := f.client.router.ListAddresses()
	f.tracker.SetServers(servers)
	for _, address := range addresses {
		if link := f.links[address.Node]; link == nil || link.address != address {
			if link != nil {
				link.cancel()
			}
			f.links[address.Node] = f.startLink(address)
		}
	}
}

func (f *Feed) handleReply(reply feedReply) (events []FeedEvent, hasAdvanced bool) {
	node := reply.link.address.Node
	if f.links[node] != reply.link {
		return nil, false
	} else if reply.response == nil {
		f.tracker.HandleConnect(node)
	} else {
		events, hasAdvanced = f.tracker.HandleResponse(nil, node, reply.response, f.now)
	}
	reply.link.requests <- f.tracker.TakeRequest(node)
	return events, hasAdvanced
}
