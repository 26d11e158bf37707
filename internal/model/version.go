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
	MinClusterVersion ClusterVersion = 5
	MaxClusterVersion ClusterVersion = 6
)

// Gates of cluster version 6. Each feature that the last release cannot decode has one, which is named for the feature. Code asks
// HasVersion about a gate, never about a number. A gate is deleted, with the code for its absence, once MinClusterVersion reaches it.
const (
	// StampedSectorVersion permits format 3 of the sectors of a node's log.
	StampedSectorVersion ClusterVersion = 6
	// MaskVersion permits Deletion.LastWrites and Time, Quarantined.Mask, Replay.KeptBelow, wire.Task.Mask and wire.TaskReply.LastWrite.
	MaskVersion ClusterVersion = 6
	// ClusterPortVersion permits Definition.ClusterClientPorts and wire.RebuildReport.ClusterClientPort.
	ClusterPortVersion ClusterVersion = 6
	// UnchecksummedBlocksVersion permits a frame of table blocks without a checksum, inside TLS. No frame is stored, so the sender
	// compares it with the receiver's Software.Max.
	UnchecksummedBlocksVersion ClusterVersion = 6
	// NodeListsVersion permits wire.Assignment.NodeListsID and the two fields after it.
	NodeListsVersion ClusterVersion = 6
	// PackedRoutesVersion permits wire.RoutingRequest.AcceptsPacked. No route is stored, so a router compares it with the member's Software.Max.
	PackedRoutesVersion ClusterVersion = 6
	// ZstandardCommandVersion permits metadata commands that are compressed with Zstandard.
	ZstandardCommandVersion ClusterVersion = 6
)

// Gates of released versions, which remain because they decide how stored data is read.
const (
	// StoredDefinitionVersion is the first whose metadata holds a Definition.
	StoredDefinitionVersion ClusterVersion = 2
	// UnprunedSealsVersion is the first whose metadata commands leave the seals of a sealed record unpruned.
	UnprunedSealsVersion ClusterVersion = 3
	// LineageVersion is the first with service epochs, the lineage, the roster and random ballot bases.
	LineageVersion ClusterVersion = 4
	// ArchiveBacklogVersion is the first whose node logs have records about unarchived entries.
	ArchiveBacklogVersion ClusterVersion = 4
	// MarkEvidenceVersion is the first whose metadata commands keep each remote mark while a record needs it.
	MarkEvidenceVersion ClusterVersion = 4
	// DeletionQueryVersion is the first whose metadata commands keep the deletions that a record has reduced, and their key sets.
	DeletionQueryVersion ClusterVersion = 4
	// HeldApprovalVersion is the first whose metadata commands note the newest approval that a proof could omit.
	HeldApprovalVersion ClusterVersion = 5
	// KeyHashVersion is the first whose archive descriptors name the key hash and a restore.
	KeyHashVersion ClusterVersion = 5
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
