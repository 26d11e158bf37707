package proto

//msgp:vartuple Seal

// Seal is a recovery decision: the history ends exactly at Position. Entries beyond Position whose
// ballot is below Fence are void.
type Seal struct {
	Position Position
	Fence    Ballot
	// Time is the metadata leader's wall clock at the decision, in Unix nanoseconds.
	Time int64
	// Approved is set when an operator accepted a loss, in this seal or in one that it subsumes.
	Approved bool
}

// LastSeal returns the newest seal.
func (r *Record) LastSeal() Seal { return r.Seals[len(r.Seals)-1] }

// GetDecreeBound returns the highest decree at which an entry of ballot is not void, and the seal that
// sets that bound. The seal is nil when no seal follows ballot.
func (r *Record) GetDecreeBound(ballot Ballot) (Decree, *Seal) {
	bound, source := ^Decree(0), (*Seal)(nil)
	for index := len(r.Seals) - 1; index >= 0 && r.Seals[index].Fence > ballot; index-- {
		if seal := &r.Seals[index]; seal.Position.Decree <= bound {
			bound, source = seal.Position.Decree, seal
		}
	}
	return bound, source
}

// IsVoid reports whether a seal excludes the entry at position from the partition's history.
func (r *Record) IsVoid(position Position) bool {
	bound, _ := r.GetDecreeBound(position.Ballot)
	return position.Decree > bound
}
