package meta

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// handleLimitRequest keeps the newest of sender's requests for a decree limit. While only limits are in flight, it
// proposes a further one at once, so that the writes of a burst do not wait for two commits.
func (l *Leader) handleLimitRequest(record *model.Record, sender *model.Copy, request wire.ChangeRequest) {
	state := &l.partitions[record.Partition]
	request.Node, request.Since = sender.Node, sender.Since
	switch known := state.FindRequest(wire.ChangeLimit, sender); {
	case known == nil:
		state.Requests = append(state.Requests, planner.Request{ChangeRequest: request, ReceivedAt: l.now})
	case cmp.Or(cmp.Compare(request.LimitRevision, known.LimitRevision), cmp.Compare(request.Decree, known.Decree)) > 0:
		known.ChangeRequest = request
	default:
		return
	}
	if state.limitCount > 0 {
		l.proposeLimit(record.Partition)
	} else {
		l.markDirty(record.Partition)
	}
}

// proposeLimit proposes the decree limit that the primary asks for, unless the record has it.
func (l *Leader) proposeLimit(partition model.PartitionID) {
	state := &l.partitions[partition]
	if change := state.FindLimitChange(l.getRecord(partition)); change != nil {
		state.proposed, state.limitCount, l.command.Limits = true, state.limitCount+1, append(l.command.Limits, *change)
	}
}

// handleLimitChanged sends an applied limit to the primary. No other copy needs it.
func (l *Leader) handleLimitChanged(partition model.PartitionID) {
	state := &l.partitions[partition]
	state.limitCount--
	state.proposed = state.limitCount > 0
	l.markDirty(partition)
	if server := l.getRecord(partition).FindServer(); server != nil {
		l.scheduleRecord(l.getSession(server.Node), partition)
	}
}
