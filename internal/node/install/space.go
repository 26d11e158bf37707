package install

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
)

// maxMergedPercent is the size of an unprotected checkpoint during a full merge, as a percentage of its live data.
const maxMergedPercent = 150

// hasSpaceFor reports whether a copy outside the write set may start to fetch manifest. A fetch that filled the disk would take
// the node out of its other write sets.
func (i *Installer) hasSpaceFor(manifest *model.Manifest) bool {
	if i.replica.GetManifest().IsEmpty() {
		return i.env.Tables.HasSpaceForNewCopy(i.partition, manifest)
	}
	return i.env.Tables.HasSpaceForCatchUp(i.env.Tables.CountMissingBytes(i.partition, manifest))
}

// LacksSpaceForMerge reports whether a learner has missed a merge whose output it cannot fetch. It then accepts no entry, since
// it could release none, and reports none as prepared, so that no commit starts to wait for it.
func (i *Installer) LacksSpaceForMerge() bool {
	if len(i.installs) == 0 || i.installing != nil || i.replica.GetGrant().Role != model.RoleLearner {
		return false
	}
	newest, base := i.installs[len(i.installs)-1].manifest, i.replica.GetManifest().Position.Decree
	return i.mergeDecree > base && newest.Position.Decree >= base && !i.hasSpaceFor(newest)
}

// MustAwaitMerge reports whether a learner lacks the space for checkpoint, whose protection may have accumulated replaced
// records. The learner frees its tables only by fetching the result of their merge, so it keeps the space for that.
// It asks for no merge whose result, of about liveSize, would fit worse.
func (i *Installer) MustAwaitMerge(checkpoint *model.Manifest, liveSize int64) bool {
	tables := i.env.Tables
	if i.checkpoint != nil || i.replica.GetManifest().IsEmpty() || tables.GetStats().IsCopying {
		return false
	}
	missingSize, freedSize := tables.CountMissingBytes(i.partition, checkpoint), component.ListAddedFiles(checkpoint, i.replica.GetManifest()).GetSize()
	if !tables.HasSpaceForCatchUp(missingSize) {
		return liveSize < missingSize
	}
	mergedSize := liveSize * maxMergedPercent / 100
	return checkpoint.GetSize() > mergedSize && missingSize > freedSize &&
		tables.HasSpaceForCatchUp(liveSize) && !tables.HasSpaceForCatchUp(missingSize-freedSize+mergedSize)
}
