package report

import (
	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// GetHistory returns a partition's stored events.
func (r Reporter) GetHistory(partition model.PartitionID) api.History {
	history := api.History{
		Partition: partition, Events: []api.Event{}, Seals: []api.Event{},
		Approvals: []api.Event{}, DropHistory: r.GetDropHistory(partition, 0), Donations: []api.Donation{},
	}
	events := r.source.GetState().Partitions[partition].GetEvents()
	history.MissingReports = findMissingReports(r.source.GetState(), partition, events, r.GetLineage().RebuildBallot)
	for _, stored := range events {
		event := r.describeEvent(partition, &stored)
		history.Events = append(history.Events, event)
		if event.RecoveryPoint != nil {
			history.Seals = append(history.Seals, event)
		}
		if stored.Kind == metastate.EventApproval {
			history.Approvals = append(history.Approvals, event)
		}
	}
	for _, stored := range r.source.GetState().Partitions[partition].Donations {
		history.Donations = append(history.Donations, api.Donation{
			Time: ToTime(stored.Time), Data: stored.DescribeData(),
			Donor: r.source.GetNodeName(stored.Donor), Receiver: r.source.GetNodeName(stored.Receiver),
		})
	}
	return history
}

// GetDropHistory returns the changes of a partition's write set: the newest limit, or all if that is 0.
func (r Reporter) GetDropHistory(partition model.PartitionID, limit int) []api.Event {
	var changes []*metastate.Event
	history := r.source.GetState().Partitions[partition].GetEvents()
	for index := range history {
		if kind := history[index].Kind; kind == metastate.EventOpen || kind == metastate.EventDrop || kind == metastate.EventAdd {
			changes = append(changes, &history[index])
		}
	}
	if limit > 0 {
		changes = changes[max(0, len(changes)-limit):]
	}
	events := make([]api.Event, len(changes))
	for index, change := range changes {
		events[index] = r.describeEvent(partition, change)
	}
	return events
}

func (r Reporter) describeEvent(partition model.PartitionID, stored *metastate.Event) api.Event {
	event := api.Event{
		Epoch: stored.Epoch, Ballot: stored.Ballot, Time: ToTime(stored.Time), Kind: stored.Kind.String(), Reason: stored.Reason,
		Dropped: r.GetNodeNames(stored.Dropped), WriteSet: r.GetNodeNames(stored.WriteSet), Operator: stored.Operator,
	}
	if stored.Kind != metastate.EventSeal && stored.Kind != metastate.EventApproval {
		event.Primary = r.source.GetNodeName(stored.Server)
		return event
	}
	event.Rule, event.Evidence = stored.Rule, describeSurvivors(stored.Evidence, r.source.GetNodeName)
	event.Loss = r.addOwnBallots(r.source.GetState().Partitions[partition].Record, DescribeLoss(stored.Loss, stored.Point), stored.Ballot)
	if stored.Loss == nil || stored.Loss.First != 0 && stored.Loss.LastBallot == 0 {
		event.RecoveryPoint = new(ToPoint(stored.Point))
	}
	return event
}
