package model

import (
	"reflect"
	"slices"
	"time"
)

//msgp:vartuple Settings Definition

// Recovery modes.
const (
	// RecoveryAuto applies every proven recovery at once.
	RecoveryAuto = "auto"
	// RecoveryManual leaves dead partitions to `salvor recover`. Failover stays automatic.
	RecoveryManual = "manual"
)

// UnrecordedOrigin is the Origin of every cluster that format version 1 created.
const UnrecordedOrigin = 1

// Definition is what all processes of a cluster agree on. The metadata service stores it, and each node keeps a copy.
// A stored Definition is immutable.
type Definition struct {
	// Revision is the Raft entry that stored the definition.
	Revision   Revision
	Version    ClusterVersion
	Partitions int
	Recovery   string
	Settings   Settings
	// NodeNames is indexed by NodeID. It is append-only, except that two IDs which a forced rebuild has presumed may be exchanged. An unused ID has the empty name.
	NodeNames []string
	// FormerLease and FormerIsolationTimeout are longer periods of earlier Settings that a renewal may still grant, or 0.
	FormerLease, FormerIsolationTimeout time.Duration
	// Origin tells apart the bootstraps that used one cluster ID. It is nonzero.
	Origin uint64

	Relocations                              RetiredList
	RelocationQuorum, FormerRelocationQuorum RetiredNumber
	// RestoreSource is nil unless `salvor restore` has filled the cluster.
	RestoreSource     *RestoreSource
	Retained          RetainedState
	UpgradeTermOffset RetiredNumber
	// Only a restore changes KeyHash, to that of the archive.
	KeyHash KeyHash
	// AwaitsRestore is set from the bootstrap by `salvor restore` until its seals. No partition opens meanwhile.
	AwaitsRestore bool
	// ClusterClientPorts is indexed by NodeID. A node without such a port has 0, or no element. It needs ClusterPortVersion.
	ClusterClientPorts []uint16
}

// GetOrigin returns Origin, or 0 if the receiver is nil.
func (d *Definition) GetOrigin() uint64 {
	if d == nil {
		return 0
	}
	return d.Origin
}

// GetRevision returns Revision, or the zero Revision if the receiver is nil.
func (d *Definition) GetRevision() Revision {
	if d == nil {
		return Revision{}
	}
	return d.Revision
}

// GetClusterClientPort returns the RESP port that node has for cluster clients, or 0. The receiver may be nil.
func (d *Definition) GetClusterClientPort(node NodeID) uint16 {
	if d == nil || int(node) >= len(d.ClusterClientPorts) {
		return 0
	}
	return d.ClusterClientPorts[node]
}

// FindNode returns the ID of the storage node with the given name. The receiver may be nil.
func (d *Definition) FindNode(name string) (NodeID, bool) {
	if d == nil {
		return 0, false
	}
	index := slices.Index(d.NodeNames, name)
	return NodeID(max(index, 0)), index >= 0 && name != ""
}

// Settings are the tunable values of a cluster.
type Settings struct {
	// Lease is how long one heartbeat lets a node serve reads alone, and the failure detection timeout.
	Lease time.Duration `yaml:"lease"`
	// IsolationTimeout is how long a node serves clients without a lease renewal.
	IsolationTimeout time.Duration `yaml:"isolation_timeout"`
	// ProgressInterval is the period of the lazy save of committed points.
	ProgressInterval time.Duration `yaml:"progress_interval"`
	// ReplaceLoneAfter is how long a partition with one live copy waits before it gets a new copy.
	ReplaceLoneAfter time.Duration `yaml:"replace_lone_after"`
	// ReplaceAfter is how long a partition with two live copies waits for the third node to return.
	ReplaceAfter time.Duration `yaml:"replace_after"`
	// SyncRate bounds the sustained group commits per second of a node's log.
	SyncRate int `yaml:"sync_rate"`
	// LogSize is the size of a node's log above which its oldest segments are reclaimed.
	LogSize ByteSize `yaml:"log_size"`
	// MemoryTableSize is the size of a node's entries without a checkpoint above which it flushes them.
	MemoryTableSize ByteSize `yaml:"memory_table_size"`
	// CacheSize is the size of a node's table cache.
	CacheSize CacheSize `yaml:"cache_size,omitempty"`
	// MarkHolders bounds the number of nodes that store each node's remote marks, with which one witness of a power cut is a proof.
	MarkHolders HolderCount `yaml:"mark_holders,omitempty"`
	// Archive is the URL of the object store that receives the archive.
	Archive ArchiveURL `yaml:"archive,omitempty"`
	// ArchiveRetention is how far back the archive can restore.
	ArchiveRetention Retention `yaml:"archive_retention,omitempty"`
	// ConfirmationQuorum, if nonzero, is the number of nodes that confirm each metadata entry.
	ConfirmationQuorum QuorumSize `yaml:"confirmation_quorum,omitempty"`
	// SlowRequestThreshold is the latency from which a node logs a request.
	SlowRequestThreshold SlowThreshold `yaml:"slow_request_threshold,omitempty"`
}

// SlowThreshold is the setting slow_request_threshold, in nanoseconds. 0 is the default.
type SlowThreshold int64

// ApplyOverrides returns s with each field replaced by that of overrides, unless the latter is zero.
func (s Settings) ApplyOverrides(overrides Settings) Settings {
	for field, value := range reflect.ValueOf(overrides).Fields() {
		if !value.IsZero() {
			reflect.ValueOf(&s).Elem().FieldByIndex(field.Index).Set(value)
		}
	}
	if s.MarkHolders == zeroHolderOverride {
		s.MarkHolders = 0
	}
	return s
}

// maxTrackingProgressInterval is the longest ProgressInterval with which committed points are tracked between their saves.
const maxTrackingProgressInterval = time.Minute

// TracksCommits reports whether each commit soon reaches the metadata leader's memory and the members' logs. No proof
// needs that. It exposes faults outside the fault model. The receiver may be nil.
func (d *Definition) TracksCommits() bool {
	return d != nil && d.Settings.ProgressInterval <= maxTrackingProgressInterval
}
