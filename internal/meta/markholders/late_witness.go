package markholders

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// copyKey names one node's copy of a partition.
type copyKey struct {
	partition model.PartitionID
	node      model.NodeID
}

// CompleteProofs returns the disk proofs of record, with the late witnesses that it does not store yet. It changes nothing.
func (t *Tracker) CompleteProofs(record *model.Record) []model.DiskProof {
	proofs := record.DiskProofs
	for proofIndex, proof := range record.DiskProofs {
		for index, absent := range proof.AbsentMembers {
			if !absent.IsLateWitness && t.lateWitnesses[copyKey{record.Partition, absent.Member.Node}] == proof.Ballot {
				proofs = slices.Clone(proofs)
				proofs[proofIndex].AbsentMembers = slices.Clone(proofs[proofIndex].AbsentMembers)
				proofs[proofIndex].AbsentMembers[index].IsLateWitness = true
			}
		}
	}
	return proofs
}

// HasCompleteLateWitness reports whether a late witness alone proves the seal of proof: it has never stopped, or its log reaches
// the mark of every live holder.
func (t *Tracker) HasCompleteLateWitness(proof *model.DiskProof) bool {
	isLive := func(holder model.MarkHolder) bool { return t.cluster.IsLive(holder.Member.Node) }
	return slices.ContainsFunc(proof.AbsentMembers, func(absent model.AbsentMember) bool {
		run := t.cluster.State.GetNode(absent.Member.Node).FindMarkedRun(absent.Run)
		reachesMarks := run != nil && t.verdicts[absent.Run] == recovery.MarkReached && !slices.ContainsFunc(t.ListUnheardHolders(run), isLive)
		return absent.IsLateWitness && (absent.Run == t.getRun(absent.Member.Node) || reachesMarks)
	})
}
