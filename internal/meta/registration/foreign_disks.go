package registration

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A disk may have applied entries outside the lineage: those that a proof has omitted, or those of an abandoned forced rebuild.
// It may also have had runs that only such entries have registered, and that have applied none.
// Invariant: it keeps its generation only if it is intact.
//
//   - It continues the registered run without a known loss. The runs in between have held no role in this history.
//   - It has a copy of this history for each partition in which it is a member or has a role, and no other record of a partition that
//     lists it. An entry that has removed, replaced or clipped a copy has left no record, or a foreign one.
//   - It shows where the log of the registered run ended, if that has remote marks.

// foreignDisk is what the dump of such a disk shows.
type foreignDisk struct {
	definition *model.Definition
	runs       []model.RunID
	runEnds    []model.RunEnd
	// isOwnCopy tells, for each partition of which the disk has a record, whether its copy is of this history.
	isOwnCopy map[model.PartitionID]bool
	// hasOtherSource is set if the disk has followed a forced rebuild of another log, or does not show of which.
	hasOtherSource bool
	// higherEpochCount is the number of epochs above the log's in its lineage.
	higherEpochCount int
}

func newForeignDisk(dump *wire.RecordDump, lineage *model.Lineage) *foreignDisk {
	disk := &foreignDisk{definition: dump.Definition, runs: dump.Runs, isOwnCopy: make(map[model.PartitionID]bool, len(dump.Records))}
	disk.runEnds = append(slices.Clip(dump.RunEnds), model.RunEnd{Run: dump.StoredLastRun, LSN: dump.StoredLastRunEnd})
	for _, record := range dump.Records {
		disk.isOwnCopy[record.Partition] = lineage.ContainsCopy(record)
	}
	for _, rebuild := range dump.Lineage.ListForcedRebuilds() {
		first := model.Revision{Term: rebuild.Term, Index: rebuild.FirstIndex, Stamp: rebuild.Stamp, Epoch: rebuild.Epoch}
		if !lineage.Contains(first) && (rebuild.ReportsFrom == nil || !lineage.Contains(*rebuild.ReportsFrom)) {
			disk.hasOtherSource = true
		}
		if rebuild.Epoch.IsAfter(lineage.GetEpoch()) {
			disk.higherEpochCount++
		}
	}
	return disk
}

// findRunEnd returns model.RunEnd.LSN of run, or 0.
func (d *foreignDisk) findRunEnd(run model.RunID) uint64 {
	if index := slices.IndexFunc(d.runEnds, func(end model.RunEnd) bool { return end.Run == run }); index >= 0 {
		return d.runEnds[index].LSN
	}
	return 0
}

// findForeignDisk returns the disk with revisions outside the lineage that the named node has last shown, or nil.
func (r *Registrar) findForeignDisk(name string) *foreignDisk {
	if check := r.diskChecks[name]; check != nil {
		return check.foreign
	}
	return nil
}

// isDiskIntact reports whether the result of findForeignDisk keeps its generation.
func (r *Registrar) isDiskIntact(name string) bool {
	disk := r.findForeignDisk(name)
	node, isKnown := r.FindNodeID(name)
	if disk == nil || disk.hasOtherSource || !isKnown {
		return false
	}
	stored := r.State.GetNode(node)
	run, index := stored.Address.Run, slices.Index(disk.runs, stored.Address.Run)
	if ownNode, hasID := disk.definition.FindNode(name); !hasID || ownNode != node || index < 0 || stored.HasUnstoredRun() || stored.MinLogEnd != 0 {
		return false
	}
	// The registration of the last run has the end of the one before it.
	if index < len(disk.runs)-2 && disk.findRunEnd(run) == 0 && stored.FindMarkedRun(run) != nil {
		return false
	}
	return !slices.ContainsFunc(r.State.Partitions, func(partition metastate.Partition) bool {
		record := partition.Record
		isOwn, hasRecord := disk.isOwnCopy[record.Partition]
		holder := record.FindCopy(node)
		isNeeded := slices.Contains(record.WriteSet, model.Member{Node: node, Generation: stored.Generation}) ||
			holder != nil && (hasRecord || holder.Role != model.RoleNone)
		return record.IsSuspended() || isNeeded && !isOwn
	})
}

// skipOmittedRuns lets request continue the registered run although its disk, which has only revisions of the lineage, has had runs since.
// It reports whether the registration can go on. Otherwise it later calls repeatMessage. Only a new epoch omits a registration.
func (r *Registrar) skipOmittedRuns(connection leadership.Connection, request *wire.Register, disk model.DiskRevisions, repeatMessage func()) bool {
	node, isKnown := r.FindNodeID(connection.Name)
	stored, lineage := r.State.GetNode(node), &r.State.Lineage
	if !isKnown || request.LastRun == 0 || stored.Address.Run == 0 || !r.State.Contains(disk.Newest) || disk.LineageEnd.Epoch.IsZero() ||
		disk.LineageEnd.Epoch == lineage.GetEpoch() {
		return true
	}
	if generation, _ := stored.GetGeneration(request); generation <= max(stored.Generation, stored.HighestGeneration) {
		return true
	}
	// checkDisk has the dump of a disk that holds an entry outside the lineage.
	if lineage.ContainsDisk(disk) && !r.requestDump(connection, disk, repeatMessage) {
		return false
	}
	r.continueRegisteredRun(request, disk)
	return true
}

// continueRegisteredRun makes request continue the registered run if its disk is intact, and reports whether it does.
func (r *Registrar) continueRegisteredRun(request *wire.Register, disk model.DiskRevisions) bool {
	name := request.Address.Name
	if request.LastRun == 0 || !r.State.Contains(disk.Confirmed) || !r.isDiskIntact(name) {
		return false
	}
	node, _ := r.FindNodeID(name)
	foreign, run := r.findForeignDisk(name), r.GetRun(node)
	if request.LastRun != run {
		// The state of an unstored or read-only run refers to its own LastRun.
		if request.IsUnstored || request.IsReadOnly || slices.Index(foreign.runs, request.LastRun) < slices.Index(foreign.runs, run) {
			return false
		}
		request.LastRun, request.LastRunEnd, request.FollowsStop = run, foreign.findRunEnd(run), false
	}
	return true
}
