// Package api defines the operator API of the metadata leader: JSON over HTTP.
//
// A member that is not the leader answers 503, a refusal is 409, a malformed request is 400, and each
// has an Error body. Every request may be repeated after a failure.
package api

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Endpoints. Each takes a POST whose body is a Request.
const (
	PathStatus           = "/v1/status"            // Returns Status.
	PathPartitions       = "/v1/partitions"        // Returns PartitionList.
	PathDiagnose         = "/v1/diagnose"          // Takes an optional Partition. Returns Diagnosis.
	PathRecover          = "/v1/recover"           // Takes an optional Partition. Returns Recovery.
	PathApprove          = "/v1/approve"           // Takes Partition, Token and Operator. Returns Recovery.
	PathHistory          = "/v1/history"           // Takes Partition. Returns History.
	PathTimings          = "/v1/timings"           // Returns Timings.
	PathCheckpoint       = "/v1/checkpoint"        // Takes TaskID. Returns TaskState.
	PathScrub            = "/v1/scrub"             // Takes TaskID. Returns TaskState.
	PathQuarantineList   = "/v1/quarantine/list"   // Returns QuarantineList.
	PathQuarantineExport = "/v1/quarantine/export" // Takes Node, Name, Cursor and MaxVersion. Returns QuarantinePage.
	PathQuarantinePurge  = "/v1/quarantine/purge"  // Takes TaskID, Node, Names and MaxVersion. Returns TaskState.
	PathRebuildMeta      = "/v1/meta/rebuild"      // Takes the Nodes that are permanently lost. Returns MetaRebuild.
	PathCheckStop        = "/v1/ok-to-stop"        // Takes Nodes. Returns StopCheck.
	PathDrain            = "/v1/drain"             // Takes Node. Returns DrainState.
	PathCancelDrain      = "/v1/drain/cancel"      // Takes Node. Returns an empty object.
	PathSetRebuild       = "/v1/rebuild/set"       // Takes Rebuild. Returns RebuildStatus.
	PathEstimateRebuild  = "/v1/rebuild/estimate"  // Takes Nodes. Returns RebuildEstimate.
	PathDecommission     = "/v1/decommission"      // Takes Nodes. Returns an empty object.
	PathRecommission     = "/v1/recommission"      // Takes Nodes. Returns an empty object.
	PathBootstrap        = "/v1/bootstrap"         // Takes Cluster. Returns Bootstrap.
	PathSettings         = "/v1/settings"          // Returns Settings.
	PathSetSettings      = "/v1/settings/set"      // Takes Assignments. Returns Settings.
	PathFinalizeUpgrade  = "/v1/upgrade/finalize"  // Returns Upgrade.
)

// Endpoints on the first port of every process that has credentials. They accept any role.
const (
	PathRevocations    = "/v1/revocations"    // Returns the revocations of certificates, as an array.
	PathReauthenticate = "/v1/reauthenticate" // Takes the bindings of the caller's connections as an array. Returns those that are open.
)

// Request holds the parameters of all endpoints.
type Request struct {
	// Brief omits the drop histories from a diagnosis.
	Brief     bool               `json:"brief,omitempty"`
	Partition *model.PartitionID `json:"partition,omitempty"`
	Token     string             `json:"token,omitempty"`
	Operator  string             `json:"operator,omitempty"`
	// CheckedPartitions has the tables of these partitions read for a brief diagnosis of the whole cluster.
	CheckedPartitions []model.PartitionID `json:"checked_partitions,omitempty"`
	// LookupID, unless it is 0, excludes the reads of CheckedPartitions that precede the first request with it.
	LookupID uint64 `json:"lookup_id,omitempty,string"`
	// TaskID is random and nonzero. Requests with one TaskID poll one task.
	TaskID  uint64        `json:"task_id,omitempty"`
	Node    string        `json:"node,omitempty"`
	Nodes   []string      `json:"nodes,omitempty"`
	Name    string        `json:"name,omitempty"`
	Names   []string      `json:"names,omitempty"`
	Cursor  []byte        `json:"cursor,omitempty"`
	Rebuild RebuildChange `json:"rebuild,omitzero"`
	// PartitionCount is that of the caller's cluster file. If it is not 0, it must be the cluster's.
	PartitionCount int             `json:"partition_count,omitempty"`
	Cluster        *config.Cluster `json:"cluster,omitempty"`
	Member         *config.Meta    `json:"member,omitempty"`
	Assignments    []string        `json:"assignments,omitempty"`
	// ListedNodes names the nodes of the caller's cluster file.
	ListedNodes []string `json:"listed_nodes,omitempty"`
	// WasHalted, Force and IgnoresArchiveErrors are as in MetaRebuildRequest.
	IgnoresArchiveErrors bool `json:"ignore_archive_errors,omitempty"`
	Force                bool `json:"force,omitempty"`
	WasHalted            bool `json:"was_halted,omitempty"`

	// MaxVersion is the highest cluster version whose quarantined writes the caller can interpret. A program before version 5 omits it.
	MaxVersion model.ClusterVersion `json:"max_version,omitempty"`

	// Time is the caller's present time.
	Time time.Time `json:"time,omitzero"`

	Bootstrap BootstrapOptions `json:"bootstrap,omitzero"`

	Revocation wire.Revocation `json:"revocation,omitzero"`
	Restore    *RestoreRequest `json:"restore,omitempty"`
	Top        TopRequest      `json:"top,omitzero"`
}

