// Package config defines the cluster file, which every process and operator command reads.
package config

import "time"

// Recovery modes.
const (
	// RecoveryAuto applies every proven recovery at once.
	RecoveryAuto = "auto"
	// RecoveryManual leaves dead partitions to `salvor recover`. Failover stays automatic.
	RecoveryManual = "manual"
)

// Cluster is the content of a cluster file.
type Cluster struct {
	// Version is the version of the file format.
	Version int `yaml:"version"`
	// ID is random. Processes refuse peers and data directories with another ID.
	ID         string   `yaml:"id"`
	Partitions int      `yaml:"partitions"`
	Recovery   string   `yaml:"recovery"`
	Settings   Settings `yaml:"settings"`
	Metas      []Meta   `yaml:"metas"`
	// Nodes is append-only: a node's index is its proto.NodeID.
	Nodes []Node `yaml:"nodes"`
}

// Meta is a member of the metadata service.
type Meta struct {
	Name string `yaml:"name"`
	// Address serves nodes, routing requests and Raft.
	Address string `yaml:"address"`
	// AdminAddress serves operator commands over HTTP.
	AdminAddress string `yaml:"admin_address"`
}

// Node is a storage node.
type Node struct {
	Name string `yaml:"name"`
	Rack string `yaml:"rack"`
	// Address serves other nodes and the Go client.
	Address string `yaml:"address"`
	// ClientAddress serves RESP.
	ClientAddress string `yaml:"client_address"`
}

// ByteSize is a number of bytes, written in YAML with a unit, as in 64MiB.
type ByteSize int64

// Settings must be equal on all processes of a cluster.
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
	// LogSize is the size of a node's log above which its oldest segments are reclaimed.
	LogSize ByteSize `yaml:"log_size"`
	// MemoryTableSize is the size of a node's entries without a checkpoint above which it flushes them.
	MemoryTableSize ByteSize `yaml:"memory_table_size"`
	// CacheSize is the size of a node's block cache.
	CacheSize ByteSize `yaml:"cache_size"`
}

// DefaultSettings returns the settings of a cluster file that names none.
func DefaultSettings() Settings {
	return Settings{
		Lease:            1500 * time.Millisecond,
		IsolationTimeout: 30 * time.Second,
		ProgressInterval: 5 * time.Second,
		ReplaceLoneAfter: time.Minute,
		ReplaceAfter:     10 * time.Minute,
		LogSize:          256 << 20,
		MemoryTableSize:  96 << 20,
		CacheSize:        64 << 20,
	}
}
