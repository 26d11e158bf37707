// Package local runs a cluster as separate processes on this machine, and injects faults into it.
//
// All state is in the cluster's directory, so separate commands control one cluster:
//
//	cluster.yaml   the cluster file
//	cluster-credentials/  the credentials, with Options.TLS
//	NAME/data      the process's data directory
//	NAME/faults    the state of its fault layer
//	NAME/log       its standard output and error, over all runs
//	NAME/pid       "PID START_TIME BOOT_ID" of its last run
//	NAME/cpu.prof  the CPU profile of its last run, if SALVOR_PROFILE is set and it stopped gracefully
//
// A target is the name of a process or a rack, or "nodes", "metas" or "all". A method acts on all its targets
// at once. Methods are safe for concurrent use, also from several processes: they take turns.
package local

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/credentials"
)

// Default sizes of a new cluster.
const (
	DefaultNodeCount      = 6
	DefaultPartitionCount = 64
)

const clusterFileName = "cluster.yaml"

// ErrInvalidOptions means that Options describes no valid cluster.
var ErrInvalidOptions = errors.New("invalid cluster")

// Options describes a cluster. A zero field, in Settings too, is the default for a new cluster, and agrees
// with any value of an existing one.
type Options struct {
	Nodes      int
	Racks      int
	Partitions int
	Metas      int
	Recovery   string
	Settings   config.Settings
	// TLS gives the cluster credentials.
	TLS bool
	// Executable is the salvor binary. The default is the running one.
	Executable string
	// Foreground makes the launched processes die with this one, even if it receives SIGKILL.
	Foreground bool
}

// Cluster controls the processes of one cluster directory.
type Cluster struct {
	Config     *config.Cluster
	directory  string
	executable string
	foreground bool
}

// Create creates a cluster in directory, and starts nothing. If directory already holds a cluster, Create
// opens it if options agree with it, and otherwise refuses.
func Create(directory string, options Options) (*Cluster, error) {
	cluster, err := newCluster(directory, options)
	if err != nil {
		return nil, err
	}
	registry, err := openPortRegistry()
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	cluster.Config, err = config.Load(cluster.ClusterFile())
	if errors.Is(err, fs.ErrNotExist) {
		err = cluster.createFiles(options, registry)
	} else if err == nil {
		err = cluster.checkAgreement(options)
	}
	if err == nil {
		err = registry.addCluster(cluster.Config.ID, cluster.ClusterFile())
	}
	if err != nil {
		return nil, err
	}
	return cluster, nil
}

// Open opens the cluster in directory. It launches processes from the running binary, in the background.
func Open(directory string) (*Cluster, error) {
	cluster, err := newCluster(directory, Options{})
	if err != nil {
		return nil, err
	}
	cluster.Config, err = config.Load(cluster.ClusterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no %s; create a cluster with 'salvor local up'", directory, clusterFileName)
	} else if err != nil {
		return nil, err
	}
	return cluster, nil
}

func newCluster(directory string, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err == nil && options.Executable == "" {
		options.Executable, err = os.Executable()
	}
	return &Cluster{directory: directory, executable: options.Executable, foreground: options.Foreground}, err
}

// ClusterFile returns the path of the cluster file.
func (c *Cluster) ClusterFile() string { return filepath.Join(c.directory, clusterFileName) }

// DataDirectory returns the path of a process's data directory.
func (c *Cluster) DataDirectory(name string) string { return filepath.Join(c.directory, name, "data") }

// LogFile returns the path of a process's log.
func (c *Cluster) LogFile(name string) string { return filepath.Join(c.directory, name, "log") }

func (c *Cluster) faultDirectory(name string) string {
	return filepath.Join(c.directory, name, "faults")
}

func (c *Cluster) pidFile(name string) string { return filepath.Join(c.directory, name, "pid") }

func (c *Cluster) sharedMemoryDirectory(name string) string {
	return filepath.Join(config.GetSharedMemoryDirectory(c.Config.ID), name)
}

func (c *Cluster) createFiles(options Options, registry *portRegistry) error {
	nodeCount, metaCount := cmp.Or(options.Nodes, DefaultNodeCount), cmp.Or(options.Metas, config.DefaultMetaCount)
	rackCount := cmp.Or(options.Racks, config.DefaultRackCount)
	c.Config = config.NewCluster(cmp.Or(options.Partitions, DefaultPartitionCount))
	c.Config.Recovery = cmp.Or(options.Recovery, config.RecoveryAuto)
	c.Config.Settings = shareMachine(c.Config.Settings, nodeCount).ApplyOverrides(options.Settings)
	if err := config.CheckCounts(metaCount, nodeCount, rackCount); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	ports, err := registry.allocatePorts(config.PortsPerProcess * (metaCount + nodeCount))
	if err != nil {
		return err
	}
	c.Config.AddLoopbackProcesses(metaCount, nodeCount, rackCount, func(index int) int { return ports[index] })
	if err := c.Config.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	for _, name := range c.listProcesses() {
		if _, err := os.Lstat(filepath.Join(c.directory, name)); err == nil {
			return fmt.Errorf("%s holds %s but no %s; choose another directory", c.directory, name, clusterFileName)
		}
	}
	if err := os.MkdirAll(c.directory, 0o755); err != nil {
		return err
	}
	if options.TLS {
		c.Config.EnableCredentials(c.ClusterFile())
		if err := credentials.Create(c.Config); err != nil {
			return err
		}
	}
	return c.Config.Save(c.ClusterFile())
}

func (c *Cluster) checkAgreement(options Options) error {
	var racks []string
	for _, node := range c.Config.Nodes {
		racks = append(racks, node.Rack)
	}
	slices.Sort(racks)
	err := errors.Join(
		checkEqual("nodes", len(c.Config.Nodes), options.Nodes),
		checkEqual("racks", len(slices.Compact(racks)), options.Racks),
		checkEqual("partitions", c.Config.Partitions, options.Partitions),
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

// acquireLock waits for an exclusive lock on a directory, which lasts until Close.
func acquireLock(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return file, nil
}

// What the nodes of one machine get between them.
const (
	machineSyncRate = 12_000
	machineLogSize  = 16 << 30
)

// shareMachine lowers the settings that assume a machine for each node.
func shareMachine(settings config.Settings, nodeCount int) config.Settings {
	nodeCount = max(nodeCount, 1)
	settings.SyncRate = max(1, min(settings.SyncRate, machineSyncRate/nodeCount))
	settings.LogSize = min(settings.LogSize, config.ByteSize(machineLogSize/nodeCount)>>20<<20)
	settings.MemoryTableSize = min(settings.MemoryTableSize, settings.LogSize*3/8>>20<<20)
	return settings
}
