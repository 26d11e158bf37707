package replay

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// The disks of two approvals return together or in either order. Each return is followed by a replay, and by a purge if that permits one.
func TestReplaysOfTwoLossesLeaveTheStateOfAHistoryWithoutThem(t *testing.T) {
	types := []struct {
		query     string
		templates []string
	}{
		{stringQuery, []string{"SET k #", "SET k # PXAT #000", "DEL k", "SET k # KEEPTTL", "INCRBY k #", "APPEND k #"}},
		{"HGETALL k; PEXPIRETIME k", []string{"HSET k f# #", "HDEL k f#", "HINCRBY k f# #", "DEL k"}},
		{"SMEMBERS k; PEXPIRETIME k", []string{"SADD k m#", "SREM k m#", "DEL k"}},
	}
	propertytest.CheckMultiple(t, 10, func(t *rapid.T) {
		selected := rapid.SampledFrom(types).Draw(t, "type")
		p, reference := newTestPartition(t), newTestPartition(t)
		defer p.cluster.Close()
		defer reference.cluster.Close()
		var scripts []string
		for phase := range 3 {
			var texts []string
			for range rapid.IntRange(1, 2).Draw(t, "count") {
				texts = append(texts, drawCommand(t, rapid.SampledFrom(selected.templates).Draw(t, "template")))
			}
			if rapid.Bool().Draw(t, "has expiry") { // A write precedes it, so that both histories have the key.
				texts = append(texts, drawCommand(t, selected.templates[0]), drawCommand(t, rapid.SampledFrom([]string{"PEXPIREAT k #000", "PERSIST k"}).Draw(t, "expiry")))
			}
			script, isFlushed := strings.Join(texts, ","), rapid.Bool().Draw(t, "is checkpoint")
			if reference.runScript(script); phase == 0 {
				p.runScript(script)
			} else {
				p.loseWrites(script+",SET other x", isFlushed)
			}
			scripts = append(scripts, fmt.Sprint(script, " ", isFlushed))
		}
		items := p.items
		p.items, items[1].Node, p.approvals[1].WriteSet = nil, "n1", []string{"n1"}
		returns, outcomes := rapid.SampledFrom([][][]int{{{0, 1}}, {{0}, {1}}, {{1}, {0}}}).Draw(t, "returns"), ""
		for _, indexes := range returns {
			if !strings.Contains(outcomes, string(OutcomeUndecidable)) && rapid.Bool().Draw(t, "is purged") {
				p.items = nil
			}
			for _, index := range indexes {
				p.items = append(slices.Clip(p.items), items[index])
			}
			outcomes = p.replayItems(Options{})
		}
		if !strings.Contains(outcomes, string(OutcomeUndecidable)) {
			require.Equal(t, reference.runCommands(selected.query), p.runCommands(selected.query), "%q %v %d: %s", scripts, returns, len(p.items), outcomes)
		}
	})
}

// A purge follows the first replay.
func TestReplayOfAnotherApprovalNeedsAReview(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isReversed    bool
		expected      string
	}{
		{"SET k 6", "INCRBY k 5", false, "undecidable => 6 -1"},
		{"SET k 6 PXAT 5000", "SET k 7 KEEPTTL", false, "undecidable => 6 5000"},
		{"SET k 6", "SET k x", false, "applied => x -1"},
		{"SET k x", "PEXPIREAT k 5000", true, "undecidable => 5 5000"},
	} {
		p := newTestPartition(t)
		p.runScript("SET k 5")
		p.loseWrites(test.first, false)
		p.loseWrites(test.second, true)
		items := p.items
		if items[1].Node, p.approvals[1].WriteSet = "n1", []string{"n1"}; test.isReversed {
			slices.Reverse(items)
		}
		p.items = items[:1]
		require.Equal(t, "applied", p.replayItems(Options{}), "%+v", test)
		p.items = items[1:]
		require.Equal(t, test.expected, p.replayItems(Options{})+" => "+p.runCommands(stringQuery), "%+v", test)
		p.cluster.Close()
	}
}

