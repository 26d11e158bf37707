package load

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const resendInterval = time.Millisecond

// Backlog holds the workload's puts, deletes and transactions that were not acknowledged. Each resend is a new operation of the history.
type Backlog struct {
	session *Session
	keyMap  model.KeyMap

	mutex sync.Mutex
	// queues is indexed by partition, so that an unwritable partition delays no other.
	queues    []resendQueue
	nextIndex int
	// remainingCount counts the writes that are queued or in flight.
	remainingCount   int
	acknowledgeTimes []time.Time
}

type resendQueue struct {
	writes []retainedWrite
	// retryTime is nonzero while the partition is dead or read-only. It then gets one write in each retryInterval.
	retryTime int64
}

type retainedWrite struct {
	key  string
	kind history.Kind
	// value is the idempotency ID of a transaction.
	value history.ValueID
}

func newRetainedWrite(current *call) retainedWrite {
	return retainedWrite{current.Key, current.Kind, current.Value}
}

func (w retainedWrite) newOperation() history.Operation {
	return history.Operation{Key: w.key, Kind: w.kind, Value: w.value}
}

// RetainFailedWrites makes Run add its failed writes to the result, until Resend returns.
func (s *Session) RetainFailedWrites(keyMap model.KeyMap) *Backlog {
	backlog := &Backlog{session: s, keyMap: keyMap, queues: make([]resendQueue, keyMap.PartitionCount)}
	s.backlog.Store(backlog)
	return backlog
}

func (b *Backlog) getQueue(key string) *resendQueue {
	return &b.queues[b.keyMap.FindPartition([]byte(key))]
}

// retainIfFailed accepts a nil receiver.
func (b *Backlog) retainIfFailed(current *call) {
	if b == nil || current.err == nil || !current.Kind.IsWrite() || current.conditionalKey != nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.getQueue(current.Key)
	queue.writes = append(queue.writes, newRetainedWrite(current))
	b.remainingCount++
}

func (b *Backlog) handleResendResult(current *call) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.getQueue(current.Key)
	if current.err == nil {
		queue.retryTime, b.acknowledgeTimes = 0, append(b.acknowledgeTimes, time.Now())
		b.remainingCount--
		return
	}
	queue.writes = append(queue.writes, newRetainedWrite(current))
	if errors.Is(current.err, client.ErrUnavailable) || errors.Is(current.err, client.ErrReadOnly) {
		queue.retryTime = current.Return + int64(retryInterval)
	}
}

// takeWrites returns at most count writes, from the partitions in turn.
func (b *Backlog) takeWrites(count int, now int64) (calls []call) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for skippedCount := 0; len(calls) < count && skippedCount < len(b.queues); b.nextIndex = (b.nextIndex + 1) % len(b.queues) {
		queue := &b.queues[b.nextIndex]
		if len(queue.writes) == 0 || now < queue.retryTime {
			skippedCount++
			continue
		}
		if queue.retryTime != 0 {
			queue.retryTime = now + int64(retryInterval)
		}
		calls = append(calls, call{Operation: queue.writes[0].newOperation()})
		queue.writes, skippedCount = queue.writes[1:], 0
	}
	return calls
}

// Resend sends up to rate writes per second until ctx ends. It does not wait for results in between.
func (b *Backlog) Resend(ctx context.Context, rate float64) error {
	sender := b.session.newSender(0, b.handleResendResult)
	for start, scheduledCount := time.Now(), 0; sleep.ForDuration(ctx, resendInterval) == nil; {
		dueCount := int(time.Since(start).Seconds()*rate) - scheduledCount
		scheduledCount += dueCount
		if err := sender.sendBatch(b.takeWrites(dueCount, history.GetTime())); err != nil {
			return cmp.Or(sender.waitForResults(), err)
		}
	}
	b.session.backlog.Store(nil)
	return sender.waitForResults()
}

// CountRemaining returns the number of writes without an acknowledgement.
func (b *Backlog) CountRemaining() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.remainingCount
}

// ListAcknowledgeTimes returns the time of each acknowledged resend, in order.
func (b *Backlog) ListAcknowledgeTimes() []time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.acknowledgeTimes)
}
