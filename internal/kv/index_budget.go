package kv

// An index of the log is built when a request first needs it, and the log may have millions of operations by then. So all
// indexes of a node share a budget, which is renewed only in a later iteration of the event loop.

// minIndexedCount is the number of operations that an index which was current may add beyond the budget. So the requests of other
// partitions do not wait for a long log.
const minIndexedCount = 256

type indexBudget struct {
	usedCount int
	waiting   []func()
}

// IndexProgress is the state of one index for ExtendIndex.
type IndexProgress struct{ isBehind bool }

// ExtendIndex calls extend, which adds entries until it has reached limit operations, and returns their count. If ExtendIndex
// returns false, the index lacks entries, and the caller continues with AwaitIndexBudget.
func (e *Environment) ExtendIndex(progress *IndexProgress, extend func(limit int) (count int, isCurrent bool)) bool {
	limit := maxIndexedCount - e.indexes.usedCount
	if !progress.isBehind {
		limit = max(limit, minIndexedCount)
	}
	count, isCurrent := extend(limit)
	e.indexes.usedCount, progress.isBehind = min(e.indexes.usedCount+count, maxIndexedCount), !isCurrent
	return isCurrent
}

// AwaitIndexBudget calls resume in a later iteration of the event loop.
func (e *Environment) AwaitIndexBudget(resume func()) {
	if e.indexes.waiting = append(e.indexes.waiting, resume); len(e.indexes.waiting) > 1 {
		return
	}
	e.Tables.Host.RunAfter(0, func() {
		waiting := e.indexes.waiting
		e.indexes = indexBudget{}
		for _, resume := range waiting {
			resume()
		}
	})
}
