package report

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// eventsPerPage is the number of events after which a page ends. It bounds one request's time on the event loop.
const eventsPerPage = 50_000

// ListEvents condenses the histories from query.FirstPartition on into one group for each second, kind and rule.
func (r Reporter) ListEvents(query api.EventQuery) api.EventPage {
	type groupKey struct {
		second int64
		kind   metastate.EventKind
		rule   string
	}
	page := api.EventPage{Groups: []api.EventGroup{}, Approvals: []api.Approval{}}
	lineage := r.GetLineage()
	groupIndexes, eventCount := map[groupKey]int{}, 0
	for partition := query.FirstPartition; partition < model.PartitionID(len(r.source.GetState().Partitions)); partition++ {
		if eventCount >= eventsPerPage {
			page.NextPartition = &partition
			break
		}
		history := r.source.GetState().Partitions[partition].GetEvents()
		eventCount += len(history)
		if query.IncludesSeals {
			page.Seals = appendProvenSeals(page.Seals, r.source.GetState().Partitions[partition].Record)
		}
		missing := findMissingReports(r.source.GetState(), partition, history, lineage.RebuildBallot)
		if restored := describeRestoredHistory(r.source.GetState(), partition, history, lineage.Ballots); restored != nil {
			if !restored.Time.Before(query.Since) {
				page.Restores = append(page.Restores, *restored)
				eventCount += len(restored.OwnBallots) + len(restored.SourceBallots)
			}
			if missing != nil && missing.Before.Before(restored.Time) && !missing.Before.IsZero() {
				missing.Before = restored.Time // The source's approvals may be later than the new cluster's first event.
			}
		}
		if missing != nil && (missing.Before.IsZero() || missing.Before.After(query.Since)) {
			page.MissingReports = append(page.MissingReports, *missing)
		}
		earlierCount := countEventsBefore(history, query.Since)
		for index := range history {
			event, eventTime := &history[index], ToTime(history[index].Time)
			hasLaterWrite := event.Loss != nil && event.Loss.ReturnedToTime != 0 && !ToTime(event.Loss.ReturnedToTime).Before(query.Since)
			if !hasLaterWrite && eventTime.Before(query.Since) && (index < earlierCount || event.Kind != metastate.EventApproval) {
				continue
			}
			if event.Kind == metastate.EventApproval {
				approval := api.Approval{Partition: partition, Event: r.describeEvent(partition, event)}
				approval.EndedRanges = listEndedRanges(r.source.GetState().Partitions[partition].Record, event)
				if page.Approvals = append(page.Approvals, approval); approval.Loss != nil {
					eventCount += len(approval.Loss.OwnBallots) + len(approval.Loss.OmittedBallots)
				}
			}
			key := groupKey{event.Time / int64(time.Second), event.Kind, event.Rule}
			if _, exists := groupIndexes[key]; !exists {
				groupIndexes[key], page.Groups = len(page.Groups), append(page.Groups, api.EventGroup{})
			}
			page.Groups[groupIndexes[key]].Add(api.EventGroup{
				Kind: event.Kind.String(), Rule: event.Rule, Count: 1, First: eventTime, Last: eventTime,
				Dropped: r.GetNodeNames(event.Dropped), Partition: partition, Reason: event.Reason,
			})
		}
	}
	return page
}

// listEndedRanges returns api.Approval.EndedRanges. A record keeps each deleted block, and a summary does not name its blocks.
func listEndedRanges(record *model.Record, approval *metastate.Event) []api.KeyRange {
	if approval.Loss == nil || record == nil || record.Rebuilt || approval.CountSummarizedBlocks() > 0 {
		return nil
	}
	return DescribeBlocks(slices.DeleteFunc(slices.Clone(approval.Loss.Blocks), record.IsAccepted))
}
