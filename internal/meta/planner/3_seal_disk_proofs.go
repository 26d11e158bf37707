package planner

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// addDiskProof stores in next, which decision seals, what a later mark needs to stop the partition.
func (p *Planner) addDiskProof(record, next *model.Record, decision *recovery.Decision) {
	proof := recovery.NewDiskProof(record, decision, next.LastSeal().Time)
	if proof == nil {
		return
	}
	if len(proof.Witnesses) == 1 {
		proof.Witnesses = append(proof.Witnesses, p.listReachedHolders(proof.Witnesses[0])...)
	}
	if p.mayBeRefuted(proof) {
		next.DiskProofs = append(slices.Clip(record.DiskProofs), *proof)
	}
}

// listReachedHolders returns the runs that hold a mark which the log of witness reaches. Each acknowledgement has awaited them, so
// a higher mark shows only unacknowledged writes to be lost, unless their disks have lost writes too.
func (c *Cluster) listReachedHolders(witness model.WitnessRun) (runs []model.WitnessRun) {
	if run := c.State.GetNode(witness.Node).FindMarkedRun(witness.Run); run != nil {
		for _, holder := range run.Holders {
			if c.IsMarkReached(holder.Grant) {
				runs = append(runs, model.WitnessRun{Node: holder.Member.Node, Run: holder.Run})
			}
		}
	}
	return runs
}

// PruneDiskProofs removes from next the proofs that no mark can refute any more, and those whose stop is approved.
func (c *Cluster) PruneDiskProofs(next *model.Record) {
	isObsolete := func(proof model.DiskProof) bool {
		if slices.ContainsFunc(next.Contradictions, proof.IsStoppedBy) {
			return false // A late witness may end the stop.
		}
		return !c.mayBeRefuted(&proof) || next.HasContradiction(proof.NewContradiction(next.Partition))
	}
	if slices.ContainsFunc(next.DiskProofs, isObsolete) {
		next.DiskProofs = slices.DeleteFunc(slices.Clone(next.DiskProofs), isObsolete)
	}
}

// mayBeRefuted reports whether each witness of proof has missed a mark, or has a holder that may still answer.
func (c *Cluster) mayBeRefuted(proof *model.DiskProof) bool {
	return !slices.ContainsFunc(proof.ListWitnesses(), func(witness model.WitnessRun) bool {
		run := c.State.GetNode(witness.Node).FindMarkedRun(witness.Run)
		return run == nil || run.End == 0 || !c.MayMissMark(run)
	})
}

// awaitLiveHolders reports whether a proof from restarted nodes waits for a live mark holder of a witness. A proof by a mark alone
// has no deadline for a holder that works, because the one that has answered may have been restored.
func (p *Planner) awaitLiveHolders(record *model.Record, decision *recovery.Decision) (isAwaited bool) {
	deadline := p.Stages.FencedAt + EvidenceTimeout
	isOverdue := p.Now >= deadline
	if !decision.IsFromDisks || isOverdue && !decision.ReliesOnMark() {
		return false
	}
	if isOverdue {
		deadline = p.Now + EvidenceTimeout // The holder may fail instead of answering.
	}
	for index := range decision.Survivors {
		survivor := &decision.Survivors[index]
		if !survivor.Witness {
			continue
		}
		run := p.State.GetNode(survivor.Member.Node).FindMarkedRun(record.FindCopy(survivor.Member.Node).Run)
		if run == nil || run.End == 0 {
			continue
		}
		for _, holder := range p.ListUnheardHolders(run) {
			if node := holder.Member.Node; p.IsLive(node) && (!isOverdue || !p.IsImpaired(node) && !p.HasLocalError(node)) {
				isAwaited, p.actions.AwaitedNodes = true, append(p.actions.AwaitedNodes, holder.Member.Node)
				p.setDeadline(deadline)
			}
		}
	}
	return isAwaited
}
