package partitions

import (
	"container/heap"
	"iter"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// timerQueue groups partitions by deadline, since those of one flush share theirs.
type timerQueue struct {
	deadlines  deadlineHeap
	partitions map[time.Duration][]model.PartitionID
}

func (q *timerQueue) addTimer(deadline time.Duration, partition model.PartitionID) {
	if q.partitions == nil {
		q.partitions = make(map[time.Duration][]model.PartitionID)
	}
	group := q.partitions[deadline]
	if group == nil {
		heap.Push(&q.deadlines, deadline)
	}
	q.partitions[deadline] = append(group, partition)
}

// takeExpired removes the timers up to now, and yields them in order. The caller consumes all.
func (q *timerQueue) takeExpired(now time.Duration) iter.Seq2[time.Duration, model.PartitionID] {
	return func(yield func(time.Duration, model.PartitionID) bool) {
		for len(q.deadlines) > 0 && q.deadlines[0] <= now {
			deadline := heap.Pop(&q.deadlines).(time.Duration)
			for _, partition := range q.partitions[deadline] {
				yield(deadline, partition)
			}
			delete(q.partitions, deadline)
		}
	}
}

// deadlineHeap implements heap.Interface.
type deadlineHeap []time.Duration

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(a, b int) bool { return h[a] < h[b] }
func (h deadlineHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *deadlineHeap) Push(element any)  { *h = append(*h, element.(time.Duration)) }

func (h *deadlineHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
