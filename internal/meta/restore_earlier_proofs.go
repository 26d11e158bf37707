package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A partition that a rebuild has proven from an image reuses the decrees of the writes that the image lacks. A further rebuild replaces
// the image's stored committed point. Invariant: if a disk from before the first rebuild then exposes the image, the partition gets a
// report from decree 1, also if it is suspended or was approved after the further rebuild.

// getLastTermBeforeRebuild returns a term between the elections that follow term and the next rebuild that lacks a node.
func getLastTermBeforeRebuild(term uint64) uint64 { return term + legacyTermLead/2 }

func getBallotTerm(ballot model.Ballot) uint64 { return uint64(ballot / model.BallotsPerTerm) }

// hasUnreportedProof reports whether record may have continued after lastTerm without a report of the writes through that term that it lacks.
func hasUnreportedProof(record *model.Record, lastTerm uint64) bool {
	return getBallotTerm(record.Ballot) > lastTerm && !hasReportThroughTerm(record, lastTerm)
}

// hasReportThroughTerm reports whether a contradiction or an approval of record covers each write through lastTerm that its history lacks.
func hasReportThroughTerm(record *model.Record, lastTerm uint64) bool {
	_, seal := record.GetDecreeBound(model.Ballot((lastTerm+1)*model.BallotsPerTerm - 1))
	return seal != nil && seal.Approved && getBallotTerm(seal.Position.Ballot) <= lastTerm ||
		slices.ContainsFunc(record.Contradictions, func(found model.Contradiction) bool {
			return found.IsImage() && found.First == 1 && getBallotTerm(found.Last.Ballot) >= lastTerm
		})
}

// namesNode reports whether node has a copy of record, or has recently lost one.
func namesNode(record *model.Record, node model.NodeID) bool {
	return record.FindCopy(node) != nil || slices.ContainsFunc(record.FormerRuns, func(former model.FormerRun) bool { return former.Member.Node == node })
}

// addFullReport gives next a contradiction for node that covers every write from before the last rebuild of state.
func addFullReport(next *model.Record, node model.NodeID, state *metastate.State, wallTime int64) {
	if metastate.IsSuspended(next) {
		metastate.ClearWitnesses(next)
	}
	last := model.Position{
		Ballot: model.Ballot((state.TermOffset+1)*model.BallotsPerTerm - 1),
		Decree: max(next.LostThrough+metastate.UnknownDecreeLead, getMinDecreeLimit(state)),
	}
	next.Contradictions = append(slices.Clip(next.Contradictions), model.Contradiction{
		Partition: next.Partition, Node: node, First: 1, Last: last, ToTime: wallTime,
	})
}

// hasEarlierProof reports whether record may rely on the proof of a rebuild that follows dump and precedes the last rebuild.
func (l *Leader) hasEarlierProof(record *model.Record, dump *wire.RecordDump) bool {
	lastTerm := getLastTermBeforeRebuild(dump.Newest.Term)
	isBetweenRebuilds := func(term uint64) bool { return lastTerm < term && term <= l.state.TermOffset }
	return hasUnreportedProof(record, lastTerm) && (isBetweenRebuilds(getBallotTerm(record.Ballot)) ||
		slices.ContainsFunc(record.Seals, func(seal model.Seal) bool { return isBetweenRebuilds(getBallotTerm(seal.Position.Ballot)) }) ||
		slices.ContainsFunc(l.state.Unheard.HeardDisks, func(disk metastate.HeardDisk) bool { return isBetweenRebuilds(disk.Newest.Term) }))
}

// withdrawEarlierProof proposes a report for node if hasEarlierProof holds and no change is in flight. It reports whether none is needed.
func (l *Leader) withdrawEarlierProof(node model.NodeID, record *model.Record, dump *wire.RecordDump) (isReported bool) {
	if !l.hasEarlierProof(record, dump) {
		return true
	} else if !l.partitions[record.Partition].proposed {
		next := metastate.NewEpoch(record)
		addFullReport(next, node, l.state, l.getLatestWallTime())
		l.proposeRecord(next, nil)
	}
	return false
}

// reportEarlierProofs applies withdrawEarlierProof to the partitions of images, which dump exposes. It reports whether nothing remains to be stored.
func (l *Leader) reportEarlierProofs(images []model.NodeID, dump *wire.RecordDump) (isReported bool) {
	isReported = true
	for _, node := range images {
		for _, partition := range l.state.Partitions {
			if namesNode(partition.Record, node) {
				isReported = l.withdrawEarlierProof(node, partition.Record, dump) && isReported
			}
		}
	}
	return isReported
}

// addReportsForEarlierProofs is reportEarlierProofs for the images that the rebuild of state has found itself. dumps is indexed as in mergeDumps.
func addReportsForEarlierProofs(state *metastate.State, dumps []*wire.RecordDump, images map[model.NodeID]bool, wallTime int64) {
	if !state.Definition.HasVersion(3) {
		return
	}
	var lastTerms []uint64
	for _, dump := range dumps {
		if dump != nil && len(dump.Records) > 0 {
			lastTerms = append(lastTerms, getLastTermBeforeRebuild(dump.Newest.Term))
		}
	}
	for index, dump := range dumps {
		node := model.NodeID(index)
		if dump == nil || !images[node] {
			continue
		}
		for _, partition := range state.Partitions {
			if namesNode(partition.Record, node) && slices.ContainsFunc(lastTerms, func(lastTerm uint64) bool {
				return lastTerm < dump.Newest.Term && hasUnreportedProof(partition.Record, lastTerm)
			}) {
				addFullReport(partition.Record, node, state, wallTime)
			}
		}
	}
}
