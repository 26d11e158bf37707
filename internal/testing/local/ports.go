package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// firstPort lies above the ports that common servers use by default.
const firstPort, lastPort = 12000, 65535

// portRegistry reserves the ports of this user's clusters, stopped ones included, for as long as their cluster
// files exist. It is a directory with one symbolic link per cluster, from its ID to its cluster file. An open
// registry is locked.
type portRegistry struct {
	io.Closer
	directory string
}

func openPortRegistry() (*portRegistry, error) {
	// The path ignores TMPDIR, because ports are shared by the whole machine.
	directory := fmt.Sprintf("/tmp/salvor-ports-%d", os.Getuid())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := acquireLock(directory)
	return &portRegistry{lock, directory}, err
}

func (r *portRegistry) addCluster(clusterID, clusterFile string) error {
	link := filepath.Join(r.directory, clusterID)
	if err := os.Remove(link); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Symlink(clusterFile, link)
}

// collectReservedAddresses returns the addresses of all registered clusters. It removes the registration and
// the shared memory of each cluster that has been deleted.
func (r *portRegistry) collectReservedAddresses() (map[string]bool, error) {
	links, err := os.ReadDir(r.directory)
	if err != nil {
		return nil, err
	}
	reserved := map[string]bool{}
	for _, link := range links {
		path := filepath.Join(r.directory, link.Name())
		cluster, err := config.Load(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && cluster.ID != link.Name() {
			if err := errors.Join(os.RemoveAll(config.GetSharedMemoryDirectory(link.Name())), os.Remove(path)); err != nil {
				return nil, err
			}
		} else if err == nil {
			for _, meta := range cluster.Metas {
				reserved[meta.Address], reserved[meta.AdminAddress] = true, true
			}
			for _, node := range cluster.Nodes {
				reserved[node.Address], reserved[node.ClientAddress] = true, true
			}
		}
	}
	return reserved, nil
}

// allocatePorts returns count loopback ports that are neither bound nor reserved.
func (r *portRegistry) allocatePorts(count int) ([]int, error) {
	reserved, err := r.collectReservedAddresses()
	if err != nil {
		return nil, err
	}
	candidates, err := listCandidatePorts()
	if err != nil {
		return nil, err
	}
	var ports []int
	for _, port := range candidates {
		address := "127.0.0.1:" + strconv.Itoa(port)
		if reserved[address] {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			ports = append(ports, port)
			if len(ports) == count {
				return ports, nil
			}
		}
	}
	return nil, fmt.Errorf("only %d of %d ports are free; delete the directories of unused local clusters, which %s lists",
		len(ports), count, r.directory)
}

// listCandidatePorts lists ports in order of preference. Ephemeral ports come last, because an outgoing
// connection can take one while its process is down. The rest start at a random port, which makes a collision
// with another user's stopped cluster unlikely.
func listCandidatePorts() ([]int, error) {
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return nil, err
	}
	var firstEphemeral, lastEphemeral int
	if _, err := fmt.Sscan(string(text), &firstEphemeral, &lastEphemeral); err != nil {
		return nil, fmt.Errorf("parse the ephemeral port range %q: %w", text, err)
	}
	var stable, ephemeral []int
	for port := firstPort; port <= lastPort; port++ {
		if port >= firstEphemeral && port <= lastEphemeral {
			ephemeral = append(ephemeral, port)
		} else {
			stable = append(stable, port)
		}
	}
	start := rand.IntN(len(stable) + 1)
	return slices.Concat(stable[start:], stable[:start], ephemeral), nil
}
