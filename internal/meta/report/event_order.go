package report

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
)

// maxEventSkew is how far the time of an event may precede an earlier time of its partition although no clock has gone back.
const maxEventSkew = int64(3 * time.Second)

// countEventsBefore returns how many events of history are known to precede since. An event whose time is below that of an earlier
// event, or of the writes that it gives up, was dated by clocks that may have been behind. Only a later event can bound it.
func countEventsBefore(history []metastate.Event, since time.Time) (count int) {
	var highest int64
	for index := range history {
		event := &history[index]
		if highest = max(highest, event.Time); event.Loss != nil {
			highest = max(highest, event.Loss.FromTime)
			if event.Loss.ToTime == api.UnboundedTime { // A window whose times contradicted each other keeps the later one here.
				highest = max(highest, event.Loss.LikelyToTime)
			}
		}
		if event.Time >= highest-maxEventSkew && ToTime(event.Time).Before(since) {
			count = index + 1
		}
	}
	return count
}
