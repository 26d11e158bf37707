package reconstruction

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// disk is what one node has answered.
type disk struct {
	name string
	*wire.RecordDump
	listing wire.HeldLogListing
	// failure, if not empty, tells why the node may hold, or may still accept, entries that the rebuild cannot read.
	failure string
}

// evidence is all that a decision depends on. No decision changes it.
type evidence struct {
	*Input
	// disks is sorted by name.
	disks []*disk
	// states holds the state at the end of each log that has been fetched.
	states map[model.Revision]*metastate.State
	// archivedLineages may repeat a lineage.
	archivedLineages []model.Lineage
}

// findDisk returns the disk of the named node, or nil.
func (e *evidence) findDisk(name string) *disk {
	index, found := slices.BinarySearchFunc(e.disks, name, func(held *disk, name string) int { return cmp.Compare(held.name, name) })
	if !found {
		return nil
	}
	return e.disks[index]
}

// isEmpty reports whether the data directory has never belonged to the cluster.
func (d *disk) isEmpty() bool { return d.Definition == nil && len(d.Records) == 0 }

// listRunSequences returns each list of consecutive runs that the disk continues.
func (d *disk) listRunSequences() [][]model.RunID {
	sequences := [][]model.RunID{d.Runs}
	for _, earlier := range d.EpochRuns {
		sequences = append(sequences, earlier.Runs)
	}
	return sequences
}

// continuesRun reports whether the disk has everything that run has stored, as far as its node can tell.
func (d *disk) continuesRun(run model.RunID) bool {
	return run != 0 && slices.Contains(slices.Concat(d.listRunSequences()...), run)
}

// findNextRun returns the run that has followed run on the disk, or 0.
func (d *disk) findNextRun(run model.RunID) model.RunID {
	for _, runs := range d.listRunSequences() {
		if index := slices.Index(runs, run); index >= 0 && index+1 < len(runs) {
			return runs[index+1]
		}
	}
	return 0
}

// addPriorEvidence notes in stored the start of the previous run, whose registration nothing may complete.
func (d *disk) addPriorEvidence(stored *metastate.NodeRecord) {
	stored.AddPriorEvidence(d.Newest, metastate.RunStart{Run: d.findNextRun(d.StoredLastRun), LastRunEnd: d.StoredLastRunEnd})
}

// getLineage returns the lineage through the newest revision that the disk has applied or held.
func (d *disk) getLineage() model.Lineage {
	lineage := d.Lineage
	for _, revision := range []model.Revision{d.Newest, d.Disk.Confirmed, d.Disk.Held} {
		lineage.ExtendTo(revision)
	}
	return lineage
}

// findContradiction reports whether a write may depend on an entry that the disk knows and lineage lacks. If so, fork is the last
// revision that both are known to have.
func (d *disk) findContradiction(lineage *model.Lineage) (fork model.Revision, found bool) {
	revisions := model.DiskRevisions{Confirmed: d.Disk.Confirmed}
	if d.Lineage.IsEmpty() {
		revisions.Newest = d.Newest
	}
	if !d.Lineage.GetEpoch().IsAfter(d.listing.Confirmed.Epoch) {
		revisions.Confirmed = model.GetLaterRevision(revisions.Confirmed, d.listing.Confirmed)
	}
	// Two forced rebuilds that did not hear each other have each reported the other's writes, and either may be the one in service.
	hasOtherRebuild := slices.ContainsFunc(d.Lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool {
		first := model.Revision{Term: rebuild.Term, Index: rebuild.FirstIndex, Stamp: rebuild.Stamp, Epoch: rebuild.Epoch}
		return !first.IsAfter(revisions.Confirmed) && !lineage.Contains(first)
	})
	return lineage.FindFork(&d.Lineage), hasOtherRebuild || lineage.FindContradiction(revisions, &d.Lineage) != nil
}

// hasAppliedBeyond reports whether the disk has applied an entry that continues lineage. A node that cannot hold entries still
// acts on them, and so may have served reads under a seal that the log lacks, unless it has no copy.
func (d *disk) hasAppliedBeyond(lineage *model.Lineage) bool {
	own := d.getLineage()
	return d.hasCopy() && d.Newest.Epoch == lineage.GetEpoch() && !lineage.Contains(d.Newest) && own.Contains(lineage.GetEnd())
}

