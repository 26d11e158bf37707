package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	minLearnerWindow, maxLearnerWindow = 8 << 10, 256 << 10
	// A round trip shows a queue if it exceeds 3/2 of the shortest one by maxQueueDelay.
	maxQueueDelay = 10 * time.Millisecond
)

// learnerWindow bounds the bytes of entries in flight to one learner. A returning node is a learner of all its partitions at
// once, and fixed windows would queue on its link ahead of the writes of those that it has joined already. So the window
// starts small, and grows only while the round trip does not (journal/dark-site.md). The zero value is ready for use.
type learnerWindow struct {
	size int64
	// sampled is the decree whose round trip began at sampledAt, or 0.
	sampled              model.Decree
	sampledAt, minSample time.Duration
}

func (w *learnerWindow) getSize() int64 { return max(w.size, minLearnerWindow) }

// startSample follows the sending of the entries up to sent.
func (w *learnerWindow) startSample(sent model.Decree, now time.Duration) {
	if w.sampled == 0 || sent < w.sampled {
		w.sampled, w.sampledAt = sent, now
	}
}

// endSample follows an acknowledgement of the entries up to prepared.
func (w *learnerWindow) endSample(prepared model.Decree, now time.Duration) {
	if w.sampled == 0 || prepared < w.sampled {
		return
	}
	sample := now - w.sampledAt
	if w.sampled = 0; w.minSample == 0 || sample < w.minSample {
		w.minSample = sample
	}
	if sample <= w.minSample*3/2+maxQueueDelay {
		w.size = min(2*w.getSize(), maxLearnerWindow)
	} else {
		w.size = w.getSize() * 3 / 4
	}
}
