package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	keyCount           = 3000 // The default of cluster.keyCount.
	deletableKeyCount  = 300
	connectionsPerNode = 10
	replyTimeout       = 8 * time.Second
)

func formatKey(index int) string { return fmt.Sprintf("key:%04d", index) }

// executePipeline sends the operations at once, records their outcomes, and reports whether the connection is usable.
func (c *cluster) executePipeline(socket *connection, node string, timeout time.Duration, operations []operation) bool {
	pipeline, call := c.pipelineCount.Add(1), c.getTime()
	var commands [][]string
	for index := range operations {
		op := &operations[index]
		op.Node, op.Pipeline, op.Index, op.Call = node, pipeline, index, call
		if op.Command == "PUT" || op.Command == "SET" {
			op.Value = fmt.Sprintf("%d.%d", pipeline, index)
		}
		commands = append(commands, encodeCommand(*op))
	}
	err := socket.sendCommands(timeout, commands...)
	for index := range operations {
		var result reply
		if err == nil {
			result, err = socket.readReply()
		}
		operations[index].Return = c.getTime()
		applyReply(&operations[index], result, err)
	}
	c.recordOperations(operations...)
	return err == nil
}

func (c *cluster) recordOperations(operations ...operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Operations = append(c.record.Operations, operations...)
}

func newOperations(command string, keys []string) (operations []operation) {
	for _, key := range keys {
		operations = append(operations, operation{Command: command, Key: key})
	}
	return operations
}

// executeOnKeys runs one command for each key on a new connection. It returns nil if the node does not listen.
func (c *cluster) executeOnKeys(node, command string, keys []string) (operations []operation) {
	socket, err := dialNode(c.addresses[node])
	if err != nil {
		return nil
	}
	defer socket.Close()
	operations = newOperations(command, keys)
	c.executePipeline(socket, node, 30*time.Second, operations)
	return operations
}

// requireSuccess retries command on each key, through any of nodes, until it has succeeded on all keys.
func (c *cluster) requireSuccess(command string, keys []string, nodes ...string) {
	c.waitUntil(command+" succeeds on every key", func() (bool, any) {
		results := c.executeOnKeys(nodes[c.random.IntN(len(nodes))], command, keys)
		if results == nil {
			return false, "connection refused"
		}
		results = filterOperations(results, func(op operation) bool { return op.Outcome != succeeded })
		keys = nil
		for _, op := range results {
			keys = append(keys, op.Key)
		}
		return len(keys) == 0, results[:min(len(results), 3)]
	})
}

// getKeys returns the never-deleted keys of the partitions, or all of them without an argument.
func (c *cluster) getKeys(partitions ...uint64) (keys []string) {
	for index := range c.keyCount {
		if len(partitions) == 0 || slices.Contains(partitions, c.record.getPartition(formatKey(index))) {
			keys = append(keys, formatKey(index))
		}
	}
	return keys
}

// startLoad runs Zipf-distributed pipelines through every node until the returned function is called. With
// receiptsOnly, every write is a PUT, so that each one can be compared with a loss report.
func (c *cluster) startLoad(receiptsOnly bool) (stopLoad func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for _, node := range c.nodes {
		for range connectionsPerNode {
			random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
			workers.Go(func() { c.runWorker(ctx, node, random, receiptsOnly) })
		}
	}
	return func() { cancel(); workers.Wait() }
}

func (c *cluster) runWorker(ctx context.Context, node string, random *rand.Rand, receiptsOnly bool) {
	zipf := rand.NewZipf(random, 1.1, 1, uint64(c.keyCount-1))
	// A short timeout keeps new requests arriving at a node that is paused or blocked.
	timeout := []time.Duration{time.Second, replyTimeout}[random.IntN(2)]
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		socket, err := dialNode(c.addresses[node])
		if err != nil {
			continue
		}
		for ctx.Err() == nil && c.executeLoadPipeline(socket, node, timeout, generatePipeline(random, zipf, receiptsOnly)) {
			time.Sleep(time.Duration(random.IntN(140)) * time.Millisecond)
		}
		socket.Close()
	}
}

// executeLoadPipeline is executePipeline with a GET instead of each write of a suspended partition.
func (c *cluster) executeLoadPipeline(socket *connection, node string, timeout time.Duration, operations []operation) bool {
	c.loadMutex.RLock()
	defer c.loadMutex.RUnlock()
	for index, op := range operations {
		if !op.isRead() && slices.Contains(c.suspendedPartitions, c.record.getPartition(op.Key)) {
			operations[index].Command = "GET"
		}
	}
	return c.executePipeline(socket, node, timeout, operations)
}

// suspendWrites waits for the pipelines in flight. The load then only reads the partition until resumeWrites is called.
func (c *cluster) suspendWrites(partition uint64) (resumeWrites func()) {
	setPartitions := func(partitions ...uint64) {
		c.loadMutex.Lock()
		defer c.loadMutex.Unlock()
		c.suspendedPartitions = partitions
	}
	setPartitions(partition)
	return func() { setPartitions() }
}

func generatePipeline(random *rand.Rand, zipf *rand.Zipf, receiptsOnly bool) (operations []operation) {
	var key string
	var commands []string
	for index := range 1 + random.IntN(5) {
		if index == 0 || random.IntN(2) == 0 {
			key, commands = formatKey(int(zipf.Uint64())), []string{"GET", "GET", "GET", "MGET", "PUT", "PUT", "PUT"}
			if !receiptsOnly {
				commands = append(commands, "SET", "SET")
				if random.IntN(8) == 0 {
					key, commands = fmt.Sprint("deletable:", random.IntN(deletableKeyCount)), append(commands, "DEL", "DEL")
				}
			}
		}
		operations = append(operations, operation{Command: commands[random.IntN(len(commands))], Key: key})
	}
	return operations
}

// verifyScan reads every key of an idle cluster, and requires SCAN to return exactly those that exist.
func (c *cluster) verifyScan() {
	keys, existing, scanned := append(c.getKeys(), c.tableKeys...), map[string]bool{}, map[string]bool{}
	for index := range deletableKeyCount {
		keys = append(keys, fmt.Sprint("deletable:", index))
	}
	firstIndex := len(c.record.Operations)
	c.requireSuccess("GET", keys, c.nodes...)
	for _, op := range c.record.Operations[firstIndex:] {
		if op.Value != "" {
			existing[op.Key] = true
		}
	}
	socket, err := dialNode(c.addresses[c.nodes[0]])
	require.NoError(c.t, err)
	defer socket.Close()
	for cursor := "0"; ; {
		require.NoError(c.t, socket.sendCommands(replyTimeout, []string{"SCAN", cursor, "COUNT", "100"}))
		result, err := socket.readReply()
		require.NoError(c.t, err)
		require.Len(c.t, result.Elements, 2, "SCAN %s: %s", cursor, result.Text)
		for _, key := range result.Elements[1].Elements {
			scanned[key.Text] = true
		}
		cursor = result.Elements[0].Text
		if cursor == "0" {
			break
		}
	}
	for _, key := range keys {
		require.Equal(c.t, existing[key], scanned[key], "existence of key %q according to GET and to SCAN", key)
	}
}
