package model

import "slices"

//msgp:vartuple DiskProof WitnessRun AbsentMember

// DiskProof describes a seal whose witnesses had all restarted, for as long as remote marks may disqualify each of them.
type DiskProof struct {
	// Witnesses has, after a lone witness, the holders of the marks that its log has reached.
	Witnesses []WitnessRun
	// Decrees is what the primary of Ballot was allowed to assign after the sealed position, between FromTime and ToTime.
	Ballot           Ballot
	Decrees          DecreeRange
	FromTime, ToTime int64
	// AbsentMembers has the rest of the sealed write set.
	AbsentMembers []AbsentMember
}

// AbsentMember is a member of a write set that was no witness of its seal.
type AbsentMember struct {
	Member Member
	Run    RunID
	// IsLateWitness is set once it has returned with no entry beyond the seal, and with a log that has lost no unknown record.
	IsLateWitness bool
}

// WitnessRun is the run in which a witness was a member of the write set.
type WitnessRun struct {
	Node NodeID
	Run  RunID
}

// ListWitnesses returns Witnesses and the late witnesses. The seal lacks an acknowledged write only if all their disks have lied.
func (p *DiskProof) ListWitnesses() []WitnessRun {
	witnesses := slices.Clip(p.Witnesses)
	for _, absent := range p.AbsentMembers {
		if absent.IsLateWitness {
			witnesses = append(witnesses, WitnessRun{Node: absent.Member.Node, Run: absent.Run})
		}
	}
	return witnesses
}

// IsStoppedBy reports whether found is the unapproved result of NewContradiction.
func (p *DiskProof) IsStoppedBy(found Contradiction) bool {
	return found.IsFromMarks && !found.Approved && found.Last.Ballot == p.Ballot && found.First == p.Decrees.First
}

// NewContradiction returns the finding that stops partition once the proof is refuted.
func (p *DiskProof) NewContradiction(partition PartitionID) *Contradiction {
	return &Contradiction{
		Partition: partition, Node: p.Witnesses[0].Node, First: p.Decrees.First, Last: Position{Ballot: p.Ballot, Decree: p.Decrees.Last},
		FromTime: p.FromTime, ToTime: p.ToTime, IsFromMarks: true,
	}
}
