package replay

import "github.com/pinecrest-freight/salvor/internal/model"

// A write between two approvals may have kept or extended a value that lacks a write which the first approval has lost. A log has such a
// command, unless it is a plain expiry. That and the record of a checkpoint have only the result, which must not replace the older write.

const outdatedResultReason = "its value builds on one that lacks a write which an earlier approval has lost"

// predatesWrite reports whether the value of c was assigned before older, which another approval has lost.
func (c *candidate) predatesWrite(older *candidate) bool {
	return c.ValueBelow != 0 && older.loss != c.loss && c.ValueBelow <= older.order.Decree && older.order.Decree < c.order.Decree
}

// withholdOutdatedResults applies predatesWrite to transactions, which are in order.
func withholdOutdatedResults(transactions []*lostTransaction) {
	lastWrites := map[string][]*candidate{} // One for each approval.
	for _, t := range transactions {
		for _, key := range t.keys {
			writes := lastWrites[string(key)]
			for _, older := range writes {
				if t.predatesWrite(older) {
					t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, outdatedResultReason)
				}
			}
			if len(writes) > 0 && writes[len(writes)-1].loss == t.loss {
				writes = writes[:len(writes)-1]
			}
			lastWrites[string(key)] = append(writes, &t.candidate)
		}
	}
}
