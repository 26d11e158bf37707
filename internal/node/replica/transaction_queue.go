package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// transactionTimeSlice is the time after which an iteration of the event loop starts no further transaction.
	transactionTimeSlice = 20 * time.Millisecond
	// After such an iteration, transactions pause for the time that they have taken, divided by transactionPauseDivisor.
	transactionPauseDivisor = 4
	// maxTransactionWait is the time in the queue after which a transaction is refused.
	maxTransactionWait = time.Second
)

// busyLoopRefusal lacks wire.Response.Overloaded, which would shrink the client's window for plain commands too.
var busyLoopRefusal = wire.Response{Status: wire.StatusTryAgain, Detail: "the node is overloaded: transactions take all of its CPU time"}

// transactionQueue shares a node's event loop between transactions and the messages that keep its leases.
type transactionQueue struct {
	// usedTime is what the runs of this iteration have taken.
	usedTime time.Duration
	waiting  []waitingTransaction
	// isResuming is set while the first of waiting continues.
	isResuming, isTimerSet bool
}

// waitingTransaction gets one call of resume, which tells whether it has waited for maxTransactionWait.
type waitingTransaction struct {
	queuedAt time.Duration
	resume   func(isLate bool)
}

// isBusy reports whether a transaction must call queueTransaction instead of running.
func (q *transactionQueue) isBusy() bool {
	return !q.isResuming && (len(q.waiting) > 0 || q.usedTime >= transactionTimeSlice)
}

// mayOutlast reports whether the wait of a new transaction may end too close to timesOutAt, so that a write would end as unknown.
func (q *transactionQueue) mayOutlast(now, timesOutAt time.Duration) bool {
	return len(q.waiting) > 0 && timesOutAt-now < 2*(now-q.waiting[0].queuedAt)
}

func (e *Environment) queueTransaction(resume func(isLate bool)) {
	e.transactions.waiting = append(e.transactions.waiting, waitingTransaction{e.Now(), resume})
}

// ScheduleTransactions ends an iteration of the event loop.
func (e *Environment) ScheduleTransactions() {
	q := &e.transactions
	if len(q.waiting) > 0 && !q.isTimerSet {
		q.isTimerSet = true
		e.RunAfter(q.usedTime/transactionPauseDivisor, e.resumeTransactions)
	}
	q.usedTime = 0
}

func (e *Environment) resumeTransactions() {
	q := &e.transactions
	for q.isResuming = true; len(q.waiting) > 0 && q.usedTime < transactionTimeSlice; {
		first := q.waiting[0]
		q.waiting[0], q.waiting = waitingTransaction{}, q.waiting[1:]
		first.resume(e.Now()-first.queuedAt >= maxTransactionWait)
	}
	q.isResuming, q.isTimerSet = false, false
}
