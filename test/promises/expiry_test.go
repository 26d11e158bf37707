package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// Each key of this file has an older value without an expiry in a table, and is then written once with an expiry.

const (
	expiringKeyCount = 4000
	// The documented bounds with correct clocks.
	maxEarlyExpiry, maxLateExpiry = time.Second, 3 * time.Second
	// clockOffset is the error of each wrong wall clock. It exceeds the duration of any scenario by far.
	clockOffset = 24 * time.Hour

	olderValue, expiringValue = "older", "expiring"
)

// expiringKey is the history of one key from its acknowledged write with an expiry on.
type expiringKey struct {
	Write operation
	// The requested expiry lies between Earliest and Latest.
	Earliest, Latest time.Duration
	// An observation has a Value if its command found the key.
	Observations []operation
}

// showsAbsence excludes PERSIST, which gives the same reply for a key without an expiry.
func (o operation) showsAbsence() bool {
	return o.Outcome == succeeded && o.Value == "" && o.Command != "PERSIST"
}

func (c *cluster) startExpiryLoad(receiptsOnly bool) {
	unusedKeys, keys := make(chan string, expiringKeyCount), make([]string, expiringKeyCount)
	for index := range keys {
		keys[index] = fmt.Sprint("expiring:", index)
		unusedKeys <- keys[index]
	}
	close(unusedKeys)
	c.requireReplies(newCommands("SET", keys, olderValue))
	c.waitUntil("checkpoint succeeds", func() (bool, any) { return c.tryCommand("checkpoint") })
	c.startWorkers(4, 100*time.Millisecond, func(w *worker) {
		if w.executeCommand(&operation{}, "EXISTS", keys[w.random.IntN(len(keys))]).Type != ':' {
			return // An outage must not use up the keys.
		}
		if key, found := <-unusedKeys; found {
			w.writeExpiringKey(key)
		}
	})
	c.startWorkers(16, 50*time.Millisecond, func(w *worker) { w.observeExpiringKey(receiptsOnly) })
}

func (w *worker) writeExpiringKey(key string) {
	ttl := time.Duration(1+w.random.IntN([]int{300, 3000, 3000, 60_000}[w.random.IntN(4)])) * time.Millisecond
	history := &expiringKey{Write: operation{Command: "PUT", Key: key, Value: expiringValue}}
	var result reply
	if w.random.IntN(2) == 0 {
		result = w.executeCommand(&history.Write, "PUT", key, expiringValue, "PX", fmt.Sprint(ttl.Milliseconds()))
		history.Earliest, history.Latest = history.Write.Call+ttl, history.Write.Return+ttl
	} else {
		expiry := w.getTime() + ttl
		result = w.executeCommand(&history.Write, "PUT", key, expiringValue, "PXAT", fmt.Sprint(w.record.Start.Add(expiry).UnixMilli()))
		history.Earliest, history.Latest = expiry, expiry
	}
	if history.Write.Outcome == succeeded {
		applyReply(&history.Write, result, nil)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.record.ExpiringKeys = append(w.record.ExpiringKeys, history)
	}
}

func (c *cluster) getExpiringKeys() []*expiringKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.record.ExpiringKeys
}

// observeExpiringKey prefers the keys whose expiry is near.
func (w *worker) observeExpiringKey(receiptsOnly bool) {
	histories := w.getExpiringKeys()
	if len(histories) == 0 {
		return
	}
	history, now := histories[w.random.IntN(len(histories))], w.getTime()
	for range w.random.IntN(30) {
		if other := histories[w.random.IntN(len(histories))]; (other.Latest - now).Abs() < (history.Latest - now).Abs() {
			history = other
		}
	}
	key := history.Write.Key
	command := [][]string{{"GET", key}, {"EXISTS", key}, {"PTTL", key}, {"SET", key, "other", "IFEQ", "other", "GET"}}[w.random.IntN(4)]
	if !receiptsOnly && w.random.IntN(20) == 0 {
		command = [][]string{{"PERSIST", key}, {"EXPIRE", key, "3600"}, {"SET", key, expiringValue, "XX", "GET", "KEEPTTL"}}[w.random.IntN(3)]
	}
	op := operation{Command: command[0], Key: key}
	result := w.executeCommand(&op, command...)
	if result.Type == '$' {
		op.Value = result.Text
	} else if result.Type == ':' && (result.Text == "1" || op.Command == "PTTL" && result.Text != "-2") {
		op.Value = expiringValue
	}
	w.recordObservation(history, op)
}

