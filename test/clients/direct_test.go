package clients

import (
	"flag"
	"fmt"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

var (
	partitionCount  = flag.Int("partitions", 16, "the number of partitions of each cluster")
	waitsForBalance = flag.Bool("balance", false, "also follow the primaries to a node that returns, which takes minutes")
)

// directnessCheck has one long-lived client of each library.
type directnessCheck struct {
	*cluster
	drivers   map[string]driver
	observers []*redis.Client
	keyIndex  int
}

func startDirectnessCheck(t *testing.T) *directnessCheck {
	c := &directnessCheck{cluster: startCluster(t, 1), drivers: map[string]driver{}}
	tlsConfig, password, err := credentials.LoadRESPClient(c.Config)
	require.NoError(t, err)
	for _, node := range c.Config.Nodes {
		observer := redis.NewClient(&redis.Options{Addr: node.ClientAddress, TLSConfig: tlsConfig, Password: password, Protocol: 2, MaxRetries: -1, DialerRetries: 1})
		t.Cleanup(func() { _ = observer.Close() })
		c.observers = append(c.observers, observer)
	}
	for _, library := range libraries {
		if !library.isSkipped() {
			c.drivers[library.name] = library.startDriver(t, c.Config)
		}
	}
	c.requireDirectness("start")
	return c
}

// countLocalRequests omits the nodes that are down.
func (c *directnessCheck) countLocalRequests() (total int) {
	for _, observer := range c.observers {
		count, _ := strconv.Atoi(observer.InfoMap(c.t.Context(), "stats").Item("Stats", "local_requests"))
		total += count
	}
	return total
}

// requireDirectness waits until each library writes a series of keys without an error, 90% of them on their primaries.
func (c *directnessCheck) requireDirectness(event string) {
	const seriesLength = 4 * keyCount
	for name, runCommand := range c.drivers {
		start := time.Now()
		c.waitForSuccess(func() error {
			localCount := -c.countLocalRequests()
			for range seriesLength {
				c.keyIndex++
				if _, err := runCommand("SET", fmt.Sprint("parcel:", c.keyIndex), "value"); err != nil {
					c.t.Logf("%s: %s: %v", event, name, err)
					return fmt.Errorf("%s: %s: %w", event, name, err)
				}
			}
			if localCount += c.countLocalRequests(); localCount < seriesLength*9/10 {
				return fmt.Errorf("%s: %s reaches the primary with %d of %d keys", event, name, localCount, seriesLength)
			}
			c.t.Logf("%s: %s has %d%% after %v", event, name, 100*localCount/seriesLength, time.Since(start).Round(time.Millisecond))
			return nil
		})
	}
}

func (c *cluster) waitForPrimaryCount(node string, isExpected func(count int) bool) {
	operator, err := admin.OpenClient(c.Config, "")
	require.NoError(c.t, err)
	require.Eventually(c.t, func() bool {
		list, err := operator.GetPartitions(c.t.Context())
		if err != nil {
			return false
		}
		count := 0
		for _, partition := range list.Partitions {
			if partition.Primary != nil && *partition.Primary == node {
				count++
			}
		}
		return isExpected(count)
	}, 5*testTimeout, 100*time.Millisecond)
}

func TestClusterClientsFollowThePrimaries(t *testing.T) {
	c := startDirectnessCheck(t)
	isZero, isShare := func(count int) bool { return count == 0 }, func(count int) bool { return count >= *partitionCount/6 }
	require.NoError(t, c.Kill("n1"))
	c.requireDirectness("crash")
	require.NoError(t, c.startAllProcesses())
	if *waitsForBalance {
		c.waitForPrimaryCount("n1", isShare)
		c.requireDirectness("return")
	}
	require.NoError(t, c.runSalvor("decommission n2"))
	c.waitForPrimaryCount("n2", isZero)
	c.requireDirectness("decommission")
	if *waitsForBalance {
		require.NoError(t, c.runSalvor("recommission n2"))
		c.waitForPrimaryCount("n2", isShare)
		c.requireDirectness("empty node")
	}
}

func TestClusterClientsLeaveANodeThatIsCutOff(t *testing.T) {
	c := startDirectnessCheck(t)
	require.NoError(t, c.Isolate([]string{"n1"}, nil, false))
	c.requireDirectness("cut")
}

func TestRedisCLIChecksTheCluster(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	address := startClusterWithTLS(t, 1, false).Config.Nodes[0].ClientAddress
	runCLI := func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), "redis-cli", arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	for index := range 5 {
		require.Equal(t, "OK\n", runCLI("-u", "redis://"+address, "SET", fmt.Sprint("parcel:", index), "value"))
	}
	require.Contains(t, runCLI("--cluster", "info", address), "[OK] 5 keys in 4 ")
	require.Regexp(t, `(?s)All nodes agree.*All 16384 slots covered`, runCLI("--cluster", "check", address))
	require.Contains(t, runCLI("-u", "redis://"+address, "--bigkeys"), "5 strings with 25 bytes")
}
