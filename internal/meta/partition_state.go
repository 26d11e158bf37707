package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// partitionState is the leader's volatile knowledge of one partition.
type partitionState struct {
	dirty bool
	// proposed is set while a change is in flight. There is at most one.
	proposed bool
	// advancing is set while the partition lacks a primary and can progress with the live nodes.
	advancing bool
	// awaited is set while a recover request follows the partition.
	awaited bool
	counted proto.PartitionState
	handoff handoffPhase
	// wakeAt is the earliest timer, or 0.
	wakeAt time.Duration
	// changedAt is when the current epoch was applied, or when the leadership began.
	changedAt time.Duration
	// lastBallot is the highest ballot that this leadership has issued.
	lastBallot proto.Ballot

	// requests holds the replicas' requests that the record does not reflect yet.
	requests []receivedRequest
	// round collects the evidence of the current epoch.
	round *evidenceRound
	// forgotten lists the nodes whose copies the change in flight removes.
	forgotten []proto.NodeID
	// provenBy lists the runs that together hold the sealed position, if proven is set.
	provenBy []proto.Copy
	proven   bool
	// avoidPrimary is the run that asked to drop all its backups, so the fault may be its own.
	avoidPrimary proto.RunID
	// preferPrimary is the run that has the only copy without a lost block.
	preferPrimary proto.RunID
	// salvagingPrimary is the preferPrimary of the last opening. It gets no handoff while a block is lost.
	salvagingPrimary proto.RunID
	// lostBlocksUntil is when the last report of lost blocks expires.
	lostBlocksUntil time.Duration
	verification    verification
	approval        *approval
	stages          stageTimes
	// size is the bytes of one copy, as last reported. heldCount is the new copies that await the end of a pause.
	size      int64
	heldCount int
}
