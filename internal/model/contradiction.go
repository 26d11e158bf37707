package model

import "slices"

//msgp:vartuple Contradiction Notice

// Contradiction describes entries that one copy holds and that its partition's history lacks, although they were
// committed. Only a fault outside the fault model causes one.
type Contradiction struct {
	Partition PartitionID
	// Node keeps the entries in its quarantine.
	Node NodeID
	// The entries are those from the decree First to Last. The copy knows those through Committed to be committed, and any
	// later one may be. The history may have used the same decrees again, under other ballots.
	First, Committed Decree
	Last             Position
	// FromTime is at or before the Time of the first entry, or 0. ToTime is the Time of the last.
	FromTime, ToTime int64
	// Keys lists a bounded number of the entries' keys.
	Keys [][]byte
	// Approved is set once an operator has accepted the loss. Keys is then empty.
	Approved bool
	// IsFromMarks is set for a refuted DiskProof. Node is one of its witnesses, no copy need hold the entries, and Last is only a bound.
	IsFromMarks bool
	// IsCovered is set if the approval after a forced rebuild has given up the entries, although they may be later than its report. They
	// stop nothing, and are added to that report.
	IsCovered bool
}

// IsImage reports whether no copy holds the entries: a metadata rebuild has relied on an image of Node, which may have hidden
// them. Last is then only a bound, and has no digest.
func (c *Contradiction) IsImage() bool {
	return c.Last.Digest == Digest{} && c.Committed == 0 && !c.IsFromMarks
}

// Notice is a node's durable finding about data that it has moved to quarantine. It has an Alarm or a Contradiction.
type Notice struct {
	Partition     PartitionID
	Alarm         string
	Contradiction *Contradiction
}

// MaxContradictionCount bounds Record.Contradictions. The oldest makes room once it is approved, and until then a node repeats its report.
const MaxContradictionCount = 8

// IsStopped reports whether the partition refuses clients, because a contradiction awaits its approval.
func (r *Record) IsStopped() bool {
	for index := range r.Contradictions {
		if !r.Contradictions[index].Approved {
			return true
		}
	}
	return false
}

// HasContradiction reports whether found would add nothing to the record's loss report, and has no committed entry
// outside an approved one.
func (r *Record) HasContradiction(found *Contradiction) bool {
	if found.IsCovered {
		return slices.Contains(r.ReturnedEnds, found.Last)
	}
	return slices.ContainsFunc(r.Contradictions, func(known Contradiction) bool {
		if known.IsFromMarks && !known.Approved && !found.IsFromMarks {
			return false // found adds keys and committed decrees.
		}
		return known.Last.Ballot == found.Last.Ballot && known.First <= found.First &&
			(found.Last.Decree <= known.Last.Decree || !found.IsFromMarks && known.Approved && found.Committed <= known.Last.Decree)
	})
}

// MayBeApprovedLoss reports whether an approved seal, retained or pruned, may have given up the entry at position.
func (r *Record) MayBeApprovedLoss(position Position) bool {
	_, seal := r.GetDecreeBound(position.Ballot)
	return position.Decree <= r.LostThrough && seal != nil && (seal.Approved || seal.Pruned == PrunedApproved)
}

// ConflictsWithSeal reports whether position, which no seal voids, cannot be in the history of the seal that follows
// its ballot.
func (r *Record) ConflictsWithSeal(position Position) bool {
	bound, seal := r.GetDecreeBound(position.Ballot)
	return seal != nil && (position.Ballot > seal.Position.Ballot || position.Decree == bound && position != seal.Position)
}
