package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/transfer"
)

// A replica's own tables and entries may be the last copy of the keys in another checkpoint's lost block. It never
// discards them for such a checkpoint: it holds back, salvages those keys, or moves its data to quarantine.

// hasFurtherBlocks reports whether blocks has one that known, which is sorted, lacks. A block within the keys of another
// of its file does not count: copies differ in which blocks they find below a lost index or digest page.
func hasFurtherBlocks(blocks, known []proto.LostBlock) bool {
	return slices.ContainsFunc(blocks, func(block proto.LostBlock) bool {
		return !block.IsIn(known) && (hasUnknownKeys(block) || !slices.ContainsFunc(known, func(other proto.LostBlock) bool {
			return other.File == block.File && other.Keys.Contains(block.Keys.Start) && other.Keys.Contains(block.Keys.End)
		}))
	})
}

// addsLostBlocks reports whether manifest has a lost block that the current checkpoint does not have.
func (r *Replica) addsLostBlocks(manifest *proto.Manifest) bool {
	return hasFurtherBlocks(r.env.Tables.GetLostBlocks(r.partition, manifest), r.getLostBlocks())
}

// hasMissedApproval reports whether manifest has made keys absent that the replica may still be able to read.
func (r *Replica) hasMissedApproval(manifest *proto.Manifest) bool {
	return hasFurtherBlocks(r.log.manifest.ListMissedApprovals(manifest), r.getLostBlocks())
}

// mustHoldBack reports whether the replica keeps its own checkpoint instead of the installed manifest. It does so
// only if its own has no further lost block, so two replicas never take turns.
func (r *Replica) mustHoldBack(manifest *proto.Manifest) bool {
	if !r.addsLostBlocks(manifest) || r.hasInapplicableDeletion() {
		return false
	}
	// The replica's next flush removes the deleted blocks.
	remaining := slices.DeleteFunc(r.getLostBlocks(), func(block proto.LostBlock) bool { return isDeleted(r.listDeletions(), block) })
	return !hasFurtherBlocks(remaining, r.env.Tables.GetLostBlocks(r.partition, manifest))
}

// replacesData reports whether a checkpoint at the decree through replaces tables or writes of the replica.
func (r *Replica) replacesData(through proto.Decree) bool {
	return !r.log.manifest.IsEmpty() || r.HasUnflushedWrites(through)
}

// needsSalvage reports whether a switch to manifest could discard the last copy of a key.
func (r *Replica) needsSalvage(manifest *proto.Manifest) bool {
	return (r.addsLostBlocks(manifest) || r.hasMissedApproval(manifest)) && r.replacesData(manifest.Position.Decree)
}

// adoptManifest switches to the manifest of a finished fetch, unless the log's base is beyond maxBase by then. It
// calls finished unless the fetch is cancelled.
func (r *Replica) adoptManifest(fetch *tableFetch, maxBase proto.Decree, finished func(succeeded bool)) {
	target, base := fetch.manifest, r.log.manifest
	// resume continues after a step that has run in the background.
	resume := func(step string, err error, next func()) {
		if fetch.isAdopting && err != nil {
			r.env.ReportError(r.partition, fmt.Errorf("%s the tables of decree %d: %w", step, target.Position.Decree, err))
			finished(false)
		} else if fetch.isAdopting {
			next()
		}
	}
	restart := func() { r.adoptManifest(fetch, maxBase, finished) }
	replace := func(manifest *proto.Manifest) {
		if r.needsSalvage(manifest) {
			r.quarantineReplacedData(target.Position.Decree)
		}
		r.switchManifest(manifest)
		finished(true)
	}
	fetch.isAdopting, fetch.cancel = true, func() { fetch.isAdopting = false }
	switch {
	case !fetch.done || base.Position.Decree > maxBase:
		finished(fetch.done)
	case !fetch.isVerified && r.replacesData(target.Position.Decree):
		fetch.isVerified = true
		r.verifyNewTables(fetch, func(err error) { resume("verify", err, restart) })
	case !r.needsSalvage(target):
		replace(target)
	case r.tables.damage.isStale:
		finished(false) // The replica does not know yet which blocks it has lost itself.
	case len(r.listDeletions()) > 0:
		replace(target) // A salvage would restore the deleted keys.
	default:
		r.env.Tables.Salvage(r.partition, r.newSalvageRequest(target), func(salvaged *proto.Manifest, err error) {
			resume("salvage", err, func() {
				if r.log.manifest != base {
					restart()
				} else {
					replace(salvaged)
				}
			})
		})
	}
}

// verifyNewTables reads the fetched tables that are to replace the replica's data from the device, so that it knows
// their lost blocks while it can still fill them.
func (r *Replica) verifyNewTables(fetch *tableFetch, done func(error)) {
	added := &proto.Manifest{Files: slices.DeleteFunc(slices.Clone(fetch.manifest.Files), func(file proto.TableFile) bool {
		return slices.Contains(r.log.manifest.Files, file)
	})}
	var scrub *transfer.Scrub
	scrub = r.env.Tables.Scrub(func(proto.PartitionID) *proto.Manifest {
		if !fetch.isAdopting {
			return nil
		}
		return added
	}, []proto.PartitionID{r.partition}, false, func() { done(scrub.GetError()) })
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
