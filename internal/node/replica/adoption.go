package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// A replica's own tables and entries may be the last copy of the keys in another checkpoint's lost block. It never
// discards them for such a checkpoint: they go to quarantine, from which the primary salvages those keys.

// hasFurtherBlocks reports whether blocks has one that known, which is sorted, lacks. A block within the keys of another
// of its file does not count: copies differ in which blocks they find below a lost index or digest page.
func hasFurtherBlocks(blocks, known []model.LostBlock) bool {
	return slices.ContainsFunc(blocks, func(block model.LostBlock) bool {
		return !block.IsIn(known) && (hasUnknownKeys(block) || !slices.ContainsFunc(known, func(other model.LostBlock) bool {
			return other.File == block.File && other.Keys.Contains(block.Keys.Start) && other.Keys.Contains(block.Keys.End)
		}))
	})
}

// addsLostBlocks reports whether manifest has a lost block that the current checkpoint does not have.
func (r *Replica) addsLostBlocks(manifest *model.Manifest) bool {
	lost := r.env.Tables.GetLostBlocks(r.partition, manifest)
	return len(lost) > 0 && hasFurtherBlocks(lost, r.getLostBlocks())
}

// hasDataThrough reports whether a checkpoint at the decree through replaces tables or writes of the log.
func (l *entryLog) hasDataThrough(through model.Decree) bool {
	return !l.manifest.IsEmpty() || l.hasWriteThrough(through)
}

func (l *entryLog) hasWriteThrough(through model.Decree) bool {
	return slices.ContainsFunc(l.entries[:l.countThrough(through)], func(entry model.Entry) bool { return entry.IsWrite() })
}

// needsSalvage reports whether a switch from source to manifest could discard the last copy of a key, because manifest
// has lost it or has made it absent.
func (r *Replica) needsSalvage(source *entryLog, manifest *model.Manifest) bool {
	missing := append(r.env.Tables.GetLostBlocks(r.partition, manifest), source.manifest.ListMissedApprovals(manifest)...)
	return hasFurtherBlocks(missing, r.env.Tables.GetLostBlocks(r.partition, source.manifest)) && source.hasDataThrough(manifest.Position.Decree)
}

// adoptManifest switches to the manifest of a finished fetch, unless the log's base is beyond maxBase by then. It
// calls finished unless the fetch is cancelled.
func (r *Replica) adoptManifest(fetch *tableFetch, maxBase model.Decree, finished func(succeeded bool)) {
	target, base := fetch.manifest, r.log.manifest
	getAddedFiles := func() *model.Manifest {
		if !fetch.isAdopting {
			return nil
		}
		return listAddedFiles(base, target)
	}
	fetch.isAdopting, fetch.cancel = true, func() { fetch.isAdopting = false }
	switch {
	case !fetch.done || base.Position.Decree > maxBase:
		finished(fetch.done)
	case !fetch.isVerified && r.log.hasDataThrough(target.Position.Decree):
		if fetch.isVerified = true; r.mayDeferReadBack(fetch) {
			r.switchBeforeReadBack(target)
			finished(true)
		} else {
			r.verifyTables(getAddedFiles, func(succeeded bool) {
				if fetch.done = succeeded; fetch.isAdopting {
					r.adoptManifest(fetch, maxBase, finished)
				}
			})
		}
	case (r.tables.damage.isStale || r.assembly != nil && fetch == r.tables.installing) && r.needsSalvage(&r.log, target):
		finished(false) // The replica does not know yet which blocks it has lost itself, or no primary can salvage them yet.
	default:
		r.maybeQuarantineReplacedData(&r.log, target, target.Position.Decree)
		r.switchManifest(target)
		finished(true)
	}
}

// listAddedFiles returns the tables of manifest that base lacks.
func listAddedFiles(base, manifest *model.Manifest) *model.Manifest {
	return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(manifest.Files), func(file model.TableFile) bool {
		return slices.Contains(base.Files, file)
	})}
}

// verifyTables reads the fetched tables that replace the replica's data from the device, so that it knows their lost
// blocks while it can still fill them.
func (r *Replica) verifyTables(getFiles func() *model.Manifest, done func(succeeded bool)) {
	var pass *scrub.Pass
	pass = r.env.Tables.Scrub(func(model.PartitionID) *model.Manifest { return getFiles() }, []model.PartitionID{r.partition}, false, func() {
		if pass.GetError() != nil {
			r.env.ReportError(r.partition, fmt.Errorf("read back fetched tables: %w", pass.GetError()))
		}
		done(pass.GetError() == nil)
	})
}

// displacedItem locates a quarantine item that is needed only until its partition's lost blocks are salvaged.
type displacedItem struct {
	lsn        wal.LSN
	truncation *model.Truncation
}

func (r *Replica) describeDisplacedData() string {
	return fmt.Sprintf("partition %d: this copy may hold keys of a lost table block that are not salvaged; the copy is in quarantine", r.partition)
}

// maybeQuarantineReplacedData keeps the checkpoint of source and its entries up to the decree through, if target needs them.
func (r *Replica) maybeQuarantineReplacedData(source *entryLog, target *model.Manifest, through model.Decree) {
	if r.needsSalvage(source, target) {
		r.env.RaiseAlarm(r.describeDisplacedData())
		r.truncateWithCheckpoint(source, model.Truncation{Keep: through, Replaced: true})
	}
}

// releaseDisplacedItems removes the items of which the durable checkpoint has neither lost nor deleted a key.
func (r *Replica) releaseDisplacedItems() {
	r.tables.displaced = slices.DeleteFunc(r.tables.displaced, func(item displacedItem) bool {
		isWhole := r.manifestLSN == 0 && !r.hasLostBlocks() && len(r.listDeletions()) == 0
		return isWhole && len(transfer.ReplaceNil(item.truncation.Manifest).ListMissedApprovals(r.log.manifest)) == 0 &&
			r.env.ReleaseQuarantine(item.lsn, item.truncation, r.describeDisplacedData())
	})
}