// Error is the body of a failed request.
type Error struct {
	Message string `json:"error"`
	// Leader names the leader, when a member that is not the leader knows it.
	Leader string `json:"leader,omitempty"`
	// LeaderAddress is the admin address that this member has for Leader. The caller's cluster file may have another.
	LeaderAddress string `json:"leader_address,omitempty"`
	// AwaitsNodes is set by a new leader that answers once it knows which nodes are alive, which can take a lease.
	AwaitsNodes bool `json:"awaits_nodes,omitempty"`
	// IsWaiting is set by a leader whose Message names what the request waits for.
	IsWaiting bool `json:"waiting,omitempty"`
}

// KeyHashUnknown is the Status.KeyHash of a source that lacks the cluster's current definition.
const KeyHashUnknown = "unknown"

// Status summarizes the cluster.
type Status struct {
	Leader     string          `json:"leader"`
	Nodes      []NodeStatus    `json:"nodes"`
	Partitions PartitionCounts `json:"partitions"`
	Rebuild    RebuildStatus   `json:"rebuild"`
	// KeyHash is the name of a model.KeyHash, or KeyHashUnknown. A release that omits it has model.KeyHashCRC32.
	KeyHash string `json:"key_hash"`
	// Conditions lists everything that is wrong, and Alarms those of them that no other field shows. AddConditions sets both.
	Conditions []Condition  `json:"conditions"`
	Alarms     []string     `json:"alarms"`
	Metas      []MetaStatus `json:"metas"`
	// Recovery is the stored recovery mode.
	Recovery       string               `json:"recovery"`
	ClusterVersion model.ClusterVersion `json:"cluster_version"`
	Provenance
}

// NodeStatus describes one storage node.
type NodeStatus struct {
	Name          string `json:"name"`
	Rack          string `json:"rack"`
	Zone          string `json:"zone,omitempty"`
	Alive         bool   `json:"alive"`
	ClientAddress string `json:"client_address"`
	// ClusterClientPort is 0 until the metadata has one.
	ClusterClientPort uint16           `json:"cluster_client_port,omitempty"`
	Generation        model.Generation `json:"generation"`
	Decommissioned    bool             `json:"decommissioned"`
	TableBytes        int64            `json:"table_bytes"`
	// FreeBytes is the disk space that the node last reported.
	FreeBytes int64 `json:"free_bytes"`
	// Draining is set from a drain until the node restarts, or the drain is cancelled.
	Draining bool `json:"draining"`
	// RebuildBytesReceived and RebuildBytesSent count the blocks of new copies in the current run.
	RebuildBytesReceived int64 `json:"rebuild_bytes_received"`
	RebuildBytesSent     int64 `json:"rebuild_bytes_sent"`
	// RebuildBudget is the node's bytes per second for background work in each direction.
	RebuildBudget int64 `json:"rebuild_budget"`
	// MarkHolders names the nodes that hold the remote marks of the node's last run.
	MarkHolders []string `json:"mark_holders,omitempty"`
	Software
}

// PartitionCounts counts the partitions in each state.
type PartitionCounts struct {
	Healthy  int `json:"healthy"`
	Degraded int `json:"degraded"`
	ReadOnly int `json:"read_only"`
	Dead     int `json:"dead"`
	// Damaged counts the partitions whose live copies report a lost block. Each is also counted in its state.
	Damaged int `json:"damaged"`
}

