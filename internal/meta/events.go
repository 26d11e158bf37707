package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// eventsPerPage is the number of events after which a page ends. It bounds one request's time on the event loop.
const eventsPerPage = 50_000

// ListEvents condenses the histories from query.FirstPartition on into one group for each second, kind and rule.
func (l *Leader) ListEvents(query admin.EventQuery) admin.EventPage {
	type groupKey struct {
		second int64
		kind   EventKind
		rule   string
	}
	page := admin.EventPage{Groups: []admin.EventGroup{}, Approvals: []admin.Approval{}}
	groupIndexes, eventCount := map[groupKey]int{}, 0
	for partition := query.FirstPartition; partition < proto.PartitionID(len(l.partitions)); partition++ {
		if eventCount >= eventsPerPage {
			page.NextPartition = &partition
			break
		}
		history := l.state.Partitions[partition].GetEvents()
		eventCount += len(history)
		for index := range history {
			event, eventTime := &history[index], toTime(history[index].Time)
			if eventTime.Before(query.Since) {
				continue
			}
			if event.Kind == EventApproval {
				page.Approvals = append(page.Approvals, admin.Approval{Partition: partition, Event: l.describeEvent(event)})
			}
			key := groupKey{event.Time / int64(time.Second), event.Kind, event.Rule}
			if _, exists := groupIndexes[key]; !exists {
				groupIndexes[key], page.Groups = len(page.Groups), append(page.Groups, admin.EventGroup{})
			}
			page.Groups[groupIndexes[key]].Add(admin.EventGroup{
				Kind: event.Kind.String(), Rule: event.Rule, Count: 1, First: eventTime, Last: eventTime,
				Dropped: l.getNodeNames(event.Dropped), Partition: partition, Reason: event.Reason,
			})
		}
	}
	return page
}
