package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/receipts"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// maxManifestSize leaves room in a log record for the rest of a state or an entry.
const maxManifestSize = wal.MaxRecordLength * 3 / 4

// maxTableListSize is the part of a manifest for tables above which a partition refuses values. The rest holds the receipts, and the tables
// of the deletes and of their merge. A partition whose manifest had no room for those could never shrink.
const maxTableListSize = maxManifestSize * 2 / 3

// switchManifest makes manifest the checkpoint. The old tables go once the new state is durable.
func (r *Replica) switchManifest(manifest *model.Manifest) {
	r.installer.ReleaseOffers(manifest)
	r.reportReleasedEntries(manifest)
	r.log.setManifest(manifest)
	r.committed = max(r.committed, r.log.getBase())
	r.resetIndexes()
	r.damage.UpdateDamagedFiles()
	r.saveState()
	r.manifestLSN = r.stateLSN
}

// GetScrubManifest returns the checkpoint, with the tables added that the replica holds for a later one.
func (r *Replica) GetScrubManifest() *model.Manifest {
	manifest := *r.log.manifest
	for _, pending := range r.listPendingManifests() {
		for _, file := range pending.Files {
			if !slices.Contains(manifest.Files, file) &&
				r.env.Tables.HasFiles(r.partition, &model.Manifest{Files: []model.TableFile{file}}) {
				manifest.Files = append(slices.Clip(manifest.Files), file)
			}
		}
	}
	return &manifest
}

// MaybeReleaseTables deletes the tables that the replica no longer needs, if its checkpoint is durable.
func (r *Replica) MaybeReleaseTables() {
	if r.manifestLSN == 0 {
		r.env.RetainTables(r.partition, r.listNeededManifests())
	}
}

// deleteAbandonedTables deletes those of them that a cancelled fetch has created.
func (r *Replica) deleteAbandonedTables() {
	r.env.Tables.DeleteAbandonedFiles(r.partition, r.listNeededManifests())
}

// listPendingManifests returns the manifests that the replica may switch to, and the offered tables.
func (r *Replica) listPendingManifests() []*model.Manifest {
	manifests := r.installer.ListManifests()
	if r.primary != nil {
		for _, offer := range r.primary.checkpoints.ListOffers() {
			manifests = append(manifests, offer.Manifest)
		}
	}
	return manifests
}

func (r *Replica) listNeededManifests() []*model.Manifest {
	keep := append(r.listPendingManifests(), r.log.manifest, r.getReplacedManifest())
	if r.primary != nil {
		keep = append(keep, r.primary.checkpoints.GetFlushBase(), r.primary.salvager.GetDonatedManifest(), r.primary.search.GetInputs())
	}
	return keep
}

// maybeFinishCopy makes a new copy that has joined the write set count as a returning one in each later catch-up.
func (r *Replica) maybeFinishCopy() {
	if r.installer.IsUnfinishedCopy() && r.grant.Role.IsMember() {
		r.installer.SetUnfinishedCopy(false)
		r.saveState()
	}
}

// RequestCheckpoint asks for the committed entries to be flushed to tables. A backup passes the request to
// its primary.
func (r *Replica) RequestCheckpoint() {
	switch {
	case r.primary != nil:
		r.primary.checkpoints.RequestFlush()
	case r.follower != nil && !r.installer.HasPending():
		r.follower.next.Flush = true
		r.forceAck()
	}
}

// maybeReplaceDivergedTables has the primary flush if a follower has lost a block of a checkpoint from before an approved
// loss. That loss may include the install entry, so the primary may hold the keys in its log, and know of no such table.
func (r *Replica) maybeReplaceDivergedTables() {
	if (r.env.TickCount+uint64(r.partition))%damageTickPeriod == 0 && r.mayHaveDivergedTables() && r.damage.HasLostBlocks() {
		r.RequestCheckpoint()
	}
}

func (r *Replica) mayHaveDivergedTables() bool {
	return r.follower != nil && r.log.manifest.Position.Decree < r.record.LostThrough
}

// HasUnflushedWrites reports whether a write up to the decree through is in no table.
func (r *Replica) HasUnflushedWrites(through model.Decree) bool {
	return r.log.hasWriteThrough(through)
}

// FindFullMember returns checkpoint.Scheduler.FindFullMember of a primary, or "".
func (r *Replica) FindFullMember() string {
	if r.primary == nil {
		return ""
	}
	return r.primary.checkpoints.FindFullMember()
}

// newBuildRequest describes the checkpoint at the decree through. base has the content of the present one.
func (r *Replica) newBuildRequest(base *model.Manifest, through model.Decree, fileID model.FileID) engine.BuildRequest {
	count := r.log.countThrough(through)
	request := engine.BuildRequest{
		Base: r.markOwnWrites(r.addLostEntries(base), count), Entries: r.log.entries[:count], ID: fileID,
		Position: r.log.getPrefixPosition(count), Time: r.log.manifest.Time, Receipts: receipts.BuildTable(owner{r}, count, r.env.Now(), r.env.MemoryShare),
		ClusterTime: r.env.CommittedTime, KeepsDeletes: r.hasRecentApproval(),
	}
	if count > 0 {
		request.Time = r.log.entries[count-1].Time
	}
	return request
}
