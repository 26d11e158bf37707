package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// maxCatchUpSize is the size of missing tables above which a learner's catch-up counts as a rebuild.
// A new copy stays within the rebuild budget until it lacks only 1/newCopyCatchUpDivisor of the tables.
const maxCatchUpSize, newCopyCatchUpDivisor = 64 << 20, 16

// tableFetch is a running or finished fetch of a manifest's tables.
type tableFetch struct {
	// id is the ID of the offer that the fetch serves.
	id       uint64
	manifest *model.Manifest
	source   model.NodeID
	urgency  transfer.Urgency
	// done is set once every table is durable.
	done bool
	// isVerified is set once the replica has read them back from its device.
	isVerified bool
	// isAdopting is set while it reads them, or fills their lost blocks from its own data.
	isAdopting bool
	cancel     func()
}

// install is the manifest of an install entry.
type install struct {
	decree   model.Decree
	manifest *model.Manifest
}

// tableState tracks the manifests that a replica may switch to. A replica is complete with any valid
// manifest and the entries after it, so it switches only once it holds a committed manifest's tables.
type tableState struct {
	// installs lists the install entries that have not been applied, in decree order.
	installs    []install
	deletions   deletionCache
	approvalEnd approvalEndState
	// installing fetches the tables of the newest committed install.
	installing *tableFetch
	// checkpoint fetches another copy's checkpoint, to replace entries that no copy has any more.
	checkpoint *tableFetch
	// isNewCopy is set once the replica has been empty in a fetch under its present role.
	isNewCopy bool
	// isUnfinishedCopy is as in model.ReplicaState. It outlasts a role and a run.
	isUnfinishedCopy bool
	// mergeDecree is that of the last install entry that covers no further entries, or 0.
	mergeDecree model.Decree
	// replaced is nil unless the checkpoint has yet to be read back.
	replaced   *replacedData
	displaced  []displacedItem
	offers     []*tableFetch
	damage     damageState
	comparison comparisonState
}

// startFetch fetches manifest's tables, and calls finished on success or failure unless it is cancelled.
func (r *Replica) startFetch(
	manifest *model.Manifest, source model.NodeID, urgency transfer.Urgency, finished func(*tableFetch),
) *tableFetch {
	fetch := &tableFetch{manifest: manifest, source: source, urgency: urgency}
	cancelled := false
	cancel := r.env.Tables.Fetch(r.partition, manifest, source, urgency, func(err error) {
		if cancelled {
			return
		}
		fetch.done = err == nil
		if err != nil {
			r.env.ReportError(r.partition, fmt.Errorf("fetch the tables of decree %d: %w", manifest.Position.Decree, err))
		}
		finished(fetch)
	})
	fetch.cancel = func() {
		cancelled = true
		cancel()
	}
	return fetch
}

func (r *Replica) cancelCheckpointFetch() {
	if r.tables.checkpoint != nil {
		r.tables.checkpoint.cancel()
		r.tables.checkpoint = nil
	}
}

func (r *Replica) cancelInstallFetch() {
	if r.tables.installing != nil {
		r.tables.installing.cancel()
		r.tables.installing = nil
	}
}

func (r *Replica) cancelFetches() {
	r.cancelCheckpointFetch()
	r.cancelInstallFetch()
	for _, offer := range r.tables.offers {
		offer.cancel()
	}
	if r.primary != nil && r.primary.checkpoints.salvage.fetch != nil {
		r.primary.checkpoints.salvage.fetch.cancel()
	}
	r.tables.offers, r.tables.isNewCopy = nil, false
}

func isSameManifest(a, b *model.Manifest) bool {
	return a.Position == b.Position && a.GetDigest() == b.GetDigest()
}