// RebuildStatus counts the bytes of assembly, catch-up and repair. BytesCopied covers every run that the
// current leader has heard from.
type RebuildStatus struct {
	BytesRemaining int64 `json:"bytes_remaining"`
	BytesCopied    int64 `json:"bytes_copied"`
	// Paused tells that an operator has paused the copying of new replicas.
	Paused bool `json:"paused"`
	// BytesPerSecond is the recent rate of the whole cluster.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// EstimatedSeconds is the time that LimitingNode needs at its recent rate, and 0 if unknown.
	EstimatedSeconds float64 `json:"estimated_seconds"`
	// LimitingNode is the node that will finish last, and empty if nothing is being rebuilt.
	LimitingNode string `json:"limiting_node"`
	// LiveP99Milliseconds is the highest recent write p99 that a primary has measured.
	LiveP99Milliseconds float64 `json:"live_p99_ms"`
	DeadlineSeconds     float64 `json:"deadline_seconds"`
	LatencyFactor       float64 `json:"latency_factor"`
	// FixedRate is each node's bytes per second, or 0 if the controller finds the rate.
	FixedRate int64 `json:"fixed_rate"`
	// ConflictNodes exceed the latency budget at the lowest rate that the deadline, a second copy or the latency limit allows.
	ConflictNodes []string `json:"conflict_nodes"`
	// MissingBytes is the size of the copies that no live node has been given, and SpareBytes what the live nodes can take.
	MissingBytes int64 `json:"missing_bytes"`
	SpareBytes   int64 `json:"spare_bytes"`
	// Waits has one element for each kind of timer that postpones a recovery or a new copy.
	Waits []PendingWait `json:"waits"`
}

// PartitionList lists all partitions by ID.
type PartitionList struct {
	Partitions []Partition `json:"partitions"`
}

// Partition describes one partition.
type Partition struct {
	ID    model.PartitionID `json:"id"`
	State string            `json:"state"`
	// Primary is the primary or the lone reader, and null for a dead partition.
	Primary *string `json:"primary"`
	// Replicas is the lone reader of a read-only partition, and otherwise the last write set.
	Replicas []string `json:"replicas"`
	// Copies is every node that holds data, stale copies included.
	Copies []string `json:"copies"`
	// Damaged is set while a live copy reports a lost block.
	Damaged bool `json:"damaged"`
}

// Recovery is the state of recovery. PathRecover permits proven recoveries, and answers within about a
// second: callers repeat it for as long as they wait, and merge the Recovered lists.
type Recovery struct {
	// Recovered lists the partitions that were dead at this or the previous request and now serve.
	Recovered []Recovered `json:"recovered"`
	// Unrecovered lists the partitions that are still dead.
	Unrecovered []model.PartitionID `json:"unrecovered"`
	// InProgress counts the partitions that can still advance with the nodes that are alive now.
	InProgress int `json:"in_progress"`
	// ApprovalPending is set if the request named a partition, and that still has an approved lost block.
	ApprovalPending bool `json:"approval_pending,omitempty"`
	// AwaitsUpgrade is set if ApprovalPending lasts until the upgrade is finalized.
	AwaitsUpgrade bool `json:"awaits_upgrade,omitempty"`
	// ApprovalEnded is set if the request named a partition, and a block of its last approval is lost and no longer approved.
	ApprovalEnded bool `json:"approval_ended,omitempty"`
	// HasNewReport is set if the request repeated a stored approval, and the partition had a loss report that it does not cover.
	HasNewReport bool `json:"new_report,omitempty"`
	// Unconfirmed is the cause of ConditionMetadataUnconfirmed, if a requested partition refuses writes only because of it.
	Unconfirmed string `json:"unconfirmed,omitempty"`
	// ArchiveError is the failure of one node to read the archive.
	ArchiveError string `json:"archive_error,omitempty"`
}

// DeletionAwaitsUpgradeMessage is in the reason of a partition whose approved blocks stay lost before model.MaskVersion.
const DeletionAwaitsUpgradeMessage = "the deletion needs cluster version 6: run 'salvor upgrade finalize'"

// ArchiveWaiverSuffix ends the token of a report of lost blocks that warns of an unread archive. Its approval deletes them even if
// the archive does not answer.
const ArchiveWaiverSuffix = "-noarchive"

// ArchiveNotFoundWarning is in the reason of a report for which no node has found a position in a directory store. An approval of its
// blocks needs ArchiveWaiverSuffix.
const ArchiveNotFoundWarning = "the archive was NOT found"

// Recovered is one partition that returned to service.
type Recovered struct {
	ID            model.PartitionID `json:"id"`
	RecoveryPoint Point             `json:"recovery_point"`
}

// Timings tells when each node and each partition last passed the stages of a recovery under this leader.
// Times are Unix nanoseconds, and 0 for a stage that was not passed.
type Timings struct {
	Nodes      []NodeTiming      `json:"nodes"`
	Partitions []PartitionTiming `json:"partitions"`
}

