package replica

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/snapshots"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startExport reads one page of a snapshot. That ends with the log, so its pages wait for the commit of its last entry.
func (r *Replica) startExport(caller Caller, request *wire.Request) {
	source := &snapshots.Source{
		Tables: r.env.Tables, Partition: r.partition, Ballot: r.grantBallot, Manifest: r.deletions.GetReadManifest(),
		Entries: r.log.entries, Position: r.log.getLast(), Time: r.env.CommittedTime, Losses: r.GetLossState(),
	}
	ballot, manifest := r.grantBallot, r.log.manifest
	r.snapshots.ReadPage(source, request.Value, func(response wire.Response, barrier model.Decree, err error) {
		r.finishRead(caller, ballot, barrier, response, r.replaceStaleDamage(err, manifest))
	})
}

// GetLossState implements kv.Log.
func (r *Replica) GetLossState() model.LossState {
	state := r.record.GetLossState()
	if source := r.env.Identity.Definition.GetRestoreSource(); source != nil {
		state.RestoreFence = source.Fence
	}
	return state
}

// HasLowSpace reports whether r is a primary with a member whose disk has little space beyond what live writes and merges need.
func (r *Replica) HasLowSpace() bool { return r.primary != nil && r.primary.checkpoints.HasLowSpace() }
