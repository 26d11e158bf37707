package meta

import (
	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// GetHistory returns a partition's stored events.
func (l *Leader) GetHistory(partition proto.PartitionID) admin.History {
	history := admin.History{
		Partition: partition, Events: []admin.Event{}, Seals: []admin.Event{},
		Approvals: []admin.Event{}, DropHistory: l.getDropHistory(partition, 0),
	}
	for _, stored := range l.state.Partitions[partition].GetEvents() {
		event := l.describeEvent(&stored)
		history.Events = append(history.Events, event)
		if event.RecoveryPoint != nil {
			history.Seals = append(history.Seals, event)
		}
		if stored.Kind == EventApproval {
			history.Approvals = append(history.Approvals, event)
		}
	}
	return history
}

// getDropHistory returns the changes of a partition's write set: the newest limit, or all if that is 0.
func (l *Leader) getDropHistory(partition proto.PartitionID, limit int) []admin.Event {
	var changes []*Event
	history := l.state.Partitions[partition].GetEvents()
	for index := range history {
		if kind := history[index].Kind; kind == EventOpen || kind == EventDrop || kind == EventAdd {
			changes = append(changes, &history[index])
		}
	}
	if limit > 0 {
		changes = changes[max(0, len(changes)-limit):]
	}
	events := make([]admin.Event, len(changes))
	for index, change := range changes {
		events[index] = l.describeEvent(change)
	}
	return events
}

func (l *Leader) describeEvent(stored *Event) admin.Event {
	event := admin.Event{
		Epoch: stored.Epoch, Ballot: stored.Ballot, Time: toTime(stored.Time), Kind: stored.Kind.String(), Reason: stored.Reason,
		Dropped: l.getNodeNames(stored.Dropped), WriteSet: l.getNodeNames(stored.WriteSet), Operator: stored.Operator,
	}
	if stored.Kind != EventSeal && stored.Kind != EventApproval {
		event.Primary = l.GetNodeName(stored.Server)
		return event
	}
	event.Rule, event.Evidence = stored.Rule, describeSurvivors(stored.Evidence, l.GetNodeName)
	event.Loss = describeLoss(stored.Loss, stored.Point)
	if stored.Loss == nil || stored.Loss.First != 0 {
		event.RecoveryPoint = new(toPoint(stored.Point))
	}
	return event
}