// hasUnheldRecord reports whether the disk has changed a copy under a later epoch than that of lineage, of which no disk holds
// the log. A proof of lineage would replace the generation of each such disk, and so could leave a partition without any copy.
func (d *disk) hasUnheldRecord(lineage *model.Lineage) bool {
	return d.hasCopy() && slices.ContainsFunc(d.Records, func(record *model.Record) bool {
		return record.Revision.Epoch.IsAfter(lineage.GetEpoch()) && !record.IsSuspended() && !lineage.ContainsCopy(record)
	})
}

// hasCopy reports whether a record of the disk names a copy on it that is not retired.
func (d *disk) hasCopy() bool {
	node, isKnown := d.Definition.FindNode(d.name)
	return slices.ContainsFunc(d.Records, func(record *model.Record) bool {
		own := record.FindCopy(node)
		return !isKnown || own != nil && own.Role != model.RoleRetired
	})
}

// checkOrigins refuses disks whose records belong to different bootstraps. It empties each disk of another bootstrap that has
// no record or that is gone.
func (e *evidence) checkOrigins() error {
	originOfRun := make(map[model.RunID]uint64)
	for _, held := range e.disks {
		for _, record := range held.ListValidRecords(e.FileDefinition.Partitions) {
			for _, holder := range record.Copies {
				originOfRun[holder.Run] = cmp.Or(held.Definition.GetOrigin(), originOfRun[holder.Run])
			}
		}
	}
	namesByOrigin := make(map[uint64][]string)
	for _, held := range e.disks {
		origin := held.Definition.GetOrigin()
		for _, run := range held.Runs {
			origin = cmp.Or(origin, originOfRun[run]) // A new disk can store its first records before its definition.
		}
		if origin == 0 {
			origin = e.findOriginOfRevision(held.Newest) // A disk can also lose its definition, with the runs that records name.
		}
		if origin = cmp.Or(origin, model.UnrecordedOrigin); len(held.Records) > 0 && !slices.Contains(e.Request.Gone, held.name) {
			namesByOrigin[origin] = append(namesByOrigin[origin], held.name)
		}
	}
	if len(namesByOrigin) > 1 {
		return fmt.Errorf("the nodes belong to different bootstraps of this cluster ID, in the groups %v; check their mounts",
			slices.SortedFunc(maps.Values(namesByOrigin), slices.Compare))
	}
	for index, held := range e.disks {
		if held.Definition != nil && len(namesByOrigin) > 0 && namesByOrigin[held.Definition.Origin] == nil {
			e.disks[index] = &disk{name: held.name, RecordDump: &wire.RecordDump{Software: held.Software}}
		}
	}
	return nil
}

// findOriginOfRevision returns the origin of a disk that knows the service epoch of revision, or 0. No two bootstraps share an
// epoch, because its tie-breaker is random.
func (e *evidence) findOriginOfRevision(revision model.Revision) uint64 {
	if revision.Epoch.IsZero() {
		return 0
	}
	for _, held := range e.disks {
		if held.Definition != nil && (held.Newest.Epoch == revision.Epoch || held.Lineage.Contains(revision)) {
			return held.Definition.Origin
		}
	}
	return 0
}

// getHighestEpoch returns the highest service epoch that the members' log, the disks and the fetched logs have or reserve.
func (e *evidence) getHighestEpoch() model.ServiceEpoch {
	epochs := []model.ServiceEpoch{e.State.Applied.Epoch}
	for _, held := range e.disks {
		epochs = append(epochs, held.Disk.Epoch, held.Disk.Held.Epoch)
	}
	for _, lineage := range e.archivedLineages {
		epochs = append(epochs, lineage.GetEpoch())
	}
	epochs = append(epochs, e.State.Lineage.GetReservedEpoch())
	for _, state := range e.states {
		if !e.isRepetition() { // A repetition fetches the logs of replaced services.
			epochs = append(epochs, state.Lineage.GetReservedEpoch())
		}
	}
	return slices.MaxFunc(epochs, model.ServiceEpoch.Compare)
}

// getHighestBallot returns the highest ballot of the members' log and of the disks, on any branch.
func (e *evidence) getHighestBallot() model.Ballot {
	highest := e.State.Lineage.Last.LastBallot
	for _, held := range e.disks {
		highest = max(highest, held.HighestBallot)
	}
	for _, lineage := range e.archivedLineages {
		highest = max(highest, lineage.Last.BallotBase)
	}
	return highest
}

// getHighestTerm returns the highest term of the members and of the disks, on any branch.
func (e *evidence) getHighestTerm() uint64 {
	highest := e.State.TermOffset + e.Term
	for _, held := range e.disks {
		highest = max(highest, held.HighestTerm, held.Newest.Term, held.Disk.Held.Term)
	}
	return highest
}
