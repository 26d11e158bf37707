package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// absence is a read that found a key of an approved block absent.
type absence struct {
	read *Call
	// maxDecree is at or above the decree that made the key absent.
	maxDecree model.Decree
}

// approvedKeyChecker follows the reads of the keys of approved blocks.
type approvedKeyChecker struct {
	// callCount is the number of the clients' calls that it has seen, and pending holds the unanswered reads among them.
	callCount int
	pending   []*Call
	absences  map[string][]absence
}

// checkApprovedKeys requires that a key of an approved block, once it has read as absent, never has an earlier value again.
func (c *Cluster) checkApprovedKeys() {
	state := &c.checker.approvedKeys
	for ; state.callCount < len(c.clients.calls); state.callCount++ {
		if call := c.clients.calls[state.callCount]; call.Operation == wire.OperationGet {
			state.pending = append(state.pending, call)
		}
	}
	state.pending = slices.DeleteFunc(state.pending, func(read *Call) bool {
		if read.IsOK() && slices.ContainsFunc(c.checker.partitions[read.Partition].approvedRanges, func(keys model.KeyRange) bool {
			return string(keys.Start) <= read.Key && read.Key <= string(keys.End)
		}) {
			c.checkApprovedRead(read)
		}
		return read.Answered || c.now-read.sentAt > time.Minute
	})
}

func (c *Cluster) checkApprovedRead(read *Call) {
	state, truth := &c.checker.approvedKeys, &c.checker.partitions[read.Partition]
	if !read.Response.Found {
		if state.absences == nil {
			state.absences = make(map[string][]absence)
		}
		state.absences[read.Key] = append(state.absences[read.Key], absence{read, truth.highestCommitted})
		c.Coverage["approved key read as absent"]++
		return
	}
	write := c.clients.calls[read.Value-1]
	for _, absent := range state.absences[read.Key] {
		if !write.IsOK() || write.answeredAt > absent.read.sentAt || absent.read.answeredAt > read.sentAt {
			continue
		}
		isDeletedByClient := slices.ContainsFunc(c.clients.calls, func(call *Call) bool {
			return call.mayRemoveKey() && call.Key == read.Key && call.sentAt < absent.read.answeredAt &&
				(!call.IsOK() || call.answeredAt > write.sentAt)
		})
		// A loss of decrees may undo a client's delete, but no approval. An unfenced primary may serve reads for an
		// isolation timeout after that loss is approved.
		isReported := isDeletedByClient && slices.ContainsFunc(truth.decisions, func(stored decision) bool {
			return stored.loss != nil && stored.point < absent.maxDecree &&
				stored.storedAt+2*c.Config.Settings.IsolationTimeout > absent.read.sentAt
		})
		if !isReported {
			c.failf("P6: the approved key %q was absent at %v, and has the earlier value %d again",
				read.Key, absent.read.answeredAt, read.Value)
		}
	}
}
