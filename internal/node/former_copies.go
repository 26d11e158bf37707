package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// formerCopyInterval is the period at which a node asks for the records of its former copies.
const formerCopyInterval = time.Second

// replayedCopy is a replica with data, and the record that an earlier run stored for it.
type replayedCopy struct {
	replica *replica.Replica
	record  *model.Record
}

// formerCopyState lists the copies whose records the run has not received. The leader sends only the records that name
// the node, and none names a node that was decommissioned and replaced.
type formerCopyState struct {
	copies   []replayedCopy
	reportAt time.Duration
}

func (n *Node) noteReplayedCopy(r *replica.Replica) {
	if state := &n.files.formerCopies; r.GetLastDecree() > 0 {
		state.copies = append(state.copies, replayedCopy{r, r.GetRecord()})
	}
}

// reportFormerCopies asks for the missing records. Their seals move the writes that a recovery gave up to quarantine.
func (n *Node) reportFormerCopies(now time.Duration) {
	state := &n.files.formerCopies
	if len(state.copies) == 0 || n.lease.renewed == 0 || now < state.reportAt {
		return
	}
	state.reportAt = now + formerCopyInterval
	state.copies = slices.DeleteFunc(state.copies, func(replayed replayedCopy) bool {
		return replayed.replica.GetRecord() != replayed.record
	})
	if len(state.copies) == 0 {
		return
	}
	heartbeat := n.newHeartbeat()
	for _, replayed := range state.copies {
		// With ballot 0, the request changes no record.
		request := wire.ChangeRequest{Kind: wire.ChangeNoRole, Partition: replayed.replica.GetPartition()}
		heartbeat.Changes = append(heartbeat.Changes, request)
	}
	n.driver.SendMeta(heartbeat)
}