// getUrgency returns the urgency of a fetch that brings the replica up to manifest. A returning copy does not
// wait for the rebuild budget, unless it is far behind and the partition is writable without it.
func (r *Replica) getUrgency(manifest *model.Manifest) transfer.Urgency {
	isNew, catchUpSize := r.GetLastDecree() == 0, int64(maxCatchUpSize)
	wasNew := r.tables.isNewCopy || r.tables.isUnfinishedCopy
	if wasNew {
		catchUpSize = min(catchUpSize, manifest.GetSize()/newCopyCatchUpDivisor)
	}
	switch {
	case r.assembly != nil && !isNew:
		return transfer.Recovery
	case r.assembly != nil && r.grant.Second:
		return transfer.SecondCopy
	case !isNew && (r.grant.Role != model.RoleLearner || r.env.Tables.CountMissingBytes(r.partition, manifest) <= catchUpSize):
		return transfer.CatchUp
	case isNew || wasNew:
		return transfer.Rebuild
	default:
		return transfer.LongCatchUp
	}
}

// maybeFinishCopy makes a new copy that has joined the write set count as a returning one in each later catch-up.
func (r *Replica) maybeFinishCopy() {
	if r.tables.isUnfinishedCopy && r.grant.Role.IsMember() {
		r.tables.isUnfinishedCopy = false
		r.saveState()
	}
}

// fetchCheckpoint adopts another copy's committed checkpoint, and then calls resume.
func (r *Replica) fetchCheckpoint(manifest *model.Manifest, source model.NodeID, resume func()) {
	r.tables.isNewCopy = r.tables.isNewCopy || r.GetLastDecree() == 0
	r.tables.isUnfinishedCopy = r.tables.isUnfinishedCopy || r.GetLastDecree() == 0
	urgency := r.getUrgency(manifest)
	if running := r.tables.checkpoint; running != nil {
		if running.isAdopting || isSameManifest(running.manifest, manifest) && urgency <= running.urgency {
			return
		}
		if r.grant.Role == model.RoleLearner { // The tables of an assembler may become the only complete ones.
			defer r.deleteAbandonedTables()
		}
		defer running.cancel() // The files of both manifests are copied without a restart.
	} else if !r.hasSpaceFor(manifest) {
		return // The next probe or tick asks again, when other copies may have released their former tables.
	}
	r.tables.checkpoint = r.startFetch(manifest, source, urgency, func(fetch *tableFetch) {
		r.adoptManifest(fetch, manifest.Position.Decree-1, func(succeeded bool) {
			r.tables.checkpoint = nil
			if succeeded { // Otherwise the next probe or tick starts over.
				resume()
			}
		})
	})
}

// hasSpaceFor reports whether a copy outside the write set may start to fetch manifest. A fetch that filled the disk would take
// the node out of its other write sets.
func (r *Replica) hasSpaceFor(manifest *model.Manifest) bool {
	if r.log.manifest.IsEmpty() {
		return r.env.Tables.HasSpaceForNewCopy(r.partition, manifest)
	}
	return r.env.Tables.HasSpaceForCatchUp(r.env.Tables.CountMissingBytes(r.partition, manifest))
}

// lacksSpaceForMerge reports whether a learner has missed a merge whose output it cannot fetch. It then accepts no entry, since
// it could release none, and reports none as prepared, so that no commit starts to wait for it.
func (r *Replica) lacksSpaceForMerge() bool {
	state, base := &r.tables, r.log.getBase()
	if r.grant.Role != model.RoleLearner || state.mergeDecree <= base || len(state.installs) == 0 || state.installing != nil {
		return false
	}
	newest := state.installs[len(state.installs)-1].manifest
	return newest.Position.Decree >= base && !r.hasSpaceFor(newest)
}

// trackInstall remembers entry's manifest if it is an install entry.
func (r *Replica) trackInstall(entry *model.Entry) {
	if entry.Kind != model.EntryInstall {
		return
	}
	manifest := &model.Manifest{}
	if err := model.Decode(entry.Key, manifest); err != nil {
		r.env.ReportError(r.partition, fmt.Errorf("install entry at decree %d: %w", entry.Decree, err))
		return
	}
	if !r.record.HasLostWrite(manifest) {
		previous := r.log.manifest
		if count := len(r.tables.installs); count > 0 {
			previous = r.tables.installs[count-1].manifest
		}
		if manifest.Position == previous.Position {
			r.tables.mergeDecree = entry.Decree
		}
		r.tables.installs = append(r.tables.installs, install{entry.Decree, manifest})
	}
}

