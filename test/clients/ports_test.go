package clients

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

func (c *cluster) newStandaloneClient(address string) *redis.Client {
	tlsConfig, password, err := credentials.LoadRESPClient(c.Config)
	require.NoError(c.t, err)
	client := redis.NewClient(&redis.Options{Addr: address, TLSConfig: tlsConfig, Password: password, Protocol: 2})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// startClients returns a connected client of each installed library, by its name.
func (c *cluster) startClients(mode, seed string) map[string]driver {
	drivers := map[string]driver{}
	for _, library := range libraries {
		if !library.isSkipped() {
			runCommand := library.startClient(c.t, c.Config, mode, seed)
			c.waitForSuccess(func() error {
				_, err := runCommand("GET", "key")
				return err
			})
			drivers[library.name] = runCommand
		}
	}
	return drivers
}

// waitForAdvertisedAddresses waits until CLUSTER NODES has exactly the expected addresses on every node.
func (c *cluster) waitForAdvertisedAddresses(expected []string) {
	for _, node := range c.Config.Nodes {
		client := c.newStandaloneClient(node.ClientAddress)
		c.waitForSuccess(func() error {
			text, err := client.ClusterNodes(c.t.Context()).Result()
			for line := range strings.Lines(text) {
				if !slices.Contains(expected, strings.TrimSuffix(strings.Fields(line)[1], "@0")) {
					return fmt.Errorf("%s advertises %s", node.Name, line)
				}
			}
			return err
		})
	}
}

// The nodes start without the ports, and then restart one at a time with them.
func TestClusterPortsAreAddedToARunningCluster(t *testing.T) {
	c := createCluster(t, 1, true)
	nodes := slices.Clone(c.Config.Nodes)
	var proxyAddresses, clusterAddresses []string
	for index, node := range nodes {
		proxyAddresses, clusterAddresses = append(proxyAddresses, node.ClientAddress), append(clusterAddresses, node.GetClusterClientAddress())
		c.Config.Nodes[index].ClusterClientPort = 0
	}
	require.NoError(t, c.Config.Save(c.GetClusterFile()))
	require.NoError(t, c.startAllProcesses())
	applications := startLibraryApplications(t, c.Config)
	requireResumption(t, applications, "start", func() error { return nil })
	copy(c.Config.Nodes, nodes)
	require.NoError(t, c.Config.Save(c.GetClusterFile()))
	for _, node := range nodes {
		c.waitForAdvertisedAddresses(proxyAddresses)
		requireResumption(t, applications, "crash of "+node.Name, func() error { return c.Kill(node.Name) })
		requireResumption(t, applications, "start of "+node.Name, c.startAllProcesses)
	}
	c.waitForAdvertisedAddresses(clusterAddresses)
	requireResumption(t, applications, "switch", func() error { return nil })
}

func TestScanOfEachLibraryReturnsEachKeyOnce(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Config.Nodes[0]
	writer := c.newStandaloneClient(node.ClientAddress)
	for index := range keyCount {
		c.waitForSuccess(func() error { return writer.Set(t.Context(), fmt.Sprint("parcel:", index), "value", 0).Err() })
	}
	for _, variant := range [][2]string{{"standalone", node.ClientAddress}, {"cluster", node.ClientAddress}, {"cluster", node.GetClusterClientAddress()}} {
		for name, runCommand := range c.startClients(variant[0], variant[1]) {
			// A slot that a stall of the machine has moved is listed twice for a minute.
			c.waitForSuccessWithin(3*testTimeout, func() error {
				reply, err := runCommand("SCAN", "parcel:*")
				if err != nil {
					return err
				}
				count, _ := strconv.Atoi(reply)
				if require.GreaterOrEqual(t, count, keyCount, "%s %v", name, variant); count > keyCount {
					return fmt.Errorf("%s %v has returned %d keys, expected %d", name, variant, count, keyCount)
				}
				return nil
			})
		}
	}
}

// Each client is idle from before the move until the former owner redirects, so its first batches there get MOVED.
func TestBatchesOfClientsWithOutdatedSlotsRunOnceAndInOrder(t *testing.T) {
	c := startCluster(t, 1)
	drivers := map[[2]string]driver{}
	for _, operation := range []string{"PIPELINE", "TRANSACTION"} {
		for _, mode := range []string{"cluster", "standalone"} {
			for name, runCommand := range c.startClients(mode, c.Config.Nodes[0].ClientAddress) {
				drivers[[2]string{operation, name + "/" + mode}] = runCommand
			}
		}
	}
	formerOwner := c.newStandaloneClient(c.Config.Nodes[0].GetClusterClientAddress())
	require.NoError(t, c.runSalvor("drain n0"))
	for index := range keyCount {
		c.waitForSuccess(func() error {
			if err := formerOwner.Exists(t.Context(), fmt.Sprint(index)).Err(); !redis.HasErrorPrefix(err, "MOVED") {
				return fmt.Errorf("n0 does not redirect the key %d: %w", index, err)
			}
			return nil
		})
	}
	for variant := range drivers {
		for index := range keyCount {
			elements, err := drivers[variant](variant[0], fmt.Sprintf("{%d}%s%s", index, variant[0], variant[1]))
			if err != nil { // On a busy machine, leases can end at any time.
				require.Regexp(t, "TRYAGAIN|UNAVAILABLE|READONLY|UNKNOWN|ReadOnlyError", err.Error(), variant)
				continue
			}
			require.Equal(t, "1,2,3", elements, variant)
		}
	}
}

func TestStandaloneClientsAreNotRedirectedWhileAnotherNodeFailsOver(t *testing.T) {
	c := startCluster(t, 1)
	var applications []*application
	for name, runCommand := range c.startClients("standalone", c.Config.Nodes[0].ClientAddress) {
		applications = append(applications, startApplication(t, name, runCommand))
	}
	requireResumption(t, applications, "crash of n1", func() error { return c.Kill("n1") })
	for _, a := range applications {
		for _, err := range a.getProgress().errors { // On a busy machine, leases can end at any time.
			require.Regexp(t, "TRYAGAIN|UNAVAILABLE|READONLY|UNKNOWN|ReadOnlyError", err.Error(), a.name)
		}
	}
}
