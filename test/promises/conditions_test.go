package promises

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The load of this file races conditional writes, and its rules check that they are atomic and applied once.

const (
	swapKeyCount    = 6
	swapWorkerCount = 24
	lockKeyCount    = 3
	lockWorkerCount = 9
)

// lockAttempt is one SET NX of a unique value, and the DELIFEQ of that value, which is repeated until it has a result.
type lockAttempt struct {
	Acquisition, Release operation
	FirstReleaseCall     time.Duration
	HasUnknownRelease    bool
}

// startConditionLoad omits the commands without a receipt if receiptsOnly is set.
func (c *cluster) startConditionLoad(receiptsOnly bool) {
	keys := c.addUniqueKeys(swapKeyCount)
	c.requireSuccess("PUT", keys, c.nodes...)
	c.startWorkers(swapWorkerCount, 60*time.Millisecond, func(w *worker) { w.swapValue(keys[w.random.IntN(len(keys))], receiptsOnly) })
	if !receiptsOnly {
		c.startWorkers(lockWorkerCount, 40*time.Millisecond, (*worker).attemptLock)
	}
}

// swapValue replaces the value that it has read, or any value. What the reply tells of the previous value is recorded as a
// read before the write, in one pipeline.
func (w *worker) swapValue(key string, receiptsOnly bool) {
	read := operation{Command: "GET", Key: key}
	result := w.executeCommand(&read, "GET", key)
	if read.Outcome != succeeded {
		return
	}
	read.Value = decodeValue(key, result.Text)
	w.recordOperations(read)
	time.Sleep(time.Duration(w.random.IntN(15)) * time.Millisecond)

	write := operation{Command: "PUT", Key: key, Value: fmt.Sprint(read.Pipeline, ".swap"), Previous: read.Value, Index: 1}
	options := []string{"IFEQ", result.Text}
	if read.Value == "" {
		options = []string{"NX"}
	} else if !receiptsOnly && w.random.IntN(3) > 0 {
		write.Command = "SET"
		options = [][]string{options, {"IFEQ", result.Text, "GET"}, {"XX", "GET"}, {"GET"}}[w.random.IntN(4)]
	}
	if options[0] != "IFEQ" {
		write.Previous = ""
	}
	result = w.executeCommand(&write, append(encodeCommand(write), options...)...)
	previous := operation{Command: "GET", Key: key, Value: read.Value, Node: write.Node, Pipeline: write.Pipeline,
		Call: write.Call, Return: write.Return, Outcome: succeeded}
	switch {
	case write.Outcome != succeeded:
	case slices.Contains(options, "GET"):
		previous.Value = decodeValue(key, result.Text)
		write.Previous = cmp.Or(write.Previous, previous.Value)
		write.setConditionResult(previous.Value == write.Previous)
		w.recordOperations(previous)
	case result.Type == '$':
		write.setConditionResult(false)
	default:
		applyReply(&write, result, nil)
		w.recordOperations(previous)
	}
	w.recordOperations(write)
}

func (o *operation) setConditionResult(holds bool) {
	if o.Outcome == succeeded && !holds {
		o.Outcome, o.Error = refused, conditionFailure
	}
}

func (w *worker) attemptLock() {
	key, value := fmt.Sprint("lock:", w.random.IntN(lockKeyCount)), fmt.Sprint(w.pipelineCount.Add(1))
	attempt := lockAttempt{Acquisition: operation{Command: "SET", Key: key, Value: value}, Release: operation{Command: "DELIFEQ", Key: key}}
	result := w.executeCommand(&attempt.Acquisition, "SET", key, value, "NX")
	attempt.Acquisition.setConditionResult(result.Text == "OK")
	time.Sleep(time.Duration(w.random.IntN(20)) * time.Millisecond)
	for attempt.FirstReleaseCall = w.getTime(); ; time.Sleep(20 * time.Millisecond) {
		result = w.executeCommand(&attempt.Release, "DELIFEQ", key, value)
		attempt.HasUnknownRelease = attempt.HasUnknownRelease || attempt.Release.Outcome == unknown
		if attempt.Release.Outcome == succeeded || w.isStopped() {
			break
		}
	}
	attempt.Release.setConditionResult(result.Text == "1")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record.Locks = append(w.record.Locks, attempt)
}

// checkSwaps verifies, for one key, that each value is replaced at most once, and is not observed after its replacement.
// The operations include no refused write.
func checkSwaps(operations []operation) []violation {
	observations := groupOperations(filterOperations(operations, func(op operation) bool { return op.Outcome == succeeded }),
		func(op operation) string { return op.Value })
	successors := map[string]operation{}
	for _, write := range operations {
		if write.Previous == "" || len(observations[write.Value]) == 0 {
			continue
		}
		if other, found := successors[write.Previous]; found {
			return []violation{newViolation("value_replaced_twice", other, write)}
		}
		successors[write.Previous] = write
		first := slices.MinFunc(observations[write.Value], func(a, b operation) int { return cmp.Compare(a.Return, b.Return) })
		for _, op := range observations[write.Previous] {
			if op.Call > first.Return {
				return []violation{newViolation("replaced_value_observed", write, first, op)}
			}
		}
	}
	return nil
}

// checkFailedConditions verifies, for one key, that no IFEQ fails on a value that is current from before it until after it.
func checkFailedConditions(operations []operation, approvals []approval) []violation {
	lastReads := map[string]operation{}
	for _, op := range operations {
		if op.isRead() && op.Outcome == succeeded && op.Call > lastReads[op.Value].Call {
			lastReads[op.Value] = op
		}
	}
	for _, write := range operations {
		read := lastReads[write.Previous]
		if write.Error == conditionFailure && write.Previous != "" && read.Call > write.Return &&
			!slices.ContainsFunc(approvals, func(a approval) bool { return write.Call < a.Return && a.Call < read.Return }) {
			return []violation{newViolation("condition_failed_on_current_value", write, read)}
		}
	}
	return nil
}

func checkLocks(r *record) (violations []violation) {
	holders := map[string]lockAttempt{}
	for _, attempt := range slices.SortedFunc(slices.Values(r.Locks), func(a, b lockAttempt) int {
		return cmp.Compare(a.Acquisition.Return, b.Acquisition.Return)
	}) {
		acquisition := attempt.Acquisition
		if acquisition.Outcome == refused && attempt.Release.Outcome == succeeded {
			violations = append(violations, newViolation("refused_lock_released", attempt))
		}
		if acquisition.Outcome != succeeded {
			continue
		}
		if attempt.Release.Error == conditionFailure && !attempt.HasUnknownRelease {
			violations = append(violations, newViolation("lock_lost", attempt))
		}
		if holder := holders[acquisition.Key]; acquisition.Return < holder.FirstReleaseCall {
			violations = append(violations, newViolation("lock_held_twice", holder, attempt))
		}
		holders[acquisition.Key] = attempt
	}
	return violations
}

// runFailoversWithSlowDisks keeps writes in flight at each fault, so that the routers retry them.
func runFailoversWithSlowDisks(c *cluster) {
	c.runLocal("limit --disk-latency 10ms nodes")
	for range 10 {
		targets := c.chooseTargets("n", nodeCount, 1+c.random.IntN(3))
		c.runLocal(c.chooseOne("kill", "power-cut --torn", "isolate", "isolate --one-way"), targets)
		c.runLoadFor(200, 1500)
		c.runLocal("heal")
		c.runLocal("start all")
		c.waitUntilHealthy()
		c.runCommand(nil, "checkpoint", "--wait", "2s")
	}
	c.removeFaultLimits("nodes")
}
