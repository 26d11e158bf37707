package model

//msgp:vartuple DiskProof WitnessRun

// DiskProof describes a seal whose witnesses had all restarted, for as long as remote marks may disqualify each of them.
type DiskProof struct {
	// Witnesses has, after a lone witness, the holders of the marks that its log has reached.
	Witnesses []WitnessRun
	// Decrees is what the primary of Ballot was allowed to assign after the sealed position, between FromTime and ToTime.
	Ballot           Ballot
	Decrees          DecreeRange
	FromTime, ToTime int64
}

// WitnessRun is the run in which a witness was a member of the write set.
type WitnessRun struct {
	Node NodeID
	Run  RunID
}

// NewContradiction returns the finding that stops partition once the proof is refuted.
func (p *DiskProof) NewContradiction(partition PartitionID) *Contradiction {
	return &Contradiction{
		Partition: partition, Node: p.Witnesses[0].Node, First: p.Decrees.First, Last: Position{Ballot: p.Ballot, Decree: p.Decrees.Last},
		FromTime: p.FromTime, ToTime: p.ToTime, IsFromMarks: true,
	}
}
