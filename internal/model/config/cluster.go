// Package config defines the cluster file, which every process and operator command reads.
package config

import (
	"crypto/rand"
	"encoding/hex"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// FormatVersion is the version of the cluster file format.
const FormatVersion = 1

// Recovery modes.
const (
	RecoveryAuto   = model.RecoveryAuto
	RecoveryManual = model.RecoveryManual
)

// Cluster is the content of a cluster file.
type Cluster struct {
	// Version is the version of the file format.
	Version int `yaml:"version"`
	// ID is random. Processes refuse peers and data directories with another ID.
	ID         string `yaml:"id"`
	Partitions int    `yaml:"partitions"`
	// KeyHash is what a bootstrap stores. Earlier releases can read a file with model.KeyHashCRC32, since that is omitted.
	KeyHash  model.KeyHash `yaml:"key_hash,omitempty" json:",omitempty"`
	Recovery string        `yaml:"recovery"`
	// Credentials is the credentials directory, relative to the cluster file. Without it, processes use neither
	// TLS nor authentication, and bind only loopback.
	Credentials string   `yaml:"credentials,omitempty"`
	Settings    Settings `yaml:"settings"`
	Metas       []Meta   `yaml:"metas"`
	Nodes       []Node   `yaml:"nodes"`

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
		KeyHash:    model.KeyHashSlot,
		Recovery:   RecoveryAuto,
		Settings:   DefaultSettings(),
	}
}

// GetKeyMap returns the mapping of the cluster that this file bootstraps. A restore can give that cluster another.
func (c *Cluster) GetKeyMap() model.KeyMap {
	return model.KeyMap{Hash: c.KeyHash, PartitionCount: c.Partitions}
}

// FindNode returns the index in Nodes of the storage node with the given name. That is its ID only in the
// cluster that this file bootstraps.
func (c *Cluster) FindNode(name string) (model.NodeID, bool) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	return model.NodeID(max(index, 0)), index >= 0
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

// ListAddresses returns the address of every listener.
func (c *Cluster) ListAddresses() (addresses []string) {
	for _, meta := range c.Metas {
		addresses = append(addresses, meta.Address, meta.AdminAddress)
	}
	for _, node := range c.Nodes {
		if addresses = append(addresses, node.Address, node.ClientAddress); node.ClusterClientPort != 0 {
			addresses = append(addresses, node.GetClusterClientAddress())
		}
	}
	return addresses
}

// GetSharedMemoryDirectory returns the tmpfs directory in which each node of a cluster has, by default, a
// subdirectory of its own name.
func GetSharedMemoryDirectory(clusterID string) string {
	return filepath.Join("/dev/shm", "salvor-"+clusterID)
}

// Node is a storage node.
type Node struct {
	Name string `yaml:"name"`
	Rack string `yaml:"rack"`
	// Zone is the power domain of Rack. It is empty for all nodes or for none.
	Zone string `yaml:"zone,omitempty"`
	// Host names the machine, whose memory and link its nodes share. It may be empty for a machine's only node.
	Host string `yaml:"host,omitempty"`
	// Address serves other nodes and the Go client.
	Address string `yaml:"address"`
	// ClientAddress serves RESP for every key, without redirections.
	ClientAddress string `yaml:"client_address"`
	// ClusterClientPort serves RESP to cluster clients, on the host of ClientAddress. It is 0 if the node has no such port.
	ClusterClientPort uint16 `yaml:"cluster_client_port,omitempty"`
}

// GetClusterClientAddress returns the address of ClusterClientPort, or "" if that is 0.
func (n Node) GetClusterClientAddress() string {
	if n.ClusterClientPort == 0 {
		return ""
	}
	host, _, _ := net.SplitHostPort(n.ClientAddress) // Validate reports a malformed address.
	return net.JoinHostPort(host, strconv.Itoa(int(n.ClusterClientPort)))
}

// GetAddress returns the location of the node, whose ID is id.
func (n Node) GetAddress(id model.NodeID) wire.NodeAddress {
	return wire.NodeAddress{Node: id, Name: n.Name, Rack: n.Rack, Address: n.Address, ClientAddress: n.ClientAddress}
}

// Types that the cluster file shares with the stored definition.
type (
	// ByteSize is a number of bytes with a unit.
	ByteSize = model.ByteSize
	// Meta is a member of the metadata service.
	Meta = model.MetaMember
	// Settings are the tunable values of a cluster.
	Settings = model.Settings
)

// DefaultSettings returns the settings of a cluster file that names none.
func DefaultSettings() Settings {
	return Settings{
		Lease:            400 * time.Millisecond,
		IsolationTimeout: 30 * time.Second,
		ProgressInterval: 5 * time.Second,
		ReplaceLoneAfter: 5 * time.Second,
		ReplaceAfter:     10 * time.Minute,
		SyncRate:         100_000,
		LogSize:          256 << 20,
		MemoryTableSize:  96 << 20,
		MarkHolders:      model.DefaultHolderCount,
	}
}

// GetQuorumSize returns the number of metadata members that form a majority of the voters.
func (c *Cluster) GetQuorumSize() int { return len(c.ListVoters())/2 + 1 }

// ListVoters returns the metadata members that are not standbys.
func (c *Cluster) ListVoters() []Meta {
	return slices.DeleteFunc(slices.Clone(c.Metas), func(member Meta) bool { return member.Standby })
}

// WithMetas returns a copy of c that has the given members.
func (c *Cluster) WithMetas(members []Meta) *Cluster {
	changed := *c
	changed.Metas = members
	return &changed
}