// trackInstalls takes every install entry of the log as not applied.
func (r *Replica) trackInstalls() {
	r.tables.installs = nil
	for index := range r.log.entries {
		r.trackInstall(&r.log.entries[index])
	}
}

// findCommittedInstall returns the manifest of the newest committed install that has not been applied, or nil.
func (r *Replica) findCommittedInstall() *model.Manifest {
	for _, pending := range slices.Backward(r.tables.installs) {
		if pending.decree <= r.committed {
			return pending.manifest
		}
	}
	return nil
}

func (r *Replica) dropInstallsAfter(keep model.Decree) {
	r.cancelInstallFetch()
	r.tables.mergeDecree = min(r.tables.mergeDecree, keep)
	r.tables.installs = slices.DeleteFunc(r.tables.installs, func(candidate install) bool { return candidate.decree > keep })
}

// applyInstalls switches to the manifest of the newest committed install entry, once its tables are here.
func (r *Replica) applyInstalls() {
	state := &r.tables
	count := 0
	for count < len(state.installs) && state.installs[count].decree <= r.committed {
		count++
	}
	if count == 0 {
		return
	}
	state.installs = state.installs[count-1:]
	manifest := state.installs[0].manifest
	if state.installing != nil && state.installing.manifest == manifest {
		return
	}
	if r.lacksSpaceForMerge() {
		return // The next probe tries again.
	}
	r.cancelInstallFetch()
	switch {
	case manifest.Position.Decree < r.log.getBase() || isSameManifest(manifest, r.log.manifest):
		state.installs = state.installs[1:]
	case r.env.Tables.IsFetched(r.partition, manifest) && !r.needsSalvage(&r.log, manifest):
		state.installs = state.installs[1:]
		r.switchManifest(manifest)
	default:
		source := r.env.Node
		if server := r.record.FindServer(); server != nil {
			source = server.Node
		}
		state.installing = r.startFetch(manifest, source, transfer.CatchUp, func(fetch *tableFetch) {
			r.adoptManifest(fetch, manifest.Position.Decree, func(succeeded bool) {
				if state.installing = nil; succeeded {
					r.applyInstalls()
				}
			})
		})
	}
}

// switchManifest makes manifest the checkpoint. The old tables go once the new state is durable.
func (r *Replica) switchManifest(manifest *model.Manifest) {
	// The offer of a flush that is installed would keep the tables that a merge replaces.
	r.tables.offers = slices.DeleteFunc(r.tables.offers, func(offer *tableFetch) bool {
		decree := offer.manifest.Position.Decree
		return offer.done && decree != 0 && decree <= manifest.Position.Decree
	})
	r.reportReleasedEntries(manifest)
	r.log.setManifest(manifest)
	r.committed = max(r.committed, r.log.getBase())
	r.resetIndexes()
	r.updateDamagedFiles()
	r.saveState()
	r.manifestLSN = r.stateLSN
}

// listPendingManifests returns the manifests that the replica may switch to, and the offered tables.
func (r *Replica) listPendingManifests() (manifests []*model.Manifest) {
	for _, pending := range r.tables.installs {
		manifests = append(manifests, pending.manifest)
	}
	for _, offer := range r.tables.offers {
		manifests = append(manifests, offer.manifest)
	}
	if r.tables.checkpoint != nil {
		manifests = append(manifests, r.tables.checkpoint.manifest)
	}
	if r.primary != nil {
		for _, offer := range r.primary.checkpoints.listOffers() {
			manifests = append(manifests, offer.Manifest)
		}
	}
	return manifests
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

func (r *Replica) listNeededManifests() []*model.Manifest {
	keep := append(r.listPendingManifests(), r.log.manifest, r.getReplacedManifest())
	if r.primary != nil && r.primary.checkpoints.flush != nil {
		keep = append(keep, r.primary.checkpoints.flush.base)
	}
	if r.primary != nil {
		keep = append(keep, r.primary.checkpoints.salvage.source.Base)
	}
	return keep
}
