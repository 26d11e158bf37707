package promises

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	// A key with overloadKeyPrefix has a value of about 10 kB. It is written once, so no later write hides its outcome.
	overloadKeyPrefix          = "overload:"
	overloadConnectionsPerNode = 3
	overloadPipelineLength     = 256
)

// startOverload sends deep pipelines of large writes through every node until the returned function is called.
func (c *cluster) startOverload() (stopOverload func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for worker := range nodeCount * overloadConnectionsPerNode {
		workers.Go(func() {
			for pipeline := 0; ctx.Err() == nil; pipeline++ {
				keys := make([]string, overloadPipelineLength)
				for index := range keys {
					keys[index] = fmt.Sprint(overloadKeyPrefix, worker, ":", pipeline, ":", index)
				}
				if c.executeOnKeys(c.nodes[worker%nodeCount], "PUT", keys) != nil {
					c.mutex.Lock()
					c.uniqueKeys = append(c.uniqueKeys, keys...)
					c.mutex.Unlock()
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	return func() { cancel(); workers.Wait() }
}

// countOverloadOutcomes counts the writes of startOverload by outcome, and separately those refused for an overload.
func (c *cluster) countOverloadOutcomes() (counts map[outcome]int, overloadedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts = map[outcome]int{}
	for _, op := range c.record.Operations {
		if strings.HasPrefix(op.Key, overloadKeyPrefix) {
			counts[op.Outcome]++
			if getErrorPrefix(op.Error) == "TRYAGAIN" && strings.Contains(op.Error, "overloaded") {
				overloadedCount++
			}
		}
	}
	return counts, overloadedCount
}

// runOverload fails nodes while all nodes refuse writes for an overload. The reads of restoreService then show
// whether a refused write was applied, or an acknowledged one lost.
func runOverload(c *cluster) {
	c.runLocal("limit --disk-latency 20ms nodes")
	stopOverload := c.startOverload()
	defer stopOverload()
	for _, fault := range []string{"pause", c.chooseOne("kill", "power-cut --torn")} {
		_, previousCount := c.countOverloadOutcomes()
		c.waitUntil("the nodes refuse writes for an overload", func() (bool, any) {
			counts, overloadedCount := c.countOverloadOutcomes()
			return overloadedCount > previousCount, counts
		})
		node := c.chooseNode()
		c.runLocal(fault, node)
		c.runLoadFor(2000, 3000)
		if fault == "pause" {
			c.runLocal("resume", node)
		}
	}
	stopOverload()
	counts, overloadedCount := c.countOverloadOutcomes()
	c.t.Log("large writes:", counts, "refused for an overload:", overloadedCount)
	assert.Positive(c.t, counts[succeeded], "acknowledged large writes")
	c.removeFaultLimits("nodes")
}