func TestPassedExpiryOfOneLossRemovesNoCollectionThatTheNextHasKept(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		p := newTestPartition(t)
		p.runScript("SADD k a")
		p.loseWrites("SADD k b; PEXPIREAT k 2000", isFlushed)
		p.loseWrites("SREM k a, SADD k a, PERSIST k", false)
		p.env.CommittedTime = 3000
		require.Contains(t, p.replayItems(Options{}), "undecidable")
		require.Equal(t, "a", p.runCommands("SMEMBERS k"))
		p.cluster.Close()
	}
}

func TestKeyThatExpiresBetweenTheReplaysOfTwoLossesIsListed(t *testing.T) {
	for _, test := range []struct {
		kept, first, second string
		returned            int
	}{
		{"SADD k a", "DEL k, SADD k b; PEXPIREAT k 2000", "SREM k a, SADD k c, PERSIST k", 0},
		{"SET k a PXAT 2000", "DEL k", "SET k b KEEPTTL", 1},
	} {
		p := newTestPartition(t)
		p.runScript(test.kept)
		p.loseWrites(test.first, false)
		p.loseWrites(test.second, false)
		items := p.items
		p.items, items[1].Node, p.approvals[1].WriteSet = items[test.returned:][:1], "n1", []string{"n1"}
		require.NotContains(t, p.replayItems(Options{}), "undecidable")
		p.items, p.env.CommittedTime = items[1-test.returned:][:1], 3000
		require.Contains(t, p.replayItems(Options{DryRun: true}), "undecidable", "%+v", test)
		require.Contains(t, p.replayItems(Options{}), "undecidable", "%+v", test)
		p.cluster.Close()
	}
}

func TestPopOfASecondLossTakesNoItemOfTheFirst(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("RPUSH k a b")
	p.loseWrites("RPUSH k lost", false)
	p.loseWrites("RPOP k", false)
	require.Equal(t, "applied undecidable => a b lost", p.replayItems(Options{})+" => "+p.runCommands("LRANGE k 0 -1"))
}

func TestWriteOfASecondLossThatWasSkippedBecauseOfTheFirst(t *testing.T) {
	for _, test := range []struct{ kept, first, second string }{
		{"RPUSH k a", "PEXPIREAT k 6000", "PEXPIREAT k 8000 GT"},
		{"RPUSH k a", "PEXPIREAT k 6000", "RPUSH k b; PEXPIREAT k 8000 XX"},
		{"SET k a PXAT 5000", "PERSIST k;", "PEXPIREAT k 8000 NX;"},
		{"SET k a", "PEXPIREAT k 6000", "PEXPIREAT k 8000 XX"},
		{"ZADD k 9 m", "ZADD k 1 m", "ZADD k GT 5 m"},
	} {
		for variant := range 8 {
			isFirstFlushed, isSecondFlushed, isPurged := variant&1 != 0, variant&2 != 0, variant&4 != 0
			p := newTestPartition(t)
			p.runScript(test.kept)
			p.loseWrites(test.first, isFirstFlushed)
			p.loseWrites(test.second, isSecondFlushed)
			if items := p.items; isPurged {
				p.items, items[1].Node, p.approvals[1].WriteSet = items[:1], "n1", []string{"n1"}
				require.NotContains(t, p.replayItems(Options{}), OutcomeUndecidable, "%+v %d", test, variant)
				p.items = items[1:]
			}
			require.Contains(t, p.replayItems(Options{}), OutcomeUndecidable, "%+v %d", test, variant)
			p.cluster.Close()
		}
	}
}

func TestRemovalsOfTwoLossesLeaveNoExpiryOnALaterWrite(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SADD k a b; PEXPIREAT k 5000")
	p.loseWrites("SREM k a", false)
	p.loseWrites("SREM k b", false)
	p.runScript("SADD k a")
	require.Contains(t, p.replayItems(Options{}), OutcomeUndecidable)
}