func (c *cluster) recordObservation(history *expiringKey, op operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	history.Observations = append(history.Observations, op)
}

func (c *cluster) readExpiringKeys() {
	histories, call := c.getExpiringKeys(), c.getTime()
	var keys []string
	for _, history := range histories {
		keys = append(keys, history.Write.Key)
	}
	for index, result := range c.requireReplies(newCommands("GET", keys)) {
		c.recordObservation(histories[index],
			operation{Command: "GET", Key: keys[index], Value: result.Text, Call: call, Return: c.getTime(), Outcome: succeeded})
	}
}

func checkExpiries(r *record) (violations []violation) {
	for _, history := range r.ExpiringKeys {
		violations = append(violations, checkExpiringKey(r, *history)...)
	}
	return violations
}

func checkExpiringKey(r *record, history expiringKey) []violation {
	write, approvals := history.Write, r.getApprovals(r.getPartition(history.Write.Key))
	if slices.ContainsFunc(approvals, func(a approval) bool { return a.coversWrite(write) }) {
		return nil
	}
	firstAbsence := operation{Return: infiniteTime}
	for _, op := range history.Observations {
		if op.showsAbsence() && op.Return < firstAbsence.Return {
			firstAbsence = op
		}
		if isExtension := op.Command == "PERSIST" || op.Command == "EXPIRE"; isExtension && op.Value != "" {
			history.Earliest, history.Latest = time.Hour, time.Hour
		} else if isExtension && op.Outcome == unknown {
			history.Latest = time.Hour
		}
	}
	isInLostBlock := slices.ContainsFunc(approvals, func(a approval) bool { return a.Call < firstAbsence.Return && a.coversKey(write.Key) })
	if firstAbsence.Return < history.Earliest-maxEarlyExpiry && r.hasCorrectClocks(write.Return) && !isInLostBlock {
		return []violation{newViolation("key_expired_early", write, history.Earliest, firstAbsence)}
	}
	for _, op := range history.Observations {
		switch {
		case op.Value == "":
		case op.Value != expiringValue:
			return []violation{newViolation("expiry_exposed_other_value", write, op)}
		case op.Call > firstAbsence.Return:
			return []violation{newViolation("expired_key_returned", write, history.Latest, firstAbsence, op)}
		case op.Call > history.Latest+maxLateExpiry && r.hasCorrectClocks(op.Return):
			return []violation{newViolation("key_expired_late", write, history.Latest, op)}
		}
	}
	return nil
}

// hasCorrectClocks reports whether most wall clocks have been correct until instant.
func (r *record) hasCorrectClocks(instant time.Duration) bool {
	return r.ClockFault == 0 || instant < r.ClockFault
}

// correctTime removes the offset of a wrong wall clock from instant.
func (r *record) correctTime(instant time.Time) time.Time {
	if offset := instant.Sub(r.Start).Round(clockOffset); offset.Abs() == clockOffset {
		return instant.Add(-offset)
	}
	return instant
}

// setClocksBack leaves only stored times to keep an expired key absent.
func (c *cluster) setClocksBack() {
	if c.record.ClockFault == 0 {
		c.record.ClockFault = c.getTime()
	}
	c.runLocal(fmt.Sprint("shift-clock all --offset=", -clockOffset))
}

