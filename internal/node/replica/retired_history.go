package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A retired copy is redundant only if the partition's history includes its committed entries. Once its seal is pruned,
// the record no longer shows that, so the copy compares its last committed entry with the primary's, as a learner would.

// comparisonState is the progress of that comparison.
type comparisonState struct {
	// compared is the last position that the primary has confirmed, or has had no entry for because of a checkpoint.
	compared model.Position
	retryAt  time.Duration
}

// findUncomparedPosition returns the end of the committed entries, if a pruned seal may have voided it.
func (r *Replica) findUncomparedPosition() (position model.Position, isFound bool) {
	position = r.log.getPrefixPosition(r.log.countThrough(r.getSettledDecree()))
	return position, position != r.comparison.compared && !r.record.IsValid(position, 0)
}

// awaitComparison asks the primary for the entry to compare, and reports whether the copy must stay until the reply.
func (r *Replica) awaitComparison() bool {
	position, isFound := r.findUncomparedPosition()
	if state, server := &r.comparison, r.record.FindServer(); isFound && server != nil && r.env.Now() >= state.retryAt {
		state.retryAt = r.env.Now() + component.RetryInterval
		r.requestEntries(server.Node, r.grant.Since, position.Decree-1, position.Decree)
	}
	return isFound
}

// compareHistory takes the reply to the request of awaitComparison.
func (r *Replica) compareHistory(reply *wire.EntryReply) {
	position, isFound := r.findUncomparedPosition()
	var expected model.Position
	switch {
	case !isFound:
		return
	case len(reply.Entries) > 0:
		expected = reply.Entries[0].Position()
	case reply.Checkpoint != nil:
		expected = reply.Checkpoint.Position
	default:
		return // The primary's entry is damaged, and awaits its repair.
	}
	if expected.Decree == position.Decree && expected != position {
		r.resetDivergedLog(position.Decree)
	} else {
		r.comparison.compared = position
	}
}
