package api

import (
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Diagnosis lists the partitions that are dead or have unrepairable damage, or the one requested.
type Diagnosis struct {
	Partitions []PartitionDiagnosis `json:"partitions"`
	// LocalErrors has "name: cause" for each live node that a local error keeps from holding roles.
	LocalErrors []string `json:"local_errors"`
	// Unresponsive names the live nodes that sent no evidence in time, or have yet to read a damaged file after a restart.
	Unresponsive []string `json:"unresponsive"`
	// Unverified lists the partitions that were approved before their tables were verified, until that has finished.
	Unverified []model.PartitionID `json:"unverified,omitempty"`
	// TableCheck answers Request.CheckedPartitions. It is nil without those, and from an older leader.
	TableCheck *TableCheck `json:"table_check,omitempty"`
	Provenance
	// Conditions is that of the Status.
	Conditions []Condition `json:"conditions"`
	// Unconfirmed is as in Recovery.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// TableCheck tells of which partitions a diagnosis knows every lost block. Both lists are sorted.
type TableCheck struct {
	// Covered lists the partitions whose tables have been read, or whose loss report states how far that is.
	Covered []model.PartitionID `json:"covered"`
	// Pending lists those of the others that a later request may cover.
	Pending []model.PartitionID `json:"pending"`
}

// ListUnreadPartitions returns those of checked that may have a bad block of which the diagnosis does not know.
func (d *Diagnosis) ListUnreadPartitions(checked []model.PartitionID) []model.PartitionID {
	return slices.DeleteFunc(slices.Clone(checked), func(partition model.PartitionID) (isCovered bool) {
		if d.TableCheck != nil {
			_, isCovered = slices.BinarySearch(d.TableCheck.Covered, partition)
		}
		return isCovered
	})
}

// IsComplete reports whether every live node that was asked could examine its copies.
func (d *Diagnosis) IsComplete() bool { return len(d.LocalErrors) == 0 && len(d.Unresponsive) == 0 }

// HasLocalError reports whether LocalErrors names node.
func (d *Diagnosis) HasLocalError(node string) bool {
	return slices.ContainsFunc(d.LocalErrors, func(text string) bool { return strings.HasPrefix(text, node+": ") })
}

// IsAllWell reports whether a diagnosis of the whole cluster has a quorum, is complete, and has neither a partition nor a cluster fault.
func (d *Diagnosis) IsAllWell() bool {
	return !d.LacksQuorum() && d.IsComplete() && len(d.Partitions) == 0 && !d.HasClusterFault()
}

// HasClusterFault reports whether a network split or unconfirmed metadata makes partitions that are not dead refuse requests.
func (d *Diagnosis) HasClusterFault() bool { return d.HasNetworkSplit() || d.Unconfirmed != "" }

// HasNetworkSplit reports whether partitions that are not dead may refuse requests, because live nodes cannot reach each other.
func (d *Diagnosis) HasNetworkSplit() bool {
	return slices.ContainsFunc(d.Conditions, func(condition Condition) bool { return condition.Kind == ConditionNetworkSplit })
}

// Point is a position without its digest.
type Point struct {
	Ballot model.Ballot `json:"ballot"`
	Decree model.Decree `json:"decree"`
}

// PartitionDiagnosis is the decision that the present evidence supports.
type PartitionDiagnosis struct {
	ID    model.PartitionID `json:"id"`
	State string            `json:"state"`
	// Verdict is "proven", "unproven" or "damaged".
	Verdict string `json:"verdict"`
	// Rule is the row of the decision table that matched: "seal", "verified_tail", "two_witnesses",
	// "remote_mark", "all_copies" or "none".
	Rule          string     `json:"rule"`
	Reason        string     `json:"reason"`
	Sealed        bool       `json:"sealed"`
	RecoveryPoint *Point     `json:"recovery_point"`
	WaitingFor    []string   `json:"waiting_for"`
	DropHistory   []Event    `json:"drop_history"`
	Survivors     []Survivor `json:"survivors"`
	Loss          *Loss      `json:"loss"`
	// MarkProofs lists sets of absent nodes. Each would complete a pair of a witness and a holder of its remote marks.
	MarkProofs [][]string `json:"mark_proofs,omitempty"`
	// Running lists the live nodes of WaitingFor, and ReplacedDisks those of them of which only a former disk can help.
	Running       []string `json:"running,omitempty"`
	ReplacedDisks []string `json:"replaced_disks,omitempty"`
	// FormerCopies lists the nodes outside WaitingFor that are down and have a copy. They prove nothing, but may reduce Loss.
	FormerCopies []string `json:"former_copies,omitempty"`
	// RecoversAutomatically is set if remote marks prove that Loss has no acknowledged write. An approval then only ends the wait for the nodes.
	RecoversAutomatically bool `json:"recovers_automatically,omitempty"`
	// Starting lists the nodes of WaitingFor and FormerCopies that tell the leader that they are starting.
	Starting []string `json:"starting,omitempty"`
	// PendingBlocks lists the approved blocks that the server has neither repaired nor deleted. Their keys answer DAMAGED.
	PendingBlocks []KeyRange `json:"pending_blocks,omitempty"`
	// IsSuspended is set if a forced rebuild of the metadata stored the record. A repeated rebuild may prove it.
	IsSuspended bool `json:"suspended,omitempty"`
	// MayOmitLosses is set if the record has no room for a further contradiction until Loss is approved.
	MayOmitLosses bool `json:"may_omit_losses,omitempty"`
	// AwaitsResume is set if the partition needs the archive while the rebuild is paused.
	AwaitsResume bool `json:"awaits_resume,omitempty"`
	// AwaitsRestore is set if the cluster serves nothing until an interrupted `salvor restore` is repeated.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// MayHaveContinued is set in a provisional diagnosis that has no loss report. It lists the absent nodes that may hold later writes, under a record that no running process has.
	MayHaveContinued []string `json:"may_have_continued,omitempty"`
	// Quarantined lists the live nodes with a quarantine item of the partition, if an approval would restart that empty.
	// For lost blocks, it lists those with quarantined tables that the primary has yet to ask.
	Quarantined []string `json:"quarantined,omitempty"`
}

// Survivor is one node's evidence, clipped by the recorded seals.
type Survivor struct {
	Node           string       `json:"node"`
	Ballot         model.Ballot `json:"ballot"`
	Committed      model.Decree `json:"committed"`
	Prepared       model.Decree `json:"prepared"`
	Witness        bool         `json:"witness"`
	TailVerified   bool         `json:"tail_verified"`
	DamagedEntries int          `json:"damaged_entries"`
}

// Loss is what an approval may lose. With source "block" the decree range is empty (both ends are 0),
// and KeyRanges bounds the loss.
type Loss struct {
	// BestCopy is the position that an approval keeps. Decree 0 restarts the partition empty.
	BestCopy    Point        `json:"best_copy"`
	FirstDecree model.Decree `json:"first_decree"`
	LastDecree  model.Decree `json:"last_decree"`
	// LastDecreeSource is "seal", "witness", "remote_mark", "decree_limit" or "block".
	LastDecreeSource string       `json:"last_decree_source"`
	CommittedThrough model.Decree `json:"committed_through"`
	FromTime         time.Time    `json:"from_time"`
	ToTime           time.Time    `json:"to_time"`
	// Keys lists the keys that are known to be in the decree range. It need not be complete.
	Keys      []Text     `json:"keys"`
	KeyRanges []KeyRange `json:"key_ranges"`
	Token     string     `json:"token"`
	// Tables tells whether KeyRanges is complete. It is nil for a contradiction, and in the history.
	Tables *TableVerification `json:"tables,omitempty"`
	// LastBallot is nonzero when a copy has returned with committed writes that the partition lacks. The decrees of
	// higher ballots are not lost, and BestCopy is the partition's present history.
	LastBallot model.Ballot `json:"last_ballot,omitempty"`
	// DamagedDecrees lists the decrees below BestCopy that no copy has intact. Every other decree through BestCopy is kept.
	DamagedDecrees []model.DecreeRange `json:"damaged_decrees,omitempty"`
	// HasAllKeys is set when Keys has the key of every decree at risk.
	HasAllKeys bool `json:"keys_complete"`
	// LikelyLastDecree and LikelyToTime estimate the last acknowledged write. Only LastDecree and ToTime are proven.
	LikelyLastDecree model.Decree `json:"likely_last_decree"`
	LikelyToTime     time.Time    `json:"likely_to_time"`
	// DecreeLimit is set in a pending report with the source "remote_mark". Its lead over LastDecree follows the recent write rate.
	DecreeLimit model.Decree `json:"decree_limit,omitempty"`
	// Ballot is that of the last primary that may have assigned a decree at risk. An approval before cluster version 3 lacks it.
	Ballot model.Ballot `json:"ballot,omitempty"`
	// OwnBallots is set after a forced rebuild of the metadata. A receipt with any other ballot is at risk, whatever its decree.
	OwnBallots model.BallotRanges `json:"own_ballots,omitempty"`
	// OmittedBallots has those other ballots that this cluster has issued after the last record that the rebuild heard.
	OmittedBallots model.BallotRanges `json:"omitted_ballots,omitempty"`
	// RebuildBallot is the first ballot after that rebuild. A receipt with a lower one is also at risk above LastDecree.
	RebuildBallot model.Ballot `json:"rebuild_ballot,omitempty"`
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
	Partition model.PartitionID `json:"partition"`
	// Events holds every retained change. The other lists are subsets of it.
	Events      []Event `json:"events"`
	DropHistory []Event `json:"drop_history"`
	Seals       []Event `json:"seals"`
	Approvals   []Event `json:"approvals"`
	// Donations lists the newest repairs and merges.
	Donations      []Donation      `json:"donations"`
	MissingReports *MissingReports `json:"missing_reports,omitempty"`
}

// MissingReports bounds the approved losses whose reports are no longer stored, as after `meta rebuild`.
type MissingReports struct {
	Partition model.PartitionID `json:"partition"`
	// LastDecree is at or above each lost decree.
	LastDecree model.Decree `json:"last_decree"`
	// HasBlocks is set if blocks were lost. Their key ranges are unknown.
	HasBlocks bool `json:"has_blocks"`
	// Before is later than the approvals, or zero if no such time is stored.
	Before time.Time `json:"before,omitzero"`
}

// Donation is data that one copy has supplied to the repair or the merge of another.
type Donation struct {
	Time     time.Time `json:"time"`
	Donor    string    `json:"donor"`
	Receiver string    `json:"receiver"`
	// Data names the decrees or the table blocks.
	Data string `json:"data"`
}

// Event is one change to a partition's record.
type Event struct {
	Epoch  model.Epoch  `json:"epoch"`
	Ballot model.Ballot `json:"ballot"`
	Time   time.Time    `json:"time"`
	// Kind is "open", "drop", "add", "seal", "reader", "approval" or "return".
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