// NodeTiming is the start of a node's current run.
type NodeTiming struct {
	Name       string `json:"name"`
	Started    int64  `json:"started"`
	Replayed   int64  `json:"replayed"`
	Registered int64  `json:"registered"`
}

// PartitionTiming is a partition's last recovery.
type PartitionTiming struct {
	// Fenced is when the last of the deciding fences was sent.
	Fenced  int64 `json:"fenced"`
	Decided int64 `json:"decided"`
	// DecideTime is the duration of the decision.
	DecideTime int64 `json:"decide_time"`
	Sealed     int64 `json:"sealed"`
	Assembled  int64 `json:"assembled"`
	Opened     int64 `json:"opened"`
}

// StopCheck tells whether processes can stop without making a partition unwritable.
type StopCheck struct {
	OK bool `json:"ok"`
	// AtRisk lists the partitions that would lack two working replicas, or refuse values.
	AtRisk []model.PartitionID `json:"at_risk"`
	// WaitingFor names their other copies that are down, silent, impaired, draining or catching up.
	WaitingFor []string `json:"waiting_for"`
	// LocalErrors has "name: cause" for each live node that a local error keeps from holding roles.
	LocalErrors []string `json:"local_errors"`
	// LosesQuorum is set if too few current metadata members would remain. WaitingFor then names the others too.
	LosesQuorum bool `json:"loses_quorum"`
	// LosesConfirmation is set if too few nodes would remain to confirm the metadata. AtRisk then lists every partition.
	LosesConfirmation bool `json:"loses_confirmation,omitempty"`
	// ExpiredCertificates names the running targets that could not connect again, because their certificates have expired.
	ExpiredCertificates []string `json:"expired_certificates,omitempty"`
	// FailedLinks lists the pairs of remaining processes that the service would need, and that did not reach each other.
	FailedLinks []Link `json:"failed_links,omitempty"`
	// FullNodes names the remaining members of those partitions whose disks are down to their reserve.
	FullNodes []string `json:"full_nodes,omitempty"`
	// Contradicted lists those of AtRisk that refuse clients until a contradiction is approved.
	Contradicted []model.PartitionID `json:"contradicted,omitempty"`
	// Unwritable lists the partitions that are already dead or read-only, whether or not a target has a copy. PathDrain omits them.
	Unwritable []model.PartitionID `json:"unwritable,omitempty"`
	// RemainingVoters names the current voters that are no targets, if a member is one.
	RemainingVoters []string `json:"-"`
	// Conditions holds those of WaitingFor, ExpiredCertificates and the nodes whose disks are full. PathDrain omits them.
	Conditions []Condition `json:"conditions"`
}

// DrainState is the progress of a drain. Callers repeat the request until Done is set.
type DrainState struct {
	StopCheck
	// RoleCount is the number of roles that the node still holds, as a mark holder too.
	RoleCount int  `json:"roles"`
	Done      bool `json:"done"`
}

// TaskState is the state of a task on all live nodes.
type TaskState struct {
	Done               bool  `json:"done"`
	BlocksTotal        int64 `json:"blocks_total"`
	BlocksChecked      int64 `json:"blocks_checked"`
	BlocksRepaired     int64 `json:"blocks_repaired"`
	BlocksUnrepairable int64 `json:"blocks_unrepairable"`
	// RepairedByNode has the nonzero parts of BlocksRepaired.
	RepairedByNode map[string]int64 `json:"repaired_by_node,omitempty"`
	// WaitingFor names the nodes or partitions that have not finished.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Errors describes each node's failure.
	Errors []string `json:"errors"`
	// Unreachable names the nodes that are down or did not answer.
	Unreachable []string `json:"unreachable"`
	// LostBlocks and DamagedEntries name what a finished scrub could not repair in the replicas.
	LostBlocks     []LostBlock      `json:"lost_blocks,omitempty"`
	DamagedEntries []DamagedEntries `json:"damaged_entries,omitempty"`
}

// String lists the counts.
func (c PartitionCounts) String() string {
	text := fmt.Sprintf("%d healthy, %d degraded, %d read-only, %d dead", c.Healthy, c.Degraded, c.ReadOnly, c.Dead)
	if c.Damaged > 0 {
		text += fmt.Sprintf("; %d of them DAMAGED", c.Damaged)
	}
	return text
}

// IsComplete reports whether no partition is dead or unconfirmed, and no approval is pending, has ended without effect, or is outdated.
func (r *Recovery) IsComplete() bool {
	return len(r.Unrecovered) == 0 && !r.ApprovalPending && !r.ApprovalEnded && !r.HasNewReport && r.Unconfirmed == ""
}
