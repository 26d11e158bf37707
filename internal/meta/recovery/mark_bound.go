package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// MarkedDecree is the highest decree of a partition in the marks that one holder has stored for a member's run.
type MarkedDecree struct {
	Decree model.Decree
	// Run is the holder's granted run, and PeerRuns its model.MarkedRun.PeerRuns.
	Run      model.RunID
	PeerRuns []model.RunID
	// IsUninterrupted is set if that run has answered.
	IsUninterrupted bool
	// IsRefuted is set if the log of that run has missed a mark of its own.
	IsRefuted bool
}

// MarkEvidence is what the recorded holders of a record's members have supplied.
type MarkEvidence struct {
	Decrees []MarkedDecree
	// Keys has entries of the record's ballot.
	Keys []model.KnownKey
}

// FindMarkBound returns the highest of decrees, and whether provably no acknowledged write exceeds it (spec/bound.pml). A restarted holder
// may have lost its last marks, so it needs a second one from its write sets: at most one of those two has. Every further holder can only
// raise the bound, which therefore survives any number of lies as long as one honest holder answers.
func FindMarkBound(decrees []MarkedDecree) (bound model.Decree, isProven bool) {
	for _, marked := range decrees {
		wasPeer := func(other MarkedDecree) bool { return !other.IsRefuted && slices.Contains(marked.PeerRuns, other.Run) }
		bound = max(bound, marked.Decree)
		isProven = isProven || marked.IsUninterrupted || !marked.IsRefuted && slices.ContainsFunc(decrees, wasPeer)
	}
	return bound, isProven
}

// hasIndependentHolders reports whether two runs of decrees cannot both have lost marks. An image with memory passes for an
// uninterrupted run, so one of those does not suffice for a seal that no operator has reviewed.
func hasIndependentHolders(decrees []MarkedDecree) bool {
	return slices.ContainsFunc(decrees, func(first MarkedDecree) bool {
		return slices.ContainsFunc(decrees, func(second MarkedDecree) bool {
			return first.Run != second.Run && !first.IsRefuted && !second.IsRefuted &&
				(first.IsUninterrupted && second.IsUninterrupted || slices.Contains(first.PeerRuns, second.Run))
		})
	})
}

// MayUseMarks reports whether the marks for record's members can narrow or detail the loss of d.
func (d *Decision) MayUseMarks(record *model.Record) bool {
	return d.Loss != nil && d.Loss.Source == SourceDecreeLimit && !d.Loss.IsContradiction() && !record.Rebuilt
}

// ApplyMarks replaces a Loss that ends at the decree limit with one that has the keys of marks, and ends at their bound if that is proven.
// The range is empty if the best copy reaches the bound.
func (d *Decision) ApplyMarks(record *model.Record, marks MarkEvidence) {
	if !d.MayUseMarks(record) {
		return
	}
	loss := *d.Loss
	bound, isProven := FindMarkBound(marks.Decrees)
	bound = max(bound, record.LastSeal().Position.Decree)
	// A bound below a committed decree shows a fault outside the model.
	if isProven && bound >= d.Floor {
		loss.Last, loss.Source = min(loss.Last, max(bound, d.Point.Decree)), SourceRemoteMark
		loss.LikelyLast, loss.Token = loss.Last, loss.computeToken(record, d.Point)
		isLossless := bound <= d.Point.Decree && len(loss.Entries)+len(loss.Blocks) == 0
		d.IsProvenByMarks = isLossless && len(d.Survivors) > 0 && d.IsFromDisks && !record.IsStopped() && hasIndependentHolders(marks.Decrees)
	}
	loss.reportKnownKeys(record, d, marks.Keys)
	d.Loss = &loss
}
