package local

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/platform/memory"
)

// Default sizes of a new cluster.
const (
	defaultNodeCount      = 6
	defaultPartitionCount = 64
)

// Totals over all nodes of one machine.
const (
	machineLogSize = 16 << 30
	// machineSyncRate applies above maxSmallNodeCount. It shortens the disk's queue in front of Raft entries (journal/outage-with-marks.md).
	machineSyncRate = 8000
)

// ErrInvalidOptions means that Options describes no valid cluster.
var ErrInvalidOptions = errors.New("invalid cluster")

// Options describes a cluster. A zero field, in Settings too, is the default for a new cluster, and agrees
// with any value of an existing one.
type Options struct {
	Nodes      int
	Racks      int
	Zones      int
	Hosts      int
	Partitions int
	KeyHash    *model.KeyHash
	Metas      int
	Recovery   string
	Settings   config.Settings
	// TLS gives the cluster credentials.
	TLS bool
	// Executable is the salvor binary. The default is the running one.
	Executable string
	// OmitsClusterPorts leaves out cluster_client_port, which the last release refuses.
	OmitsClusterPorts bool
	// Foreground makes the launched processes die with this one, even if it receives SIGKILL.
	Foreground bool
}

// Validate returns an error that names the first field that is invalid for a new cluster.
func (o Options) Validate() error {
	o = o.applyDefaults()
	if err := config.CheckCounts(o.Metas, o.Nodes, o.Racks); err != nil {
		return err
	}
	cluster, err := o.buildConfig(func(index int) int { return 1 + index })
	return cmp.Or(err, cluster.Validate())
}

func (o Options) applyDefaults() Options {
	o.Nodes, o.Racks = cmp.Or(o.Nodes, defaultNodeCount), cmp.Or(o.Racks, config.DefaultRackCount)
	o.Metas, o.Partitions = cmp.Or(o.Metas, config.DefaultMetaCount), cmp.Or(o.Partitions, defaultPartitionCount)
	o.Recovery = cmp.Or(o.Recovery, config.RecoveryAuto)
	return o
}

// buildConfig requires that the defaults are applied, and that the counts are valid.
func (o Options) buildConfig(getPort func(index int) int) (*config.Cluster, error) {
	cluster := config.NewCluster(o.Partitions)
	cluster.Recovery, cluster.Settings = o.Recovery, scaleSettings(cluster.Settings, o.Nodes).ApplyOverrides(o.Settings)
	cluster.KeyHash = *cmp.Or(o.KeyHash, &cluster.KeyHash)
	cluster.AddLoopbackProcesses(o.Metas, o.Nodes, o.Racks, getPort)
	if o.OmitsClusterPorts {
		for index := range cluster.Nodes {
			cluster.Nodes[index].ClusterClientPort = 0
		}
	}
	return cluster, cmp.Or(cluster.SpreadOverZones(o.Zones), cluster.SpreadOverHosts(o.Hosts))
}

// scaleSettings lowers the settings that assume a machine for each node.
func scaleSettings(settings config.Settings, nodeCount int) config.Settings {
	settings.LogSize = min(settings.LogSize, config.ByteSize(machineLogSize/nodeCount)>>20<<20)
	settings.MemoryTableSize = min(settings.MemoryTableSize, settings.LogSize*3/8>>20<<20)
	if nodeCount > maxSmallNodeCount {
		settings.SyncRate = max(1, machineSyncRate/nodeCount)
	}
	if size := memory.GetCacheSize(nodeCount); size < memory.GetCacheSize(1) {
		settings.CacheSize = model.CacheSize(size)
	}
	return settings
}

func (c *Cluster) checkAgreement(options Options) error {
	err := errors.Join(
		checkEqual("nodes", len(c.Config.Nodes), options.Nodes),
		checkEqual("racks", len(c.Config.ListRacks()), options.Racks),
		checkEqual("zones", len(c.Config.ListZones()), options.Zones),
		checkEqual("partitions", c.Config.Partitions, options.Partitions),
		checkEqual("key hash", c.Config.KeyHash.String(), cmp.Or(options.KeyHash, &c.Config.KeyHash).String()),
		checkEqual("metadata members", len(c.Config.Metas), options.Metas),
		checkEqual("tls", c.Config.Credentials != "", options.TLS),
		checkEqual("recovery", c.Config.Recovery, options.Recovery),
		checkEqual("settings", c.Config.Settings, c.Config.Settings.ApplyOverrides(options.Settings)),
	)
	if err != nil {
		return fmt.Errorf("%s holds a different cluster; omit the option or choose another directory:\n%w", c.directory, err)
	}
	return nil
}

func checkEqual[Value comparable](field string, existing, requested Value) error {
	if cmp.Or(requested, existing) != existing {
		return fmt.Errorf("  %s: %+v in the cluster, %+v requested", field, existing, requested)
	}
	return nil
}
