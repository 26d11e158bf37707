package model

//msgp:vartuple Seal MissedSeal ProvenEnd

// Pruning tells which seals were removed between a seal and its predecessor in Record.Seals.
type Pruning uint8

// Pruning states, in the order of decreasing trust in the entries that the removed seals covered.
const (
	// PrunedNone means that every entry that no seal voids is valid.
	PrunedNone Pruning = iota
	// PrunedProven means that the removed seals may have voided any uncommitted entry.
	PrunedProven
	// PrunedApproved means that the removed seals may have voided committed entries too.
	PrunedApproved
)

// Seal is a recovery decision: the history ends exactly at Position. Entries beyond Position whose
// ballot is below Fence are void.
type Seal struct {
	Position Position
	Fence    Ballot
	// Time is the metadata leader's wall clock at the decision, corrected towards the median one, in Unix nanoseconds.
	Time int64
	// Approved is set when an operator accepted a loss, in this seal or in one that it subsumes.
	Approved bool
	// Pruned applies to the ballots from the preceding seal's Fence up to, and excluding, Position.Ballot.
	Pruned       Pruning
	ApprovalTime RetiredNumber
}

// MissedSeal is the lowest proven seal since Node left the write set. It outlasts its element of Record.Seals, so that the copy can
// tell at any later return whether the history lacks entries that it has committed.
type MissedSeal struct {
	Node   NodeID
	Fence  Ballot
	Decree Decree
}

// Excludes reports whether the entry at position is void.
func (s MissedSeal) Excludes(position Position) bool {
	return position.Ballot < s.Fence && position.Decree > s.Decree
}

// ProvenEnd is a proven seal that an approved one has followed, and may have subsumed. No entry beyond Decree with a ballot from First
// up to, and excluding, Fence was acknowledged, so no later approval has given one up.
type ProvenEnd struct {
	First, Fence Ballot
	Decree       Decree
}

// Excludes reports whether the proof has made the entry at position void.
func (e ProvenEnd) Excludes(position Position) bool {
	return e.First <= position.Ballot && position.Ballot < e.Fence && position.Decree > e.Decree
}

// LastSeal returns the newest seal.
func (r *Record) LastSeal() Seal { return r.Seals[len(r.Seals)-1] }

// GetDecreeBound returns the decree above which every entry of ballot is void, and the seal that sets that
// bound. The seal is nil when no seal follows ballot.
func (r *Record) GetDecreeBound(ballot Ballot) (Decree, *Seal) {
	bound, source := ^Decree(0), (*Seal)(nil)
	for index := len(r.Seals) - 1; index >= 0 && r.Seals[index].Fence > ballot; index-- {
		if seal := &r.Seals[index]; seal.Position.Decree <= bound {
			bound, source = seal.Position.Decree, seal
		}
	}
	return bound, source
}

// IsVoid reports whether a retained seal excludes the entry at position from the partition's history. A pruned
// seal may have excluded further entries, so only IsValid shows the opposite.
func (r *Record) IsVoid(position Position) bool {
	bound, _ := r.GetDecreeBound(position.Ballot)
	return position.Decree > bound
}

// IsValid reports whether no seal, retained or pruned, excludes the entry at position. Every entry that
// precedes a valid one in a log is valid too. committed is the committed point of the copy that holds the entry.
func (r *Record) IsValid(position Position, committed Decree) bool {
	bound, seal := r.GetDecreeBound(position.Ballot)
	switch {
	case position.Decree > bound:
		return false
	case seal == nil || seal.Pruned == PrunedNone || position.Decree == 0:
		return true
	case position.Ballot == seal.Position.Ballot:
		return true // One ballot has one history.
	default:
		return seal.Pruned == PrunedProven && position.Decree <= committed
	}
}
