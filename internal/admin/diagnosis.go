package admin

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// Diagnosis lists the partitions that are dead or have unrepairable damage, or the one requested.
type Diagnosis struct {
	Partitions []PartitionDiagnosis `json:"partitions"`
	// LocalErrors has "name: cause" for each live node that a local error keeps from holding roles.
	LocalErrors []string `json:"local_errors"`
	// Unresponsive names the live nodes that sent no evidence in time.
	Unresponsive []string `json:"unresponsive"`
}

// Point is a position without its digest.
type Point struct {
	Ballot proto.Ballot `json:"ballot"`
	Decree proto.Decree `json:"decree"`
}

// PartitionDiagnosis is the decision that the present evidence supports.
type PartitionDiagnosis struct {
	ID    proto.PartitionID `json:"id"`
	State string            `json:"state"`
	// Verdict is "proven", "unproven" or "damaged".
	Verdict string `json:"verdict"`
	// Rule is the row of the decision table that matched: "seal", "verified_tail", "two_witnesses",
	// "all_copies" or "none".
	Rule          string     `json:"rule"`
	Reason        string     `json:"reason"`
	Sealed        bool       `json:"sealed"`
	RecoveryPoint *Point     `json:"recovery_point"`
	WaitingFor    []string   `json:"waiting_for"`
	DropHistory   []Event    `json:"drop_history"`
	Survivors     []Survivor `json:"survivors"`
	Loss          *Loss      `json:"loss"`
}

// Survivor is one node's evidence, clipped by the recorded seals.
type Survivor struct {
	Node           string       `json:"node"`
	Ballot         proto.Ballot `json:"ballot"`
	Committed      proto.Decree `json:"committed"`
	Prepared       proto.Decree `json:"prepared"`
	Witness        bool         `json:"witness"`
	TailVerified   bool         `json:"tail_verified"`
	DamagedEntries int          `json:"damaged_entries"`
}

// Loss is what an approval may lose. With source "block" the decree range is empty (both ends are 0),
// and KeyRanges bounds the loss.
type Loss struct {
	// BestCopy is the position that an approval keeps. Decree 0 restarts the partition empty.
	BestCopy    Point        `json:"best_copy"`
	FirstDecree proto.Decree `json:"first_decree"`
	LastDecree  proto.Decree `json:"last_decree"`
	// LastDecreeSource is "seal", "witness", "decree_limit" or "block".
	LastDecreeSource string       `json:"last_decree_source"`
	CommittedThrough proto.Decree `json:"committed_through"`
	FromTime         time.Time    `json:"from_time"`
	ToTime           time.Time    `json:"to_time"`
	// Keys lists the keys that are known to be in the decree range. It need not be complete.
	Keys      []Text     `json:"keys"`
	KeyRanges []KeyRange `json:"key_ranges"`
	Token     string     `json:"token"`
}

// KeyRange is the keys from Start to End, both included, that need one lost block. An empty End means
// no upper bound.
type KeyRange struct {
	Start Text   `json:"start"`
	End   Text   `json:"end"`
	File  string `json:"file"`
	Block int64  `json:"block"`
}

// History is a partition's durable history, oldest first.
type History struct {
	Partition proto.PartitionID `json:"partition"`
	// Events holds every retained change. The other lists are subsets of it.
	Events      []Event `json:"events"`
	DropHistory []Event `json:"drop_history"`
	Seals       []Event `json:"seals"`
	Approvals   []Event `json:"approvals"`
}

// Event is one change to a partition's record.
type Event struct {
	Epoch  proto.Epoch  `json:"epoch"`
	Ballot proto.Ballot `json:"ballot"`
	Time   time.Time    `json:"time"`
	// Kind is "open", "drop", "add", "seal", "reader" or "approval".
	Kind     string   `json:"kind"`
	Reason   string   `json:"reason"`
	Dropped  []string `json:"dropped"`
	WriteSet []string `json:"write_set"`
	// Primary is the primary or the lone reader after the change.
	Primary       string     `json:"primary,omitempty"`
	Rule          string     `json:"rule,omitempty"`
	RecoveryPoint *Point     `json:"recovery_point,omitempty"`
	Evidence      []Survivor `json:"evidence,omitempty"`
	Operator      string     `json:"operator,omitempty"`
	Loss          *Loss      `json:"loss,omitempty"`
}
