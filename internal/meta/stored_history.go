package meta

import (
	"github.com/pinecrest-freight/salvor/internal/proto"
)

//go:generate go tool msgp -file stored_history.go -o stored_history_gen.go -io=false -tests=false

//msgp:replace proto.NodeID with:uint32
//msgp:replace proto.PartitionID with:uint32
//msgp:replace proto.Generation with:uint32
//msgp:replace proto.RunID with:uint64
//msgp:replace proto.Epoch with:uint64
//msgp:replace proto.Ballot with:uint64
//msgp:replace proto.Decree with:uint64
//msgp:vartuple SurvivorSummary StoredLoss Event Partition

// SurvivorSummary is the part of a survivor's clipped evidence that the history keeps.
type SurvivorSummary struct {
	Node           proto.NodeID
	Ballot         proto.Ballot
	Committed      proto.Decree
	Prepared       proto.Decree
	Witness        bool
	TailVerified   bool
	DamagedEntries int
}

// StoredLoss is an approved loss report.
type StoredLoss struct {
	First, Last      proto.Decree
	Source           string
	CommittedThrough proto.Decree
	FromTime, ToTime int64
	Keys             [][]byte
	Blocks           []proto.LostBlock
	Token            string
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
)

// String returns the kind's name in operator output.
func (k EventKind) String() string {
	return [...]string{"open", "drop", "add", "seal", "reader", "approval"}[k]
}

// Event is one element of a partition's history.
type Event struct {
	Kind     EventKind
	Epoch    proto.Epoch
	Ballot   proto.Ballot
	Time     int64
	Reason   string
	Dropped  []proto.NodeID
	WriteSet []proto.NodeID
	// Server is the primary or lone reader, except after a seal.
	Server proto.NodeID
	// Rule, Point and Evidence belong to a seal or an approval.
	Rule     string
	Point    proto.Position
	Evidence []SurvivorSummary
	Operator string
	Loss     *StoredLoss
}

// Partition is everything that the service stores about one partition.
type Partition struct {
	Record *proto.Record
	// Committed is the lazily saved committed point: a lower bound.
	Committed proto.Decree
	History   History
}
