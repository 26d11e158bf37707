package sim

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/feed"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const feedTickInterval = 20 * time.Millisecond

// FeedConsumer drives a feed.Tracker as the Go client does.
type FeedConsumer struct {
	// Events has everything that the consumer has received.
	Events []feed.Event
	// Refusal is the last error of a node. The consumer connects again a second later.
	Refusal string
	// StaleServer, unless it is nil, replaces the server of every route.
	StaleServer *Node

	cluster *Cluster
	// tracker is nil while the consumer is stopped.
	tracker *feed.Tracker
	links   []*feedLink
}

// feedLink is a consumer's connection to one run.
type feedLink struct {
	consumer   *FeedConsumer
	run        *nodeRun
	connection uint64
}

// StartFeed starts a consumer before the first entry of each partition.
func (c *Cluster) StartFeed() *FeedConsumer {
	consumer := &FeedConsumer{cluster: c, links: make([]*feedLink, len(c.Nodes))}
	consumer.Resume(feed.NewCursor(c.Config.ID, c.Config.Partitions, false))
	c.After(0, consumer.tick)
	return consumer
}

// Stop closes the consumer's connections, and returns its cursor.
func (f *FeedConsumer) Stop() feed.Cursor {
	cursor := f.tracker.GetCursor()
	for _, link := range f.links {
		if link != nil {
			link.run.runAfter(0, func() { link.run.node.HandleClientClose(link.connection) })
		}
	}
	f.tracker = nil
	clear(f.links)
	return cursor
}

// Resume restarts a stopped consumer from the encoding of cursor.
func (f *FeedConsumer) Resume(cursor feed.Cursor) {
	decoded, err := feed.DecodeCursor(cursor.Encode())
	f.cluster.checkError(err)
	f.tracker = feed.NewTracker(decoded, 0, model.PartitionID(len(cursor.Positions)))
}

// IsCurrent reports whether the consumer has every committed entry and every loss of each partition.
func (f *FeedConsumer) IsCurrent() bool {
	for partition, position := range f.tracker.GetCursor().Positions {
		id := model.PartitionID(partition)
		server := f.cluster.Nodes[f.cluster.GetRoute(id).Node].GetReplica(id)
		if server == nil || !server.AnswersReads() || position.Position != server.GetCommitted() {
			return false
		}
		losses := server.GetRecord().GetLossState()
		if position.Losses.RangeHash != losses.RangeHash || position.Losses.DeletionSequence != losses.DeletionSequence ||
			max(position.Decree, position.Losses.LostThrough) < losses.LostThrough {
			return false
		}
	}
	return true
}

func (f *FeedConsumer) tick() {
	c := f.cluster
	if c.After(feedTickInterval, f.tick); f.tracker == nil {
		return
	}
	servers := make([]int, len(c.clients.routes))
	for partition, route := range c.clients.routes {
		if servers[partition] = -1; f.StaleServer != nil {
			servers[partition] = int(f.StaleServer.ID)
		} else if route.State >= wire.RouteReadOnly {
			servers[partition] = int(route.Node)
		}
	}
	f.tracker.SetServers(servers)
	f.tracker.Tick(c.now)
	for index, machine := range c.Nodes {
		if link := f.links[index]; machine.run != nil && (link == nil || link.run != machine.run) {
			f.links[index] = &feedLink{f, machine.run, uint64(len(c.clients.feedLinks)) + 1}
			c.clients.feedLinks = append(c.clients.feedLinks, f.links[index])
			f.tracker.HandleConnect(machine.ID)
			f.links[index].sendRequest()
		}
	}
}

func (l *feedLink) sendRequest() {
	request := copyMessage(l.consumer.tracker.TakeRequest(l.run.machine.ID)).(*wire.FeedRequest)
	l.run.runAfter(l.run.cluster.drawLatency(networkLatency), func() { l.run.node.HandleFeedRequest(l.connection, request) })
}

func (l *feedLink) sendResponse(response *wire.FeedResponse) {
	f, c, node := l.consumer, l.run.cluster, l.run.machine.ID
	c.After(c.drawLatency(networkLatency), func() {
		if f.links[node] != l {
			return
		}
		first := len(f.Events)
		f.Events, _ = f.tracker.HandleResponse(f.Events, node, response, c.now)
		for _, event := range f.Events[first:] {
			c.tracef("feed from n%d: %s %s p%d at %d/%d; %s %d-%d, delivered through %d", node, event.Operation, event.Key, event.Partition,
				event.Ballot, event.Decree, event.Cause, event.FirstDecree, event.LastDecree, event.DeliveredThrough)
		}
		if response.Error == "" {
			l.sendRequest()
		} else {
			f.Refusal = response.Error
			c.After(time.Second, func() { f.links[node] = nil })
		}
	})
}
