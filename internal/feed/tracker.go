// Package feed is a consumer's side of the change feed, without I/O: the cursor, the choice of the node for each partition,
// and the events.
package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// HolderTimeout is how long a partition waits for a copy that may have the entries that its server lacks.
const HolderTimeout = 10 * time.Second

// noServer is the server of a partition that no node serves.
const noServer = -1

// search asks the holders of a shortage in turn. Once none is left, the server may report a gap.
type search struct {
	wire.FeedShortage
	timesOutAt time.Duration
	// hasAdvanced is set once the first of Holders has supplied an entry.
	hasAdvanced bool
}

// Tracker follows a range of partitions. It accepts only a result that continues the cursor, so no stale node, route or
// subscription can reorder or omit a change.
type Tracker struct {
	cursor     Cursor
	first, end model.PartitionID
	// servers is indexed by partition.
	servers  []int
	searches map[model.PartitionID]*search
	// unsent holds, by node, the partitions for which its next request has a subscription.
	unsent map[model.NodeID]map[model.PartitionID]struct{}
}

// NewTracker follows the partitions from first up to, and not including, end.
func NewTracker(cursor Cursor, first, end model.PartitionID) *Tracker {
	return &Tracker{
		cursor: cursor.clone(), first: first, end: end, servers: slices.Repeat([]int{noServer}, len(cursor.Positions)),
		searches: make(map[model.PartitionID]*search), unsent: make(map[model.NodeID]map[model.PartitionID]struct{}),
	}
}

// GetCursor returns a copy of the cursor, which follows every event that HandleResponse has returned.
func (t *Tracker) GetCursor() Cursor { return t.cursor.clone() }

// findTarget returns the node that must have a subscription to partition, or noServer.
func (t *Tracker) findTarget(partition model.PartitionID) int {
	if current := t.searches[partition]; current != nil && len(current.Holders) > 0 {
		return int(current.Holders[0])
	}
	return t.servers[partition]
}

func (t *Tracker) subscribe(partition model.PartitionID) {
	if target := t.findTarget(partition); target != noServer {
		node := model.NodeID(target)
		if t.unsent[node] == nil {
			t.unsent[node] = make(map[model.PartitionID]struct{})
		}
		t.unsent[node][partition] = struct{}{}
	}
}

// SetServers takes the node that serves each partition, or a negative number.
func (t *Tracker) SetServers(servers []int) {
	for partition := t.first; partition < t.end; partition++ {
		if server := max(servers[partition], noServer); server != t.servers[partition] {
			t.servers[partition] = server
			delete(t.searches, partition)
			t.subscribe(partition)
		}
	}
}

// HandleConnect reports a new connection to node, which has no subscription.
func (t *Tracker) HandleConnect(node model.NodeID) {
	for partition := t.first; partition < t.end; partition++ {
		if t.findTarget(partition) == int(node) {
			t.subscribe(partition)
		}
	}
}

// Tick passes over the holders that have been silent for HolderTimeout. now must stand still while the consumer polls nothing.
func (t *Tracker) Tick(now time.Duration) {
	for partition, current := range t.searches {
		if len(current.Holders) > 0 && now >= current.timesOutAt {
			t.skipHolder(partition, now)
		}
	}
}

func (t *Tracker) skipHolder(partition model.PartitionID, now time.Duration) {
	current := t.searches[partition]
	current.Holders, current.timesOutAt, current.hasAdvanced = current.Holders[1:], now+HolderTimeout, false
	t.subscribe(partition)
}

// TakeRequest returns the next poll of node. Subscriptions beyond wire.MaxSubscriptionCount wait for the one after it.
func (t *Tracker) TakeRequest(node model.NodeID) *wire.FeedRequest {
	request := &wire.FeedRequest{}
	for _, partition := range slices.Sorted(maps.Keys(t.unsent[node])) {
		if len(request.Subscriptions) == wire.MaxSubscriptionCount {
			return request
		}
		if delete(t.unsent[node], partition); t.findTarget(partition) != int(node) {
			continue
		}
		subscription := wire.FeedSubscription{Partition: partition, From: t.cursor.Positions[partition]}
		if current := t.searches[partition]; current != nil && len(current.Holders) > 0 {
			subscription.Shortage = &wire.FeedShortage{Through: current.Through, Ballot: current.Ballot}
		} else {
			subscription.AcceptsGap = current != nil
		}
		request.Subscriptions = append(request.Subscriptions, subscription)
	}
	delete(t.unsent, node)
	return request
}

// HandleResponse appends the events of response, and reports whether the cursor has advanced.
func (t *Tracker) HandleResponse(events []Event, node model.NodeID, response *wire.FeedResponse, now time.Duration) (_ []Event, hasAdvanced bool) {
	for index := range response.Results {
		result := &response.Results[index]
		partition := result.Partition
		if partition < t.first || partition >= t.end || t.findTarget(partition) != int(node) {
			continue
		} else if result.From != t.cursor.Positions[partition] {
			t.subscribe(partition)
			continue
		}
		events, t.cursor.Positions[partition], hasAdvanced = appendEvents(events, result), result.To, hasAdvanced || result.To != result.From
		t.updateSearch(result, now)
	}
	return events, hasAdvanced
}

func (t *Tracker) updateSearch(result *wire.FeedResult, now time.Duration) {
	partition := result.Partition
	switch current := t.searches[partition]; {
	case current == nil || len(current.Holders) == 0:
		if delete(t.searches, partition); result.Shortage == nil {
			return
		} else if result.Shortage.Through != 0 { // Otherwise the server has answered its earlier subscription as a holder.
			t.searches[partition] = &search{FeedShortage: *result.Shortage, timesOutAt: now + HolderTimeout}
		}
		t.subscribe(partition)
	case result.Shortage == nil:
		current.timesOutAt, current.hasAdvanced = now+HolderTimeout, true
	case current.hasAdvanced: // The server, or a holder that lacked the earlier entries, may have the next ones.
		delete(t.searches, partition)
		t.subscribe(partition)
	default:
		t.skipHolder(partition, now)
	}
}
