package credentials

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// FilterFeedResponse removes the changes of keys that are not permitted, and each bound of a key range that is such a key.
func (l *Limits) FilterFeedResponse(response *wire.FeedResponse) {
	for index := range response.Results {
		result := &response.Results[index]
		result.Changes = slices.DeleteFunc(result.Changes, func(change wire.FeedChange) bool { return !l.permitsKey(change.Key) })
		for _, notice := range result.Notices {
			for rangeIndex := range notice.KeyRanges {
				keys := &notice.KeyRanges[rangeIndex]
				if !l.permitsKey(keys.Start) {
					keys.Start = nil
				}
				if !l.permitsKey(keys.End) {
					keys.End = nil
				}
			}
		}
	}
}
