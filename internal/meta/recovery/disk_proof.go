package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// NewDiskProof returns what a later mark needs to refute decision, which seals record at the wall time sealTime. It returns nil if no
// mark can, or if no decree would be at risk.
func NewDiskProof(record *model.Record, decision *Decision, sealTime int64) *model.DiskProof {
	first := max(decision.Point.Decree, record.LostThrough) + 1
	if !decision.IsFromDisks || decision.Problem != ProblemNone || record.Sealed || record.Rebuilt || first > record.DecreeLimit {
		return nil
	}
	proof := &model.DiskProof{
		Ballot: record.Ballot, Decrees: model.DecreeRange{First: first, Last: record.DecreeLimit}, ToTime: sealTime,
	}
	for index := range decision.Survivors {
		survivor := &decision.Survivors[index]
		proof.FromTime = max(proof.FromTime, survivor.getTimeAtOrBefore(decision.Point.Decree))
		if survivor.Witness {
			proof.Witnesses = append(proof.Witnesses, model.WitnessRun{Node: survivor.Member.Node, Run: record.FindCopy(survivor.Member.Node).Run})
		}
	}
	for _, member := range record.WriteSet {
		if !slices.ContainsFunc(proof.Witnesses, func(witness model.WitnessRun) bool { return witness.Node == member.Node }) {
			proof.AbsentMembers = append(proof.AbsentMembers, model.AbsentMember{Member: member, Run: record.FindCopy(member.Node).Run})
		}
	}
	return proof
}

// IsRefuted reports whether the log of every witness of proof has ended below a mark.
func (v MarkVerdicts) IsRefuted(proof *model.DiskProof) bool {
	return !slices.ContainsFunc(proof.ListWitnesses(), func(witness model.WitnessRun) bool { return v[witness.Run] != MarkMissed })
}
