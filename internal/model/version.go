package model

import (
	"fmt"
	"runtime/debug"
	"sync"
)

//msgp:vartuple Software

// ClusterVersion numbers the sets of entry kinds, fields and file formats that a cluster may use. A program uses those
// of a version only once Definition.Version has reached it, so the previous program can run beside it until then.
type ClusterVersion uint8

// The cluster versions in which this program can run. It reads the data of every earlier one, whose metadata its first
// leader migrates to MinClusterVersion.
const (
	MinClusterVersion ClusterVersion = 3
	MaxClusterVersion ClusterVersion = 6
)

// Each feature that the previous release cannot decode has a gate: a constant that is named for the feature. Code asks
// HasVersion about a gate, never about a number. Gates may share a version until it is released. A gate is deleted,
// with the code for its absence, once MinClusterVersion reaches it.
const (
	// ArchiveReadErrorVersion permits the failure of reads in a node's archive statistics.
	ArchiveReadErrorVersion ClusterVersion = 4
	// KeyHashVersion permits KeyHashSlot.
	KeyHashVersion ClusterVersion = 5
	// TransactionVersion permits EntryTransaction, the table records of collections, and the requests that have a Transaction.
	TransactionVersion ClusterVersion = 5
	// BulkVersion permits wire.OperationExport, Transaction.Import and CollectionHeader.ImportTag. It equals TransactionVersion.
	BulkVersion = TransactionVersion
	// AnnotationVersion permits Annotations in an operation and in a table record. It equals TransactionVersion.
	AnnotationVersion = TransactionVersion
	// ReturnedSizeLimitVersion permits wire.Options.ReturnedSizeLimit.
	ReturnedSizeLimitVersion ClusterVersion = 4
	// SealedEndsVersion permits wire.SealedEnds, and its content in a batch.
	SealedEndsVersion ClusterVersion = 4
	// PendingRestoreVersion permits Definition.AwaitsRestore and wire.TaskFindArchive.
	PendingRestoreVersion ClusterVersion = 5
	// MountCheckVersion permits wire.TaskPutNonce and wire.TaskFindNonce.
	MountCheckVersion ClusterVersion = 5
	// OwnWritesVersion permits RestoreSource.TracksOwnWrites, and with it Manifest.OwnWriteFence and Evidence.HasOnlyRestoredWrites.
	OwnWritesVersion ClusterVersion = 5
	// ArchiveBacklogVersion permits the revision in a batch, and the messages and log records about unarchived entries.
	ArchiveBacklogVersion ClusterVersion = 4
	// ConfirmedLogVersion permits the messages and files with which nodes hold and confirm the metadata log.
	ConfirmedLogVersion ClusterVersion = 4
	// LineageVersion permits service epochs, the lineage and random ballot bases.
	LineageVersion ClusterVersion = 4
	// TableVerificationVersion permits wire.VerifyTables and Evidence.Tables.
	TableVerificationVersion ClusterVersion = 4
	// SourceBallotsVersion permits RestoreSource.Ballots, and with it Lineage.SourceBallots.
	SourceBallotsVersion ClusterVersion = 5
	// ReturnedWritesVersion permits Contradiction.IsCovered, and with it Record.ReturnedEnds and the metadata's event of a return.
	// It also permits wire.QuarantineItem.IsUnreported.
	ReturnedWritesVersion ClusterVersion = 5
	// ReportedBlocksVersion permits the note in a stored approval that the history has the reports of all earlier blocks.
	ReportedBlocksVersion ClusterVersion = 5
	// LookupIDVersion permits wire.VerifyTables.LookupID, and with it TableVerification.FinishedLookups.
	LookupIDVersion ClusterVersion = 5
	// MarkEvidenceVersion permits Record.DiskProofs, and keeps each remote mark while a record needs it.
	MarkEvidenceVersion ClusterVersion = 4
	// MarkContentVersion permits MarkContent, MarkedRun.PeerRuns and wire.MarkSurvey.
	MarkContentVersion ClusterVersion = 5
	// WriteTimeoutVersion permits wire.Request.TimeoutMilliseconds. No request is stored, so a router compares it with the node's Software.Max.
	WriteTimeoutVersion ClusterVersion = 4
	// RunEndBoundVersion permits wire.Register.MinLastRunEnd.
	RunEndBoundVersion ClusterVersion = 4
	// ReadOnlyRunVersion permits Identity.IsReadOnly and wire.Register.IsReadOnly.
	ReadOnlyRunVersion ClusterVersion = 5
	// EpochRunsVersion permits Identity.EpochRuns.
	EpochRunsVersion ClusterVersion = 5
	// PriorGenerationVersion permits the generation in the metadata's evidence of a forced rebuild.
	PriorGenerationVersion ClusterVersion = 5
	// LateWitnessVersion permits DiskProof.AbsentMembers, and with it wire.MarkReport.WitnessedSeals.
	LateWitnessVersion ClusterVersion = 5
	// HostVersion permits the host of a node in wire.RebuildReport and in the metadata.
	HostVersion ClusterVersion = 5
	// SpaceLevelVersion permits wire.Ack.SpaceLevel, the two fields after it, and wire.RebuildReport.ReclaimableBytes.
	SpaceLevelVersion ClusterVersion = 5
	// LoneReserveVersion permits wire.Assignment.LoneFullNodes and wire.NodeStats.ReserveLevel.
	LoneReserveVersion ClusterVersion = 5
	// AbsenceVersion permits wire.HealthCheck.Absences with its stamp AbsencesAt.
	AbsenceVersion ClusterVersion = 5
	// ExitReportVersion permits wire.ExitReport.
	ExitReportVersion ClusterVersion = 4
	// DeletionQueryVersion permits wire.DeletionQuery, PagedKeySets, and the metadata's copy of the deletions that a record has reduced.
	DeletionQueryVersion ClusterVersion = 4
	// MembershipVersion permits configurations in the Raft log, and the message MemberList.
	MembershipVersion ClusterVersion = 5
	// OneSyncCommitVersion permits a log frame and its copy to share a sync.
	OneSyncCommitVersion ClusterVersion = 5
	// FeedVersion permits wire.FeedRequest, and BacklogHeader.IsFeed.
	FeedVersion ClusterVersion = 5
	// SignedRevocationVersion permits the author, signature and time of a wire.Revocation.
	SignedRevocationVersion ClusterVersion = 5
	// SlowThresholdVersion permits Settings.SlowRequestThreshold.
	SlowThresholdVersion ClusterVersion = 5
	// IntactForeignDiskVersion permits Identity.RunEnds, and lets a disk keep its generation after entries that changed none of its copies.
	IntactForeignDiskVersion ClusterVersion = 5
	// StoredDisputeVersion permits the metadata's list of the nodes that have accepted a higher service epoch.
	StoredDisputeVersion ClusterVersion = 5
	// HeldApprovalVersion permits the metadata's revision of the newest approval that a proof could omit.
	HeldApprovalVersion ClusterVersion = 5
	// ExpiredDeletionVersion permits wire.ChangeRequest.IsExpired.
	ExpiredDeletionVersion ClusterVersion = 5
	// SwappedNodesVersion permits a metadata command that exchanges the IDs of two nodes.
	SwappedNodesVersion ClusterVersion = 5
	// ProvenHistoryVersion permits the metadata's copy of a forced rebuild's definition, and a history in the change of a record.
	ProvenHistoryVersion ClusterVersion = 5
	// HeldLogOwnerVersion permits wire.HoldRequest.Origin, and with it the owner in a holder's catalog.
	HeldLogOwnerVersion ClusterVersion = 5
	// SyncedDefinitionVersion permits wire.NodeStats.HasUnsyncedDefinition.
	SyncedDefinitionVersion ClusterVersion = 5
	// HolderPingVersion permits MarkHolder.IsPinged, and with it wire.HolderPing.
	HolderPingVersion ClusterVersion = 5
	// MissedSealVersion permits Record.MissedSeals.
	MissedSealVersion ClusterVersion = 5
	// ProvenEndVersion permits Record.ProvenEnds.
	ProvenEndVersion ClusterVersion = 5
	// LinkCheckVersion permits wire.Fence.ProbedPeers and ProbedMembers, and with them the fields of the reply.
	LinkCheckVersion ClusterVersion = 5
	// AwaitedCopyVersion permits Evidence.Awaited and wire.Assignment.DownNodes.
	AwaitedCopyVersion ClusterVersion = 5
	// ArchiveSpoolVersion permits the files with unarchived entries that exceed a node's memory.
	ArchiveSpoolVersion ClusterVersion = 5
	// UnforwardedVersion adds wire.HealthReport.Unforwarded.
	UnforwardedVersion ClusterVersion = 5
	// ClockJumpVersion permits the trusted time in wire.TimeAssignment and wire.TimeReport, and the jump of the clocks in the metadata.
	ClockJumpVersion ClusterVersion = 5
	// DonationCandidateVersion permits wire.EntryRequest.ID, and with it the other fields of a salvage's requests and replies.
	DonationCandidateVersion ClusterVersion = 5
)

