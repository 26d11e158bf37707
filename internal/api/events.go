package api

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// PathEvents takes a Cursor that is an EventQuery in JSON. It returns an EventPage.
const PathEvents = "/v1/events"

// EventQuery selects one page of the histories of all partitions.
type EventQuery struct {
	Since          time.Time         `json:"since"`
	FirstPartition model.PartitionID `json:"first_partition"`
	// IncludesSeals asks for EventPage.Seals.
	IncludesSeals bool `json:"includes_seals,omitempty"`
}

// ProvenSeal is a recovery without an approval. The history has no write beyond Decree whose ballot is below Fence, so a receipt
// of one shows a loss that no report has.
type ProvenSeal struct {
	Partition model.PartitionID `json:"partition"`
	Fence     model.Ballot      `json:"fence"`
	Decree    model.Decree      `json:"decree"`
}

// EventPage condenses the histories of consecutive partitions.
type EventPage struct {
	Groups         []EventGroup     `json:"groups"`
	Approvals      []Approval       `json:"approvals"`
	MissingReports []MissingReports `json:"missing_reports,omitempty"`
	// Restores has one element for each partition, if the cluster was restored from an archive.
	Restores []RestoredHistory `json:"restores,omitempty"`
	// Seals lists those that the partitions' records keep.
	Seals []ProvenSeal `json:"seals,omitempty"`
	// NextPartition starts the next page, and is null after the last.
	NextPartition *model.PartitionID `json:"next_partition"`
}

// RestoredHistory tells which writes of its source a restored partition has.
type RestoredHistory struct {
	Partition model.PartitionID `json:"partition"`
	// Time is at or after the restore.
	Time time.Time `json:"time"`
	// FirstBallot and LastBallot bound the ballots of this cluster's writes. Every other ballot is the source's.
	FirstBallot model.Ballot `json:"first_ballot"`
	LastBallot  model.Ballot `json:"last_ballot"`
	// OwnBallots has the ballots within those bounds that this cluster has issued. Any other may be that of another restore.
	OwnBallots model.BallotRanges `json:"own_ballots"`
	// SourceBallots, unless it is empty, has the ballots below FirstBallot that are known to be of the restored history.
	SourceBallots model.BallotRanges `json:"source_ballots,omitempty"`
	// Seals lists, oldest first, the seals that end the ballots below FirstBallot.
	Seals []RestoredSeal `json:"seals"`
	// LostDecrees lists decrees below the last of Seals whose writes an approval has lost.
	LostDecrees []model.DecreeRange `json:"lost_decrees,omitempty"`
	// UncertainThrough is at or above each lost decree that Seals and LostDecrees do not show.
	UncertainThrough model.Decree `json:"uncertain_through,omitempty"`
}

// IsOwnBallot reports whether the restored cluster has issued ballot.
func (h *RestoredHistory) IsOwnBallot(ballot model.Ballot) bool {
	return h.OwnBallots.Contains(ballot)
}

// RestoredSeal keeps the writes up to its Point, among those whose ballot is below Fence and not below the preceding seal's.
type RestoredSeal struct {
	Point
	Fence model.Ballot `json:"fence"`
	// HasPrunedApprovals is set if approvals that are no longer stored may have lost writes of ballots below that of Point.
	HasPrunedApprovals bool `json:"has_pruned_approvals,omitempty"`
}

// EventGroup counts events that have one kind and one rule.
type EventGroup struct {
	Kind  string    `json:"kind"`
	Rule  string    `json:"rule"`
	Count int       `json:"count"`
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`
	// Dropped names each node that one of the events dropped.
	Dropped []string `json:"dropped"`
	// Partition and Reason are those of the first event.
	Partition model.PartitionID `json:"first_partition"`
	Reason    string            `json:"first_reason"`
}

// Add counts the events of other in g.
func (g *EventGroup) Add(other EventGroup) {
	if g.Count == 0 || other.First.Before(g.First) {
		g.Kind, g.Rule, g.First, g.Partition, g.Reason = other.Kind, other.Rule, other.First, other.Partition, other.Reason
	}
	if other.Last.After(g.Last) {
		g.Last = other.Last
	}
	g.Count += other.Count
	for _, name := range other.Dropped {
		if !slices.Contains(g.Dropped, name) {
			g.Dropped = append(g.Dropped, name)
		}
	}
}

// Approval is an approval in the history of Partition.
type Approval struct {
	Partition model.PartitionID `json:"partition"`
	Event
	// EndedRanges lists those of Loss.KeyRanges whose approval has ended without a deletion: the block was repaired, or has a new report.
	EndedRanges []KeyRange `json:"ended_ranges,omitempty"`
}