// waitForExpiredKey waits until a key has read as expired after the call.
func (c *cluster) waitForExpiredKey() {
	start := c.getTime()
	c.waitUntil("a key reads as expired", func() (bool, any) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return slices.ContainsFunc(c.record.ExpiringKeys, func(history *expiringKey) bool {
			return history.Earliest > start && slices.ContainsFunc(history.Observations, operation.showsAbsence)
		}), nil
	})
}

func runPowerCutsOfEverything(c *cluster) {
	for range 4 {
		c.waitForExpiredKey()
		c.runLocal("power-cut --torn", c.chooseOne("all", "all", "metas", "nodes"))
		c.runLoadFor(0, 4000)
		c.runLocal("start metas", c.chooseTargets("r", rackCount, 1+c.random.IntN(rackCount)))
		c.runCommand(nil, "recover")
		c.runLoadFor(0, 1500)
		c.restoreService()
	}
}

// runOneWrongClock also lets the process with the wrong clock be among the first after an election or a power cut.
func runOneWrongClock(c *cluster) {
	for _, target := range []string{c.chooseNode(), c.getStatus().Leader, c.chooseNode(), c.chooseTargets("m", 3, 1)} {
		c.runLocal("shift-clock", target, fmt.Sprint("--offset=", c.chooseOne("", "", "-"), clockOffset))
		c.runLoadFor(1000, 2000)
		c.runLocal("power-cut --torn", c.chooseOne("all", "all", "metas", "nodes"))
		c.runLocal("start metas", target, c.chooseTargets("n", nodeCount, c.random.IntN(3)))
		c.runCommand(nil, "recover")
		c.runLoadFor(1500, 2500)
		c.restoreService()
		c.runLocal("shift-clock", target)
		c.runLoadFor(1000, 1000)
	}
}

func runPowerCutWithClocksSetBack(c *cluster) {
	c.waitForExpiredKey()
	c.runLocal("power-cut --torn all")
	c.setClocksBack()
}

// runLoneReadersWithClocksSetBack reads expired keys from copies that were not primaries when the keys expired.
func runLoneReadersWithClocksSetBack(c *cluster) {
	c.runLoadFor(1000, 3000)
	c.waitForExpiredKey()
	c.runLocal("kill all")
	c.setClocksBack()
	for _, rack := range c.random.Perm(rackCount) {
		c.runLocal("start", c.chooseTargets("m", 3, 2), fmt.Sprint("r", rack))
		c.runCommand(nil, "recover", "--wait", "1s")
		c.runLoadFor(1000, 2000)
		c.runLocal("kill all")
	}
	c.restoreService()
	c.runLocal("shift-clock all")
}

func runMetadataLossWithClocksSetBack(c *cluster) {
	c.runLoadFor(1000, 3000)
	runPowerCutWithClocksSetBack(c)
	c.runLocal("wipe metas")
	c.runLocal("start all")
	c.rebuildMetadata()
	c.requireExitCode(0, nil, "recover", "--wait", "1m")
}

// runApprovalWithClocksSetBack continues a partition from a copy that has been down since before its keys expired.
func runApprovalWithClocksSetBack(c *cluster) {
	c.runLoadFor(2000, 3000)
	id, replicas := c.choosePartition()
	c.createStaleCopy(id, replicas[0], "power-cut --torn")
	c.runLoadFor(3000, 3000)
	c.readExpiringKeys()
	runPowerCutWithClocksSetBack(c)
	c.runLocal("wipe", strings.Join(c.getOtherNodes(replicas[0]), " "))
	c.approveUntilHealthy(nil)
	require.NotEmpty(c.t, c.record.Approvals)
}

func runRestoreWithClocksSetBack(c *cluster) {
	c.startArchive()
	c.runLoadFor(2000, 3000)
	c.stopLoad()
	time.Sleep(2 * time.Second) // Keys expire after the last write.
	c.readExpiringKeys()
	c.moveToRestoredCluster(c.setClocksBack)
}
