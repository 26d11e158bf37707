package process

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func (c *cluster) findKey(partition model.PartitionID, prefix string) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, index); c.Config.GetKeyMap().FindPartition([]byte(key)) == partition {
			return key
		}
	}
}

// findIndependentPartitions returns two partitions of which the second has at most one copy on the nodes of the first.
func (c *cluster) findIndependentPartitions() (first, second api.Partition) {
	list, err := admin.NewClient(c.Config).GetPartitions(c.newContext())
	require.NoError(c.t, err)
	first = list.Partitions[0]
	for _, second = range list.Partitions[1:] {
		second.Copies = slices.DeleteFunc(second.Copies, func(name string) bool { return slices.Contains(first.Copies, name) })
		if len(second.Copies) >= 2 {
			return first, second
		}
	}
	require.FailNow(c.t, "every partition has two copies on the nodes of partition 0")
	return first, second
}

// repeatUntil sends command until its reply begins with expectedPrefix, and returns the earlier replies.
func (c *lineConn) repeatUntil(command, expectedPrefix string) (replies []string) {
	for {
		reply := c.sendLine("%s", command).readLine()
		if strings.HasPrefix(reply, expectedPrefix) {
			return replies
		}
		replies = append(replies, reply)
	}
}

// formatLargeSet omits the last line break.
func formatLargeSet(key string) string {
	return fmt.Sprintf("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s", len(key), key, model.MaxValueSize, strings.Repeat("v", model.MaxValueSize))
}

func TestIncident78PipelinesToASilentWriteSetLeaveMemoryToOtherConnections(t *testing.T) {
	// The pipelines exceed the memory of one connection each, and that of the node together.
	const pipelineCount, pipelineLength = 5, 80
	c := createCluster(t, local.Options{Nodes: 6, Metas: 1, Partitions: 32, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	dead, healthy := c.findIndependentPartitions()
	deadKey, healthyKey := c.findKey(dead.ID, "dead"), c.findKey(healthy.ID, "healthy")
	gateway, _ := c.Config.FindNode(healthy.Copies[0])
	other := c.dialAddress(c.Config.Nodes[gateway].ClientAddress)
	other.repeatUntil("SET "+deadKey+" first", "+OK")

	require.NoError(t, c.Pause(dead.Copies...))
	var pipelines []*lineConn
	var sending errgroup.Group
	deadWrite := formatLargeSet(deadKey) + "\r\n"
	for range pipelineCount {
		conn := c.dialAddress(c.Config.Nodes[gateway].ClientAddress)
		pipelines = append(pipelines, conn)
		sending.Go(func() (err error) {
			for count := 0; count < pipelineLength && err == nil; count++ {
				if err = conn.SetDeadline(time.Now().Add(testTimeout)); err == nil {
					_, err = io.WriteString(conn, deadWrite)
				}
			}
			return err
		})
	}
	sent := make(chan error, 1)
	go func() { sent <- sending.Wait() }()
	for healthyWrite, isSending := formatLargeSet(healthyKey), true; isSending; isSending = len(sent) == 0 {
		require.NotContains(t, fmt.Sprint(other.repeatUntil(healthyWrite, "+OK")), "memory for RESP")
	}
	require.NoError(t, <-sent)
	other.repeatUntil("SET "+deadKey+" refused", "-UNAVAILABLE")
	for _, conn := range pipelines {
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		for range pipelineLength {
			require.Regexp(t, "^-(UNAVAILABLE|TRYAGAIN|UNKNOWN) ", conn.readLine())
		}
	}

	// The writes that were sent are in the primary's socket, and have expired.
	require.NoError(t, c.Resume(dead.Copies...))
	c.waitUntilHealthy()
	other.repeatUntil("GET "+deadKey, "$")
	value := other.readLine()
	require.Equal(t, "first", value[:min(len(value), 10)])
}
