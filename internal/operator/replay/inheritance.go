package replay

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A write between two approvals may have kept a value or an expiry that lacks a write which the first approval has lost. A log has such a
// command, unless it is a plain write. That and the record of a checkpoint have only the result, which must not replace the older write.

const outdatedResultReason = "it has kept a value or an expiry that lacks a write which an earlier approval has lost"

// predatesWrite reports whether the value or the expiry of c was assigned before older, which another approval has lost.
func (c *candidate) predatesWrite(older *candidate) bool {
	return c.skipsWrite(c.ValueBelow, older) || c.skipsWrite(c.ExpiryBelow, older)
}

// skipsWrite is predatesWrite for what c has kept from below the decree assignedBelow, which may be 0.
func (c *candidate) skipsWrite(assignedBelow model.Decree, older *candidate) bool {
	return assignedBelow != 0 && older.loss != c.loss && assignedBelow <= older.order.Decree && older.order.Decree < c.order.Decree
}

// precedesLoss reports whether what c has kept from below the decree assignedBelow, which may be 0, is older than the writes of its loss.
func (c *candidate) precedesLoss(assignedBelow model.Decree) bool {
	return assignedBelow != 0 && assignedBelow <= c.loss.FirstDecree
}

// mayReviveString reports whether t has kept the expiry of the string key, and older may leave one. If that has passed, the commands of t
// would create the key without any.
func (t *lostTransaction) mayReviveString(key api.Text, older *lostTransaction) bool {
	keepsExpiry := slices.ContainsFunc(t.results, func(result api.QuarantinedWrite) bool {
		return string(result.Key) == string(key) && result.Operation == api.OperationSet && t.skipsWrite(result.ExpiryBelow, &older.candidate)
	})
	return keepsExpiry && !slices.ContainsFunc(older.results, func(result api.QuarantinedWrite) bool {
		return string(result.Key) == string(key) && result.ExpiresAt == 0
	})
}

// hasSkippedExpiry reports whether the condition of an expiry or an import of key in t has failed on a state that lacks the write older.
func (t *lostTransaction) hasSkippedExpiry(key api.Text, older *lostTransaction) bool {
	return slices.Contains(t.expiryKeys, string(key)) && slices.ContainsFunc(t.results, func(result api.QuarantinedWrite) bool {
		return string(result.Key) == string(key) && t.skipsWrite(result.ExpiryBelow, &older.candidate)
	})
}

// markPredecessorsOfOtherLosses sets Replay.PrecedesOtherLoss in transactions, which are in order.
func markPredecessorsOfOtherLosses(transactions []*lostTransaction) {
	lastLosses := map[string]*api.Loss{}
	for _, t := range slices.Backward(transactions) {
		for _, key := range t.keys {
			if last, isKnown := lastLosses[string(key)]; !isKnown {
				lastLosses[string(key)] = t.loss
			} else if last != t.loss {
				t.request.Replay.PrecedesOtherLoss = true
			}
		}
	}
}

// withholdOutdatedResults applies predatesWrite to transactions, which are in order. It precedes addExpiries, which must not state an
// outdated expiry: the commands then keep the one that the older write leaves.
func withholdOutdatedResults(transactions []*lostTransaction) {
	lastWrites := map[string][]*lostTransaction{} // One for each approval.
	for _, t := range transactions {
		for _, key := range t.keys {
			writes := lastWrites[string(key)]
			for _, older := range writes {
				if t.predatesWrite(&older.candidate) || t.mayReviveString(key, older) || t.hasSkippedExpiry(key, older) {
					t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, outdatedResultReason)
				}
				t.results = slices.DeleteFunc(t.results, func(result api.QuarantinedWrite) bool {
					return string(result.Key) == string(key) && t.skipsWrite(result.ExpiryBelow, &older.candidate)
				})
			}
			if len(writes) > 0 && writes[len(writes)-1].loss == t.loss {
				writes = writes[:len(writes)-1]
			}
			lastWrites[string(key)] = append(writes, t)
		}
	}
}
