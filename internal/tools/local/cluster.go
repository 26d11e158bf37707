// Package local runs a cluster as separate processes on this machine, and injects faults into it.
//
// All state is in the cluster's directory, so separate commands control one cluster:
//
//	cluster.yaml         the cluster file
//	cluster-credentials  the credentials, with Options.TLS
//	NAME/data            the process's data directory
//	NAME/faults          the state of its fault layer
//	NAME/log             its standard output and error, over all runs
//	NAME/pid             "PID START_TIME BOOT_ID" of its last run
//	NAME/cpu.prof        the CPU profile of its last run, if SALVOR_PROFILE is set and it stopped gracefully
//
// A target is the name of a process, a rack or a zone, or "nodes", "metas" or "all". A method acts on all its targets
// at once. Methods are safe for concurrent use, also from several processes: a file lock serializes them.
package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

const clusterFileName = "cluster.yaml"

// Cluster controls the processes of one cluster directory.
type Cluster struct {
	Config     *config.Cluster
	directory  string
	executable string
	foreground bool
	// declaresRestore makes launched members get --restored.
	declaresRestore bool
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
	cluster.Config, err = config.Load(cluster.GetClusterFile())
	if errors.Is(err, fs.ErrNotExist) {
		err = cluster.createFiles(options, registry)
	} else if err == nil {
		err = cluster.checkAgreement(options)
	}
	if err == nil {
		err = registry.addCluster(cluster.Config, cluster.GetClusterFile())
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
	cluster.Config, err = config.Load(cluster.GetClusterFile())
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

// GetClusterFile returns the path of the cluster file.
func (c *Cluster) GetClusterFile() string { return filepath.Join(c.directory, clusterFileName) }

// GetDataDirectory returns the path of a process's data directory.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.directory, name, "data")
}

// GetLogFile returns the path of a process's log.
func (c *Cluster) GetLogFile(name string) string { return filepath.Join(c.directory, name, "log") }

func (c *Cluster) getFaultDirectory(name string) string {
	return filepath.Join(c.directory, name, "faults")
}

func (c *Cluster) getPIDFile(name string) string { return filepath.Join(c.directory, name, "pid") }

func (c *Cluster) getSharedMemoryDirectory(name string) string {
	return filepath.Join(config.GetSharedMemoryDirectory(c.Config.ID), name)
}

func (c *Cluster) createFiles(options Options, registry *portRegistry) error {
	if err := options.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	options = options.applyDefaults()
	ports, err := registry.allocatePorts(config.PortsPerMeta*options.Metas + config.PortsPerNode*options.Nodes)
	if err != nil {
		return err
	}
	if c.Config, err = options.buildConfig(func(index int) int { return ports[index] }); err != nil {
		return err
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
		c.Config.EnableCredentials(c.GetClusterFile())
		if err := credentials.Create(c.Config); err != nil {
			return err
		}
	}
	return c.Config.Save(c.GetClusterFile())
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
