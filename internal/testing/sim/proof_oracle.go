package sim

import (
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// isLossExplained reports whether what really happened to the machines leaves partition without a proof. It
// does not use the decision under test.
func (s *schedule) isLossExplained(partition model.PartitionID, loss *api.Loss) bool {
	record := s.GetRecord(partition)
	if loss.LastDecreeSource == recovery.SourceBlock {
		return !slices.ContainsFunc(loss.KeyRanges, func(block api.KeyRange) bool { return !s.isBlockLost(record, block) })
	}
	if record.IsSuspended() || record.IsStopped() || s.checker.isOutsideModel {
		return true
	}
	if record.Sealed {
		// Any copy that holds the sealed position intact is a proof.
		return !slices.ContainsFunc(record.Copies, func(holder model.Copy) bool {
			r, sealed := s.Nodes[holder.Node].GetReplica(partition), record.LastSeal().Position.Decree
			return sealed == 0 || r != nil && r.GetPrepared() >= sealed
		})
	}
	return s.hasDamagedEntries(partition) || !s.hasProof(record, record.WriteSet)
}

// checkApprovalIsNeeded requires that the copies that answered the fence of approval do not prove the open record previous.
func (s *schedule) checkApprovalIsNeeded(previous *model.Record, approval *metastate.Event) {
	if approval.Loss.Source == recovery.SourceBlock {
		return
	}
	if previous.IsStopped() && !s.GetRecord(previous.Partition).IsStopped() {
		return // checkRecords has examined the stop.
	}
	if previous.Sealed {
		s.checkSealIsLost(previous, approval)
		return
	}
	intact := slices.DeleteFunc(slices.Clone(previous.WriteSet), func(member model.Member) bool {
		return !s.isWitness(member) || s.hasMissedMark(previous, member) || !slices.ContainsFunc(approval.Evidence, func(survivor metastate.SurvivorSummary) bool {
			return survivor.Node == member.Node && survivor.DamagedEntries == 0
		})
	})
	// A verified tail may be that of an image, so it alone disproves no damaged entry of another witness.
	isDisputed := len(intact) < 2 && slices.ContainsFunc(approval.Evidence, func(survivor metastate.SurvivorSummary) bool {
		return survivor.Witness && survivor.DamagedEntries > 0
	})
	if !isDisputed && s.hasProof(previous, intact) {
		s.failf("partition %d needed an approval, although the members %v prove it", previous.Partition, intact)
	}
}

// MarkStopCoverage counts the schedules with a stop that isRefutedByMarks permits. It may cost an approval without any lost write,
// which is known bug 4304.
const MarkStopCoverage = "stop of a partition whose witnesses have all lost a marked frame"

// isRefutedByMarks reports whether found concerns a seal of which each witness has really lost a frame that it had synced and marked.
// Even one lying disk can cause that, beside a bad sector or alone, and the leader then cannot exclude a lost write.
func (c *Cluster) isRefutedByMarks(found model.Contradiction) bool {
	hasWholeLog := func(witness model.WitnessRun) bool {
		marked := c.GetState().GetNode(witness.Node).FindMarkedRun(witness.Run)
		run := c.runs[witness.Run]
		run.hasLostMarkedFrame = run.hasLostMarkedFrame || marked != nil && marked.End != 0 && run.highestMark > marked.End
		return !run.hasLostMarkedFrame
	}
	return found.IsFromMarks && slices.ContainsFunc(c.checker.partitions[found.Partition].diskProofs, func(proof model.DiskProof) bool {
		return proof.Ballot == found.Last.Ballot && proof.Decrees.First == found.First && !slices.ContainsFunc(proof.Witnesses, hasWholeLog)
	})
}

// checkSealIsLost requires that no copy that answered the fence of approval holds the seal of previous intact.
func (s *schedule) checkSealIsLost(previous *model.Record, approval *metastate.Event) {
	sealed := previous.LastSeal().Position
	s.Coverage["checked approval of a sealed record"]++
	for _, survivor := range approval.Evidence {
		answers := s.monitor.partitions[previous.Partition].evidence[grantKey{survivor.Node, previous.Epoch}]
		lacksSeal := func(evidence model.Evidence) bool {
			return evidence.GetPrepared() != sealed
		}
		if len(answers) > 0 && survivor.DamagedEntries == 0 && !slices.ContainsFunc(answers, lacksSeal) && !s.checker.isOutsideModel {
			s.failf("partition %d needed an approval, although n%d holds its seal at decree %d", previous.Partition, survivor.Node, sealed.Decree)
		}
	}
}

// hasProof reports whether members, a part of record's write set, include two witnesses or one with a verified tail.
func (s *schedule) hasProof(record *model.Record, members []model.Member) bool {
	witnessCount := 0
	for _, member := range members {
		if !s.isWitness(member) || s.hasMissedMark(record, member) {
			continue
		}
		if witnessCount++; !s.machines[member.Node].hasReplacedDisk && s.isTailVerifiable(record, member) {
			return true
		}
	}
	return witnessCount >= 2
}

func (m *monitor) recordMarkAnswers(answers []model.RemoteMark) {
	for _, mark := range answers {
		if m.answeredMarks == nil {
			m.answeredMarks = map[model.GrantID]uint64{}
		}
		m.answeredMarks[mark.Grant] = max(m.answeredMarks[mark.Grant], mark.LSN)
	}
}

// hasMissedMark reports whether a holder has answered with a mark above the end of the run that holds member's role.
func (s *schedule) hasMissedMark(record *model.Record, member model.Member) bool {
	marked := s.GetState().GetNode(member.Node).FindMarkedRun(record.FindCopy(member.Node).Run)
	if marked != nil && s.monitor == nil { // Only the monitor sees the answers.
		return marked.End != 0 && s.runs[marked.Run].highestMark > marked.End
	}
	return marked != nil && slices.ContainsFunc(marked.Holders, func(holder model.MarkHolder) bool {
		return s.monitor.answeredMarks[holder.Grant] > marked.End
	})
}

func (s *schedule) isWitness(member model.Member) bool {
	truth := &s.machines[member.Node]
	return !truth.hasReplacedDisk || !truth.hasDamagedLog && s.GetState().GetNode(member.Node).Generation == member.Generation
}

// isTailVerifiable reports whether the end of the run that holds member's role can be verified. A power cut prevents
// that, unless the node trusts fsync. So does a crash before the run stored anything of the replica or, after an earlier power
// cut, an entry of this ballot. So does a bad sector in a frame that had a remote mark and no identifiers yet.
func (s *schedule) isTailVerifiable(record *model.Record, member model.Member) bool {
	stored, run := s.GetState().GetNode(member.Node), s.runs[record.FindCopy(member.Node).Run]
	switch {
	case run == nil:
		return s.Nodes[member.Node].powerCutAt == 0
	case !run.ended:
		return true
	case run.machine.powerCutAt > run.startedAt && !run.trustsFsync:
		return false
	}
	r := run.node.GetReplica(record.Partition)
	if r == nil || r.GetPrepared() == 0 && !r.IsEvidenceDurable() {
		return false
	}
	if run.machine.powerCutAt > 0 && (r.GetProgress().Ballot != record.Ballot || r.GetPrepared() <= record.LastSeal().Position.Decree) {
		return false
	}
	marked := stored.FindMarkedRun(run.id)
	return !s.machines[member.Node].hasDamagedLog || marked == nil || run.highestMark <= marked.End
}

// hasDamagedEntries reports whether an entry of partition is damaged in one log, and intact in none.
func (s *schedule) hasDamagedEntries(partition model.PartitionID) bool {
	isIntact := map[model.Position]bool{}
	for _, node := range s.Nodes {
		if r := node.GetReplica(partition); r != nil {
			entries, damaged := r.GetEntries()
			for index := range entries {
				position := entries[index].Position()
				isIntact[position] = isIntact[position] || !slices.Contains(damaged, position.Decree)
			}
		}
	}
	return slices.Contains(slices.Collect(maps.Values(isIntact)), false)
}
