package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/transfer"
)

// A replica's own tables and entries may be the last copy of the keys in another checkpoint's lost block. It never
// discards them for such a checkpoint: it holds back, salvages those keys, or moves its data to quarantine.

// hasFurtherBlocks reports whether blocks has one that known, which is sorted, lacks.
func hasFurtherBlocks(blocks, known []proto.LostBlock) bool {
	return slices.ContainsFunc(blocks, func(block proto.LostBlock) bool { return !block.IsIn(known) })
}

// addsLostBlocks reports whether manifest has a lost block that the current checkpoint does not have.
func (r *Replica) addsLostBlocks(manifest *proto.Manifest) bool {
	return hasFurtherBlocks(r.env.Tables.GetLostBlocks(r.partition, manifest), r.getLostBlocks())
}

// hasMissedApproval reports whether manifest has made keys absent that the replica may still be able to read.
func (r *Replica) hasMissedApproval(manifest *proto.Manifest) bool {
	return hasFurtherBlocks(r.log.manifest.ListMissedApprovals(manifest), r.getLostBlocks())
}

// isBehindApproval reports whether the replica must neither serve nor flush, because a committed install that it
// has not applied has made some of its keys absent. If no copy supplies that install's tables for the isolation
// timeout, a primary goes on, and those keys keep their last acknowledged values.
func (r *Replica) isBehindApproval() bool {
	installs := r.tables.installs
	return len(installs) > 0 && installs[0].decree <= r.committed && r.hasMissedApproval(installs[0].manifest) &&
		(r.primary == nil || r.env.Now() < r.primary.suppliedAt+r.env.IsolationTimeout)
}

// mustHoldBack reports whether the replica keeps its own checkpoint instead of the installed manifest. It does so
// only if its own has no further lost block, so two replicas never take turns.
func (r *Replica) mustHoldBack(manifest *proto.Manifest) bool {
	if !r.addsLostBlocks(manifest) || r.hasMissedApproval(manifest) {
		return false
	}
	unapproved := slices.DeleteFunc(r.getLostBlocks(), r.record.IsAccepted)
	return !hasFurtherBlocks(unapproved, r.env.Tables.GetLostBlocks(r.partition, manifest))
}

// needsSalvage reports whether a switch to manifest could discard the last copy of a key.
func (r *Replica) needsSalvage(manifest *proto.Manifest) bool {
	return (r.addsLostBlocks(manifest) || r.hasMissedApproval(manifest)) &&
		(!r.log.manifest.IsEmpty() || r.HasUnflushedWrites(manifest.Position.Decree))
}

// adoptManifest switches to the manifest of a finished fetch, unless the log's base is beyond maxBase by then. It
// calls finished unless the fetch is cancelled.
func (r *Replica) adoptManifest(fetch *tableFetch, maxBase proto.Decree, finished func(succeeded bool)) {
	target, base := fetch.manifest, r.log.manifest
	switch {
	case !fetch.done || base.Position.Decree > maxBase:
	case !r.needsSalvage(target):
		r.switchManifest(target)
	case r.tables.damage.isStale:
		finished(false) // The replica does not know yet which blocks it has lost itself.
		return
	default:
		fetch.isSalvaging, fetch.cancel = true, func() { fetch.isSalvaging = false }
		r.env.Tables.Salvage(r.partition, r.newSalvageRequest(target), func(salvaged *proto.Manifest, err error) {
			switch {
			case !fetch.isSalvaging:
			case err != nil:
				r.env.ReportError(r.partition, fmt.Errorf("salvage the lost blocks of decree %d: %w", target.Position.Decree, err))
				finished(false)
			case r.log.manifest != base:
				r.adoptManifest(fetch, maxBase, finished)
			default:
				if r.needsSalvage(salvaged) {
					r.quarantineReplacedData(target.Position.Decree)
				}
				r.switchManifest(salvaged)
				finished(true)
			}
		})
		return
	}
	finished(fetch.done)
}

func (r *Replica) newSalvageRequest(target *proto.Manifest) transfer.SalvageRequest {
	r.env.salvageCount++
	return transfer.SalvageRequest{
		Target: target, Base: r.log.manifest, Entries: r.log.entries[:r.log.countThrough(r.log.getIntactEnd())],
		// The primary of this ballot counts its sequences from 0. The run ID is random.
		ID: proto.FileID{Ballot: r.grantBallot, Sequence: uint64(r.env.Identity.Run) + r.env.salvageCount*transfer.ReservedSequenceCount},
	}
}

// quarantineReplacedData keeps the checkpoint and the entries up to the decree through.
func (r *Replica) quarantineReplacedData(through proto.Decree) {
	r.env.RaiseAlarm(fmt.Sprintf("partition %d: this copy reached decree %d, and may hold keys of a lost table block "+
		"that it cannot salvage; the copy is in quarantine", r.partition, min(through, r.GetLastDecree())))
	r.truncateWithCheckpoint(proto.Truncation{Keep: through, Replaced: true})
}
