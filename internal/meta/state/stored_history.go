package state

import (
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

//go:generate go tool msgp -file stored_history.go -o stored_history_gen.go -io=false -tests=false

//msgp:replace model.NodeID with:uint32
//msgp:replace model.PartitionID with:uint32
//msgp:replace model.Generation with:uint32
//msgp:replace model.RunID with:uint64
//msgp:replace model.Epoch with:uint64
//msgp:replace model.Ballot with:uint64
//msgp:replace model.Decree with:uint64
//msgp:vartuple SurvivorSummary StoredLoss Event Partition

// SurvivorSummary is the part of a survivor's clipped evidence that the history keeps.
type SurvivorSummary struct {
	Node           model.NodeID
	Ballot         model.Ballot
	Committed      model.Decree
	Prepared       model.Decree
	Witness        bool
	TailVerified   bool
	DamagedEntries int
}

// StoredLoss is an approved loss report.
type StoredLoss struct {
	First, Last      model.Decree
	Source           string
	CommittedThrough model.Decree
	FromTime, ToTime int64
	Keys             [][]byte
	Blocks           []model.LostBlock
	Token            string
	LastBallot       model.Ballot
	// The remaining fields are zero in an approval from before cluster version 3.
	Entries      []model.DecreeRange
	Ballot       model.Ballot
	LikelyLast   model.Decree
	LikelyToTime int64
	HasAllKeys   bool
	// ReturnedToTime is the time of the last write that an EventReturn has added, or 0.
	ReturnedToTime int64
	// FollowsReportedBlocks is set if the history had the report of every block that was accepted before Blocks.
	FollowsReportedBlocks bool
}

// EventKind is the kind of an Event.
type EventKind uint8

// Event kinds.
const (
	EventOpen EventKind = iota
	EventDrop
	EventAdd
	EventSeal
	EventReader
	EventApproval
	// EventReturn adds its Loss to the approvals that have followed forced rebuilds, and is stored without it.
	EventReturn
)

// String returns the kind's name in operator output.
func (k EventKind) String() string {
	return [...]string{"open", "drop", "add", "seal", "reader", "approval", "return"}[k]
}

// Event is one element of a partition's history.
type Event struct {
	Kind     EventKind
	Epoch    model.Epoch
	Ballot   model.Ballot
	Time     int64
	Reason   string
	Dropped  []model.NodeID
	WriteSet []model.NodeID
	// Server is the primary or lone reader, except after a seal.
	Server model.NodeID
	// Rule, Point and Evidence belong to a seal or an approval.
	Rule     string
	Point    model.Position
	Evidence []SurvivorSummary
	Operator string
	Loss     *StoredLoss
}

// Partition is everything that the service stores about one partition.
type Partition struct {
	Record *model.Record
	// Committed is the lazily saved committed point: a lower bound.
	Committed model.Decree
	History   History
	// Donations lists the newest, oldest first.
	Donations []model.Donation
	// EarlierDeletions holds the deletions that Record has summarized, or whose key sets it has dropped. Any former disk may have
	// missed them.
	EarlierDeletions []model.Deletion
	// KeySetPages holds the pages of every deletion, and of Record.StagedKeySets.
	KeySetPages []model.KeySetPage
}

// SummarizeSurvivors returns what the history keeps of survivors.
func SummarizeSurvivors(survivors []recovery.Survivor) []SurvivorSummary {
	summaries := make([]SurvivorSummary, len(survivors))
	for index := range survivors {
		survivor := &survivors[index]
		summaries[index] = SurvivorSummary{
			Node: survivor.Member.Node, Ballot: survivor.GetPrepared().Ballot,
			Committed: survivor.Committed.Decree, Prepared: survivor.GetPrepared().Decree,
			Witness: survivor.Witness, TailVerified: survivor.Tail == model.TailVerified, DamagedEntries: survivor.CountDamagedEntries(),
		}
	}
	return summaries
}
