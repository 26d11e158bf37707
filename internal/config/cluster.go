// Package config defines the cluster file, which every process and operator command reads.
package config

import (
	"crypto/rand"
	"encoding/hex"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// FormatVersion is the version of the cluster file format.
const FormatVersion = 1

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
	ID         string `yaml:"id"`
	Partitions int    `yaml:"partitions"`
	Recovery   string `yaml:"recovery"`
	// Credentials is the credentials directory, relative to the cluster file. Without it, processes use neither
	// TLS nor authentication, and bind only loopback.
	Credentials string   `yaml:"credentials,omitempty"`
	Settings    Settings `yaml:"settings"`
	Metas       []Meta   `yaml:"metas"`
	// Nodes is append-only: a node's index is its proto.NodeID.
	Nodes []Node `yaml:"nodes"`

	// baseDirectory is that of the cluster file, if Credentials is set.
	baseDirectory string
}

// EnableCredentials sets Credentials to a directory beside clusterFile that is named after it.
func (c *Cluster) EnableCredentials(clusterFile string) {
	c.Credentials = strings.TrimSuffix(filepath.Base(clusterFile), filepath.Ext(clusterFile)) + "-credentials"
	c.baseDirectory = filepath.Dir(clusterFile)
}

// GetCredentialsDirectory returns the path that Credentials refers to.
func (c *Cluster) GetCredentialsDirectory() string {
	if filepath.IsAbs(c.Credentials) {
		return c.Credentials
	}
	return filepath.Join(c.baseDirectory, c.Credentials)
}

// NewCluster returns a cluster with a random ID, default settings and no processes.
func NewCluster(partitionCount int) *Cluster {
	var id [8]byte
	rand.Read(id[:])
	return &Cluster{
		Version:    FormatVersion,
		ID:         hex.EncodeToString(id[:]),
		Partitions: partitionCount,
		Recovery:   RecoveryAuto,
		Settings:   DefaultSettings(),
	}
}

// FindNode returns the ID of the storage node with the given name.
func (c *Cluster) FindNode(name string) (proto.NodeID, bool) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	return proto.NodeID(max(index, 0)), index >= 0
}

// FindMeta returns the index in Metas of the metadata member with the given name.
func (c *Cluster) FindMeta(name string) (int, bool) {
	index := slices.IndexFunc(c.Metas, func(meta Meta) bool { return meta.Name == name })
	return max(index, 0), index >= 0
}

// ListRacks returns the racks in the order of their first nodes.
func (c *Cluster) ListRacks() []string {
	var racks []string
	for _, node := range c.Nodes {
		if !slices.Contains(racks, node.Rack) {
			racks = append(racks, node.Rack)
		}
	}
	return racks
}

// GetSharedMemoryDirectory returns the tmpfs directory in which each node of a cluster has, by default, a
// subdirectory of its own name.
func GetSharedMemoryDirectory(clusterID string) string {
	return filepath.Join("/dev/shm", "salvor-"+clusterID)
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
	// SyncRate bounds the sustained group commits per second of a node's log.
	SyncRate int `yaml:"sync_rate"`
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
		SyncRate:         1000,
		LogSize:          256 << 20,
		MemoryTableSize:  96 << 20,
		CacheSize:        64 << 20,
	}
}

// ApplyOverrides returns s with each field replaced by that of overrides, unless the latter is zero.
func (s Settings) ApplyOverrides(overrides Settings) Settings {
	for field, value := range reflect.ValueOf(overrides).Fields() {
		if !value.IsZero() {
			reflect.ValueOf(&s).Elem().FieldByIndex(field.Index).Set(value)
		}
	}
	return s
}
