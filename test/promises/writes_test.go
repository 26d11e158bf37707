package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file interrupt writes in flight. The rules of outcomes_test.go judge them.

// newSingleNodeFaults returns a scenario that applies each local command to one primary. Slow disks keep writes in flight.
func newSingleNodeFaults(faults ...string) func(*cluster) {
	return func(c *cluster) {
		c.runLocal("limit --disk-latency 10ms nodes")
		for _, command := range faults {
			id := c.record.getPartition(formatKey(0)) // It has the most writes.
			fault := nodeFault{Node: c.waitForState(id, "healthy").Primary, From: c.getTime()}
			c.runLocal(command, fault.Node)
			c.runLoadFor(5000, 5000) // Longer than the timeout of a request.
			if command == "pause" {
				c.runLocal("resume", fault.Node)
			}
			c.restoreService()
			fault.To = c.getTime()
			c.record.SingleFaults = append(c.record.SingleFaults, fault)
		}
		c.removeFaultLimits("nodes")
	}
}

// exportedWrite is one line of an export. Key and Value have Go escapes.
type exportedWrite struct {
	receipt
	Node, Source, Operation, Key, Value string
}

func (c *cluster) decodeExportedValue(write exportedWrite) string {
	value, err := strconv.Unquote(`"` + strings.ReplaceAll(write.Value, `"`, `\"`) + `"`)
	require.NoError(c.t, err, "value %s of key %s", write.Value, write.Key)
	return decodeValue(write.Key, value)
}

// exportDirectory returns the JSON Lines of "salvor inspect --export" for a stopped node.
func (c *cluster) exportDirectory(node string) (writes []exportedWrite) {
	output, err := c.newPlainCommand("inspect", "--export", c.getDataPath(node)).Output()
	require.NoError(c.t, err, "salvor inspect --export of %s", node)
	for decoder := json.NewDecoder(strings.NewReader(string(output))); ; {
		var write exportedWrite
		err := decoder.Decode(&write)
		if errors.Is(err, io.EOF) {
			return writes
		}
		require.NoError(c.t, err)
		writes = append(writes, write)
	}
}

// runWritesAreLoggedOnce makes the routers retry writes, and then compares the replicas' logs with the replies.
func runWritesAreLoggedOnce(c *cluster) {
	c.runLocal("limit --disk-latency 10ms nodes")
	for range 8 {
		primary := c.waitForState(c.record.getPartition(formatKey(0)), "healthy").Primary
		fault := c.chooseOne("kill", "power-cut --torn", "isolate", "isolate --one-way")
		c.runLocal(fault, primary, c.chooseTargets("n", nodeCount, c.random.IntN(3)))
		c.runLoadFor(200, 2500)
		c.runLocal("heal")
		c.runLocal("start all")
		c.waitUntilHealthy()
	}
	c.removeFaultLimits("nodes")
	c.stopLoad()
	c.restoreService()
	partitions := c.getPartitions("partitions")
	c.runLocal("stop nodes")
	isLogged := map[string]bool{}
	for _, node := range c.nodes {
		for _, write := range c.exportDirectory(node) {
			if write.Source == "log" && write.Operation == "set" && slices.Contains(partitions[write.Partition].Replicas, node) {
				value := c.decodeExportedValue(write)
				c.record.LoggedWrites, isLogged[value] = append(c.record.LoggedWrites, loggedWrite{write.receipt, node, write.Key, value}), true
			}
		}
	}
	missing := filterOperations(c.record.Operations, func(op operation) bool { return op.Receipt != nil && !isLogged[op.Value] })
	assert.Empty(c.t, missing[:min(len(missing), 3)], "of %d acknowledged writes that no log holds", len(missing))
}

// addUniqueKeys returns new keys that the load does not write, and that every restoreService reads.
func (c *cluster) addUniqueKeys(count int) (keys []string) {
	for range count {
		key := fmt.Sprint("unique:", len(c.uniqueKeys))
		keys, c.uniqueKeys = append(keys, key), append(c.uniqueKeys, key)
	}
	return keys
}

// runUnknownWriteOfIsolatedNode overwrites each key as soon as a node that is cut off has answered its write.
func runUnknownWriteOfIsolatedNode(c *cluster) {
	for _, cut := range []string{"isolate", "isolate --one-way", "isolate --from nodes"} {
		node, keys := c.chooseNode(), c.addUniqueKeys(100)
		c.requireSuccess("PUT", keys, node)
		c.runLocal(cut, node)
		c.executeOnKeys(node, "SET", keys)
		c.requireSuccess("PUT", keys, c.getOtherNodes(node)...)
		c.runLocal("heal")
		c.runLoadFor(1500, 1500)
		c.restoreService()
	}
}

// runBufferedWriteOfPausedNode abandons writes in the sockets of a paused node: in a connection that it has accepted,
// and in one that it has not.
func runBufferedWriteOfPausedNode(c *cluster) {
	node, keys := c.chooseNode(), c.addUniqueKeys(100)
	accepted, err := dialNode(c.addresses[node])
	require.NoError(c.t, err)
	defer accepted.Close()
	require.True(c.t, c.executePipeline(accepted, node, replyTimeout, newOperations("PUT", keys)))
	c.runLocal("pause", node)
	pause := nodeFault{Node: node, From: c.getTime()}
	queued, err := dialNode(c.addresses[node])
	require.NoError(c.t, err)
	defer queued.Close()
	var requests sync.WaitGroup
	requests.Go(func() { c.executePipeline(accepted, node, 3*time.Second, newOperations("SET", keys[:50])) })
	requests.Go(func() { c.executePipeline(queued, node, 3*time.Second, newOperations("SET", keys[50:])) })
	requests.Wait()
	c.requireSuccess("PUT", keys, c.getOtherNodes(node)...)
	pause.To = c.getTime()
	c.record.Pauses = append(c.record.Pauses, pause)
	c.runLocal("resume", node)
	c.runLoadFor(1500, 1500)
}

// runRefusedTransaction requires an error for each command that a refused MULTI or SELECT governs, and QUEUED for each
// one of a discarded transaction. The record then shows whether one was applied.
func runRefusedTransaction(c *cluster) {
	for _, scope := range [][2]string{{"MULTI surplus", "EXEC"}, {"MULTI surplus", "DISCARD"}, {"SELECT 1", "SELECT 0"}, {"MULTI", "DISCARD"}} {
		expectedType := byte('-')
		if scope[0] == "MULTI" {
			expectedType = '+'
		}
		node, keys := c.chooseNode(), c.addUniqueKeys(10)
		c.requireSuccess("PUT", keys, node)
		socket, err := dialNode(c.addresses[node])
		require.NoError(c.t, err)
		defer socket.Close()
		executeCommand := func(command string) reply {
			require.NoError(c.t, socket.sendCommands(replyTimeout, strings.Fields(command)))
			result, err := socket.readReply()
			require.NoError(c.t, err)
			return result
		}
		require.Equal(c.t, expectedType, executeCommand(scope[0]).Type, "type of the reply to %s", scope[0])
		for _, command := range []string{"SET " + keys[0] + " value", "PUT " + keys[1] + " value", "DEL " + keys[2], "GET " + keys[3]} {
			assert.Equal(c.t, expectedType, executeCommand(command).Type, "type of the reply to %s after %s", command, scope[0])
		}
		executeCommand(scope[1])
		reads := newOperations("GET", keys)
		c.executePipeline(socket, node, replyTimeout, reads)
		assert.Equal(c.t, succeeded, reads[0].Outcome, "after %s: %+v", scope[1], reads[0])
	}
}
