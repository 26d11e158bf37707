package reconstruction

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// retryInterval is the period at which a survey repeats an unanswered request.
const retryInterval = time.Second

// unfencedFailure is the disk.failure of a node that may still accept entries of the replaced service.
const unfencedFailure = "it has not synced the new epoch"

// timeoutFailure is the disk.failure of a node that has not answered a request for its log within replyTimeout.
const timeoutFailure = "it has not sent its part of the log"

// survey asks each node for its dump and then for its listing, which thus has every entry that it accepted before epoch.
type survey struct {
	network Network
	// epoch is synced by each node before it answers, unless it is zero.
	epoch     model.ServiceEpoch
	startedAt time.Duration
	requests  map[string]*surveyRequest
}

// surveyRequest is the exchange on one connection, so both answers come from one run.
type surveyRequest struct {
	connection, id uint64
	retryAt        time.Duration
	// disk is nil before the dump.
	disk       *disk
	isComplete bool
}

func newSurvey(network Network, epoch model.ServiceEpoch, now time.Duration) *survey {
	return &survey{network: network, epoch: epoch, startedAt: now, requests: make(map[string]*surveyRequest)}
}

// advance asks the connected nodes, and reports whether each has answered or timed out.
func (s *survey) advance(now time.Duration) (isComplete bool) {
	isComplete = true
	connections := s.network.GetConnections()
	for _, name := range slices.Sorted(maps.Keys(connections)) {
		request := s.requests[name]
		if connections[name] == 0 || request != nil && request.isComplete {
			continue
		}
		if request == nil || request.connection != connections[name] {
			request = &surveyRequest{connection: connections[name], id: s.network.NewReplyID()}
			s.requests[name] = request
		}
		if isComplete = false; now >= request.retryAt {
			request.retryAt = now + retryInterval
			s.sendRequest(request)
		}
	}
	return isComplete || now >= s.startedAt+replyTimeout
}

func (s *survey) sendRequest(request *surveyRequest) {
	if request.disk == nil {
		s.network.SendNode(request.connection, &wire.Task{ID: request.id, Kind: wire.TaskDumpRecords, Name: wire.DumpWithLineage, Epoch: s.epoch})
	} else {
		s.network.SendNode(request.connection, &wire.HeldLogRequest{ID: request.id})
	}
}

// handleReply reports whether message, from the named node, answers the survey.
func (s *survey) handleReply(name string, message wire.Message) bool {
	request := s.requests[name]
	if request == nil || request.isComplete {
		return false
	}
	if reply, isDump := message.(*wire.TaskReply); isDump && reply.ID == request.id && reply.Dump != nil {
		request.disk = &disk{name: name, RecordDump: reply.Dump}
		if s.epoch.IsAfter(reply.Dump.Disk.Epoch) {
			request.disk.failure = unfencedFailure
		}
		s.sendRequest(request)
		return true
	}
	if reply, isListing := message.(*wire.HeldLogReply); isListing && reply.ID == request.id && request.disk != nil {
		request.disk.listing, request.disk.failure, request.isComplete = *cmp.Or(reply.Listing, &wire.HeldLogListing{}), cmp.Or(request.disk.failure, reply.Failure), true
		return true
	}
	return false
}

// listDisks returns the disks that have sent their dumps, by name.
func (s *survey) listDisks() map[string]*disk {
	disks := make(map[string]*disk)
	for name, request := range s.requests {
		if request.isComplete {
			disks[name] = request.disk
		} else if request.disk != nil {
			disks[name] = &disk{name: name, RecordDump: request.disk.RecordDump, failure: timeoutFailure}
		}
	}
	return disks
}
