// Package feedsource is a node's side of the change feed: it answers the polls of consumers from the committed entries of its
// replicas, and retains the entries that checkpoints replace.
//
// A poll reads the replicas on a timer, so the write path has no hook. A consumer has at most one response in flight, and
// pins no entry.
package feedsource

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// readInterval separates the reads for one connection, unless the last one has filled its response.
	readInterval = 10 * time.Millisecond
	// With many consumers, each connection and each subscription add to that interval: about ten times what their reads take of the event
	// loop. maxReadInterval stays below the time for which a consumer waits for a holder.
	sessionDelay, subscriptionDelay, maxReadInterval = 50 * time.Microsecond, 2 * time.Microsecond, 4 * time.Second
	// pollTimeout is the time after which the next read of a poll sends an empty response.
	pollTimeout = 100 * time.Millisecond
	// A response ends with the entry that reaches maxResponseSize. resultSize approximates a result without its entries.
	maxResponseSize = 512 << 10
	resultSize      = 128
)

// Host is the node.
type Host interface {
	Now() time.Duration
	RunAfter(delay time.Duration, callback func())
	SendClient(connection uint64, message wire.Message)
	HasLease() bool
	// FindFeedReplica returns nil if the node is out of service, or has no usable copy of partition.
	FindFeedReplica(partition model.PartitionID) *replica.Replica
}

// session is the state of one consumer's connection.
type session struct {
	connection    uint64
	subscriptions []wire.FeedSubscription
	indexes       map[model.PartitionID]int
	// nextIndex is the subscription that the next read begins with, so that a busy one starves no other.
	nextIndex int
	// readAt is the earliest time of the next read.
	readAt time.Duration
	// timesOutAt is 0 unless a poll is pending.
	timesOutAt time.Duration
}

// Source serves the consumers of one node.
type Source struct {
	Retention Retention
	host      Host
	node      *model.NodeID
	sessions  map[uint64]*session
	// subscriptionCount is the sum over sessions.
	subscriptionCount int
}

// New returns a Source without consumers. node may change until the node has registered.
func New(host Host, node *model.NodeID) *Source {
	return &Source{host: host, node: node, sessions: make(map[uint64]*session)}
}

// HandleRequest starts a poll of connection.
func (s *Source) HandleRequest(connection uint64, request *wire.FeedRequest, partitionCount int) {
	current := s.sessions[connection]
	if current == nil {
		current = &session{connection: connection, indexes: make(map[model.PartitionID]int)}
		s.sessions[connection] = current
	}
	for _, subscription := range request.Subscriptions {
		if int64(subscription.Partition) >= int64(partitionCount) {
			s.host.SendClient(connection, &wire.FeedResponse{
				Error: fmt.Sprintf("partition %d does not exist: the cluster has %d", subscription.Partition, partitionCount),
			})
			return
		}
		s.subscriptionCount -= len(current.subscriptions)
		current.putSubscription(subscription)
		s.subscriptionCount += len(current.subscriptions)
	}
	if now := s.host.Now(); current.timesOutAt == 0 {
		current.timesOutAt = now + pollTimeout
		s.host.RunAfter(max(0, current.readAt-now), func() { s.continuePoll(current) })
	}
}

// CloseSession forgets the subscriptions of connection.
func (s *Source) CloseSession(connection uint64) {
	if current := s.sessions[connection]; current != nil {
		s.subscriptionCount -= len(current.subscriptions)
		delete(s.sessions, connection)
	}
}

// getReadInterval bounds the share of the event loop that consumers take once they have caught up.
func (s *Source) getReadInterval() time.Duration {
	interval := time.Duration(len(s.sessions))*sessionDelay + time.Duration(s.subscriptionCount)*subscriptionDelay
	return min(max(interval, readInterval), maxReadInterval)
}

func (s *session) putSubscription(subscription wire.FeedSubscription) {
	if subscription.Shortage != nil {
		subscription.Shortage.Holders = nil
	}
	if index, exists := s.indexes[subscription.Partition]; exists {
		s.subscriptions[index] = subscription
	} else {
		s.indexes[subscription.Partition], s.subscriptions = len(s.subscriptions), append(s.subscriptions, subscription)
	}
}

func (s *session) removeSubscription(partition model.PartitionID) {
	index, last := s.indexes[partition], len(s.subscriptions)-1
	s.subscriptions[index], s.indexes[s.subscriptions[last].Partition] = s.subscriptions[last], index
	s.subscriptions = slices.Delete(s.subscriptions, last, last+1)
	delete(s.indexes, partition)
}

func (s *Source) continuePoll(current *session) {
	if s.sessions[current.connection] != current {
		return
	}
	now := s.host.Now()
	results, isFull := s.readSubscriptions(current)
	if current.readAt = now + s.getReadInterval(); isFull {
		current.readAt = now
	}
	if len(results) == 0 && now < current.timesOutAt {
		s.host.RunAfter(s.getReadInterval(), func() { s.continuePoll(current) })
		return
	}
	current.timesOutAt = 0
	s.host.SendClient(current.connection, &wire.FeedResponse{Results: results})
}

func (s *Source) readSubscriptions(current *session) (results []wire.FeedResult, isFull bool) {
	remainingSize, hasLease := int64(maxResponseSize), s.host.HasLease()
	for count := len(current.subscriptions); count > 0 && remainingSize > 0; count-- {
		index := current.nextIndex % len(current.subscriptions)
		subscription := &current.subscriptions[index]
		read := reader{result: wire.FeedResult{Partition: subscription.Partition, From: subscription.From, To: subscription.From}, remainingSize: remainingSize}
		s.readSubscription(&read, subscription, hasLease)
		if current.nextIndex = index + 1; read.result.To != read.result.From || read.result.Shortage != nil {
			results, remainingSize = append(results, read.result), read.remainingSize-resultSize
			subscription.From, subscription.AcceptsGap = read.result.To, false
		}
	}
	for index := range results {
		if results[index].Shortage != nil {
			current.removeSubscription(results[index].Partition)
			s.subscriptionCount--
		}
	}
	return results, remainingSize <= 0
}

// readSubscription leaves the result unchanged while the node lacks the role that subscription needs.
func (s *Source) readSubscription(read *reader, subscription *wire.FeedSubscription, hasLease bool) {
	r := s.host.FindFeedReplica(subscription.Partition)
	if r == nil || r.GetRecord() == nil {
		return
	}
	read.history = history{r.GetRecord(), r.GetManifest(), r.GetCommittedEntries(), s.Retention.byPartition[subscription.Partition]}
	switch shortage := subscription.Shortage; {
	case shortage == nil && r.AnswersReads():
		read.readAsServer(serverState{*s.node, r.GetLastDecree(), hasLease, r.GetLossState().RestoreFence}, subscription.AcceptsGap)
	case shortage != nil && r.GetRole() != model.RoleNone && read.record.Ballot >= shortage.Ballot:
		if !r.GetRole().IsMember() {
			read.entries = nil // Its committed point may belong to another history.
		}
		read.readAsHolder(shortage)
	}
}
