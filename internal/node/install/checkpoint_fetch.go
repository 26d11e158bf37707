package install

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// maxCatchUpSize is the size of missing tables above which a learner's catch-up counts as a rebuild.
// A new copy stays within the rebuild budget until it lacks only 1/newCopyCatchUpDivisor of the tables.
const maxCatchUpSize, newCopyCatchUpDivisor = 64 << 20, 16

// FetchCheckpoint adopts another copy's committed checkpoint, and then calls resume.
func (i *Installer) FetchCheckpoint(manifest *model.Manifest, source model.NodeID, resume func()) {
	i.isNewCopy = i.isNewCopy || i.replica.GetLastDecree() == 0
	i.isUnfinishedCopy = i.isUnfinishedCopy || i.replica.GetLastDecree() == 0
	urgency := i.getUrgency(manifest)
	if running := i.checkpoint; running != nil {
		if running.isAdopting || isSameManifest(running.manifest, manifest) && urgency <= running.urgency {
			return
		}
		if i.replica.GetGrant().Role == model.RoleLearner { // The tables of an assembler may become the only complete ones.
			defer i.replica.DeleteAbandonedTables()
		}
		defer running.cancel() // The files of both manifests are copied without a restart.
	} else if !i.hasSpaceFor(manifest) {
		return // The next probe or tick asks again, when other copies may have released their former tables.
	}
	i.checkpoint = i.startFetch(manifest, source, urgency, func(fetch *tableFetch) {
		i.adoptManifest(fetch, manifest.Position.Decree-1, func(succeeded bool) {
			i.checkpoint = nil
			if succeeded { // Otherwise the next probe or tick starts over.
				resume()
			}
		})
	})
}

// CancelCheckpointFetch ends the fetch of FetchCheckpoint, if it runs.
func (i *Installer) CancelCheckpointFetch() {
	if i.checkpoint != nil {
		i.checkpoint.cancel()
		i.checkpoint = nil
	}
}

// IsFetchingCheckpoint reports whether the fetch of FetchCheckpoint runs.
func (i *Installer) IsFetchingCheckpoint() bool { return i.checkpoint != nil }

// FindCheckpointSource returns the source of that fetch. It returns false if there is none, or no holder has its tables.
func (i *Installer) FindCheckpointSource() (source model.NodeID, isSupplied bool) {
	if fetch := i.checkpoint; fetch != nil && (fetch.isAdopting || i.env.Tables.HasSource(i.partition, fetch.manifest)) {
		return fetch.source, true
	}
	return 0, false
}

// IsNewCopy reports whether the replica has been empty in a fetch under its present role.
func (i *Installer) IsNewCopy() bool { return i.isNewCopy }

// IsUnfinishedCopy is as in model.ReplicaState.
func (i *Installer) IsUnfinishedCopy() bool { return i.isUnfinishedCopy }

// SetUnfinishedCopy takes the stored value, and false once the copy has joined the write set.
func (i *Installer) SetUnfinishedCopy(isUnfinished bool) { i.isUnfinishedCopy = isUnfinished }

// getUrgency returns the urgency of a fetch that brings the replica up to manifest. A returning copy does not
// wait for the rebuild budget, unless it is far behind and the partition is writable without it.
func (i *Installer) getUrgency(manifest *model.Manifest) transfer.Urgency {
	isNew, catchUpSize := i.replica.GetLastDecree() == 0, int64(maxCatchUpSize)
	wasNew := i.isNewCopy || i.isUnfinishedCopy
	if wasNew {
		catchUpSize = min(catchUpSize, manifest.GetSize()/newCopyCatchUpDivisor)
	}
	switch {
	case i.replica.IsAssembling() && !isNew:
		return transfer.Recovery
	case i.replica.IsAssembling() && i.replica.GetGrant().Second:
		return transfer.SecondCopy
	case !isNew && (i.replica.GetGrant().Role != model.RoleLearner || i.env.Tables.CountMissingBytes(i.partition, manifest) <= catchUpSize):
		return transfer.CatchUp
	case isNew || wasNew:
		return transfer.Rebuild
	default:
		return transfer.LongCatchUp
	}
}