// Gates of cluster version 6. Each feature that the last release cannot decode has one, which is named for the feature.
const (
	// UnchecksummedBlocksVersion permits a frame of table blocks without a checksum, inside TLS. No frame is stored, so the sender
	// compares it with the receiver's Software.Max.
	UnchecksummedBlocksVersion ClusterVersion = 6
)

// Gates of released versions, which remain because they decide how stored data is read.
const (
	// StoredDefinitionVersion is the first whose metadata holds a Definition.
	StoredDefinitionVersion ClusterVersion = 2
	// UnprunedSealsVersion is the first whose metadata commands leave the seals of a sealed record unpruned.
	UnprunedSealsVersion ClusterVersion = 3
)

// Software identifies the program of one process.
type Software struct {
	// Build is the module version.
	Build    string
	Min, Max ClusterVersion
}

// CheckVersion returns an error unless the program can run in a cluster of the given version.
func (s Software) CheckVersion(version ClusterVersion) error {
	if version < s.Min || version > s.Max {
		return fmt.Errorf("the cluster has version %d, and program %s supports versions %d to %d", version, s.Build, s.Min, s.Max)
	}
	return nil
}

// CheckStoredVersion returns an error unless the program can read the data of the given version.
func (s Software) CheckStoredVersion(version ClusterVersion) error {
	return s.CheckVersion(max(version, s.Min))
}

// GetSoftware describes the running program. Build is what the Go toolchain recorded: a tag, or a pseudo-version.
var GetSoftware = sync.OnceValue(func() Software {
	info, _ := debug.ReadBuildInfo() // Every binary that is built in module mode has it.
	return Software{Build: info.Main.Version, Min: MinClusterVersion, Max: MaxClusterVersion}
})

// HasVersion reports whether the cluster may use the entry kinds, fields and formats of version. The receiver may be nil.
func (d *Definition) HasVersion(version ClusterVersion) bool { return d != nil && d.Version >= version }
