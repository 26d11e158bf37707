package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// firstPort lies above the ports that common servers use by default.
const firstPort, lastPort = 12000, 65535

// addressListSuffix follows the cluster ID in the name of the file that lists the addresses at registration. They stay
// reserved while an edited cluster file omits them or does not parse.
const addressListSuffix = ".addresses"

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

func (r *portRegistry) addCluster(cluster *config.Cluster, clusterFile string) error {
	link := filepath.Join(r.directory, cluster.ID)
	if err := os.Remove(link); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Symlink(clusterFile, link); err != nil {
		return err
	}
	return os.WriteFile(link+addressListSuffix, []byte(strings.Join(cluster.ListAddresses(), "\n")), 0o600)
}

// collectReservedAddresses returns the addresses of all registered clusters. It removes the registration and
// the shared memory of each cluster that has been deleted.
func (r *portRegistry) collectReservedAddresses() (map[string]bool, error) {
	entries, err := os.ReadDir(r.directory)
	if err != nil {
		return nil, err
	}
	clusterIDs, reserved := map[string]bool{}, map[string]bool{}
	for _, entry := range entries {
		clusterIDs[strings.TrimSuffix(entry.Name(), addressListSuffix)] = true
	}
	for clusterID := range clusterIDs {
		link := filepath.Join(r.directory, clusterID)
		cluster, loadErr := config.Load(link)
		if errors.Is(loadErr, fs.ErrNotExist) || loadErr == nil && cluster.ID != clusterID {
			err := errors.Join(os.RemoveAll(config.GetSharedMemoryDirectory(clusterID)), os.RemoveAll(link+addressListSuffix), os.RemoveAll(link))
			if err != nil {
				return nil, err
			}
			continue
		}
		addressList, err := os.ReadFile(link + addressListSuffix)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // Earlier versions wrote no list.
			return nil, err
		}
		addresses := strings.Fields(string(addressList))
		if loadErr == nil {
			addresses = append(addresses, cluster.ListAddresses()...)
		}
		for _, address := range addresses {
			reserved[address] = true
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
		if probe, err := bindProbe(port); err == nil {
			probe.Close()
			ports = append(ports, port)
			if len(ports) == count {
				return ports, nil
			}
		}
	}
	return nil, fmt.Errorf("only %d of %d ports are free; delete the directories of unused local clusters, which %s lists",
		len(ports), count, r.directory)
}

// bindProbe fails if a listener could not bind port. The probe does not listen: a concurrently forked child holds a copy
// of it until its exec, and a listening copy would exclude the port's owner.
func bindProbe(port int) (io.Closer, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	probe := os.NewFile(uintptr(descriptor), "port probe")
	if err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port})
	}
	if err != nil {
		return nil, errors.Join(err, probe.Close())
	}
	return probe, nil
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
