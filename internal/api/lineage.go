package api

import "github.com/pinecrest-freight/salvor/internal/model"

// PathLineage returns a Lineage.
const PathLineage = "/v1/lineage"

// Lineage describes the ballots of a cluster's own history.
type Lineage struct {
	Ballots model.BallotRanges `json:"ballots"`
	// RebuildBallot is Loss.RebuildBallot of the last forced rebuild, or 0.
	RebuildBallot model.Ballot `json:"rebuild_ballot"`
}

// IsOpen reports whether l is the report of a forced rebuild, and so also covers receipts outside its decrees.
func (l *Loss) IsOpen() bool { return len(l.OwnBallots) > 0 }

// IsUnlisted reports whether an open report covers the receipt because of its ballot. No ballot below the rebuild's has a kept
// write above LastDecree.
func (l *Loss) IsUnlisted(ballot model.Ballot, decree model.Decree) bool {
	if decree > l.LastDecree {
		return l.IsOpen() && (ballot < l.RebuildBallot || !l.OwnBallots.Contains(ballot))
	}
	return l.IsOpen() && decree > 0 && l.RebuildBallot != 0 && !l.OwnBallots.Contains(ballot)
}

// IsForeign reports whether an open report shows the receipt to be of another branch than the cluster's. Its write has no known
// order with any of the cluster's.
func (l *Loss) IsForeign(ballot model.Ballot, decree model.Decree) bool {
	return l.IsUnlisted(ballot, decree) && !l.OmittedBallots.Contains(ballot)
}
