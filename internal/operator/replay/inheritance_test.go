package replay

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

const stringQuery = "GET k; PEXPIRETIME k"

// The cluster time is 1000 during the writes, and 3000 during the replay.
func TestOnlyAnAssignmentSupersedesALostWrite(t *testing.T) {
	for name, test := range map[string]struct{ kept, lost, later, query, fromLog, fromCheckpoint string }{
		"assigned":                    {"SET k old", "SET k new", "SET k last, PEXPIREAT k 9000", "", "changed_since => last 9000", ""},
		"expiry":                      {"SET k old", "SET k new PXAT 5000", "PEXPIREAT k 9000", "", "applied => new 9000", ""},
		"expiry in a transaction":     {"SET k old", "SET k new", "GETEX k PXAT 8000, PEXPIREAT k 9000;", "", "applied => new 9000", ""},
		"PERSIST without effect":      {"SET k old", "SET k new PXAT 2000", "PERSIST k", "", "applied => new -1", ""},
		"expiry of a deleted key":     {"SET k old", "DEL k", "PEXPIREAT k 9000", "", "applied => -2", ""},
		"sliding expiry":              {"SET k old", "PEXPIREAT k 5000", "PEXPIREAT k 9000", "", "applied => old 9000", ""},
		"removed by later expiry":     {"SET k old", "SET k new", "PEXPIREAT k 2000", "", "changed_since => -2", ""},
		"expiry between two":          {"SET k old", "SET k a;, APPEND k b, PEXPIREAT k 5000;", "PERSIST k", "", "applied applied changed_since => ab -1", "applied => ab -1"},
		"expiry after a new value":    {"SET k old", "DEL k;, SET k b PXAT 5000;", "PERSIST k", "", "applied undecidable => -2", "applied => b -1"},
		"passed in the command":       {"SET k old", "SET k new PXAT 2000;", "PERSIST k", "", "undecidable => old -1", "applied => new -1"},
		"increment":                   {"SET k 500", "SET k 0", "INCR k, PEXPIREAT k 9000", "", "undecidable => 501 9000", ""},
		"increment to equal value":    {"SET k 4", "SET k 5", "INCR k", "", "undecidable => 5 -1", ""},
		"increment of absent key":     {"", "SET k 7", "INCRBYFLOAT k 1", "", "undecidable => 1 -1", ""},
		"increment after a delete":    {"SET k 500", "DEL k", "INCR k", "", "undecidable => 501 -1", ""},
		"new counter":                 {"", "SET k 7, DEL k", "INCR k", "", "superseded undecidable => 1 -1", "undecidable => 1 -1"},
		"reset counter":               {"SET k 500", "SET k x", "DEL k, INCR k", "", "changed_since => 1 -1", ""},
		"append":                      {"SET k old", "SET k new", "APPEND k x", "", "undecidable => oldx -1", ""},
		"range":                       {"SET k old", "SET k new", "SETRANGE k 0 x", "", "undecidable => xld -1", ""},
		"kept expiry":                 {"SET k old PXAT 5000", "SET k new", "SET k last KEEPTTL", "", "undecidable => last 5000", ""},
		"kept in a transaction":       {"SET k old PXAT 5000", "SET k new", "SET k last KEEPTTL;", "", "undecidable => last 5000", ""},
		"both keep the expiry":        {"SET k old PXAT 5000", "SET k new KEEPTTL", "SET k last KEEPTTL", "", "changed_since => last 5000", ""},
		"removed by older expiry":     {"SET k old PXAT 2000", "SET k new", "APPEND k x", "", "undecidable => -2", ""},
		"field":                       {"HSET k f 500", "a: HSET k f 0", "HINCRBY k f 1", "HGET k f", "undecidable => 501", ""},
		"deleted field":               {"HSET k f 500 g x", "HDEL k f", "HINCRBYFLOAT k f 1", "HGET k f", "undecidable => 501", ""},
		"field of a new hash":         {"", "a: HSET k f 7", "HINCRBY k f 1", "HGET k f", "undecidable => 1", ""},
		"assigned field":              {"HSET k f 500", "a: HSET k f x", "HSET k f 7; HINCRBY k f 1, HINCRBY k f 1", "HGET k f", "changed_since => 9", ""},
		"score":                       {"ZADD k 5 m 1 n", "ZREM k m", "ZINCRBY k 1 m", "ZSCORE k m", "undecidable => 6", ""},
		"highest score":               {"ZADD k 1 m", "ZADD k 9 m", "ZADD k GT 5 m", "ZSCORE k m", "undecidable => 5", ""},
		"stored in its source":        {"SADD k a", "DEL k", "SUNIONSTORE k k other, SADD k b", "SCARD k", "undecidable => 2", ""},
		"stored from another key":     {"SADD k a, SADD other b c", "DEL k", "SUNIONSTORE k other", "SCARD k", "changed_since => 2", ""},
		"rotated item":                {"RPUSH k a", "DEL k", "RPOPLPUSH k k", "LLEN k", "undecidable => 1", ""},
		"expiry of a collection":      {"RPUSH k a; PEXPIREAT k 5000", "PERSIST k", "RPUSH k b", "LLEN k; PEXPIRETIME k", "applied => 2 -1", ""},
		"expiry of a new list":        {"", "RPUSH k a; PEXPIREAT k 5000", "RPUSH k b", "LLEN k; PEXPIRETIME k", "applied => 2 5000", ""},
		"expiry that has passed":      {"RPUSH k a", "PEXPIREAT k 2000", "RPUSH k b", "LLEN k; PEXPIRETIME k", "undecidable => 2 -1", ""},
		"expired collection":          {"RPUSH k a; PEXPIREAT k 2000", "PERSIST k", "RPUSH k b", "LLEN k", "undecidable => 0", ""},
		"expiry of a refilled hash":   {"HSET k a 1", "HSET k b x; HDEL k a", "PEXPIREAT k 9000", "HKEYS k; PEXPIRETIME k", "applied => b 9000", ""},
		"expiry of an emptied set":    {"SADD k a c", "SREM k a; SADD k b", "SREM k c, PEXPIREAT k 9000", "SMEMBERS k; PEXPIRETIME k", "applied => b 9000", ""},
		"deleted expiry, append":      {"SET k old PXAT 2000", "DEL k", "APPEND k x", "", "undecidable => -2", ""},
		"deleted expiry, field":       {"HSET k a x; PEXPIREAT k 2000", "DEL k", "HSET k b x", "EXISTS k", "undecidable => 0", ""},
		"expiry of a drained hash":    {"HSET k a x; PEXPIREAT k 5000", "HDEL k a", "HSET k b x", "HKEYS k; PEXPIRETIME k", "undecidable => a b 5000", ""},
		"emptied by both histories":   {"SADD k a b; PEXPIREAT k 5000", "SREM k a", "SREM k b, SADD k c", "SCARD k; PEXPIRETIME k", "undecidable => 2 5000", ""},
		"removal of a lost member":    {"SADD k a; PEXPIREAT k 5000", "SADD k b; SREM k a", "SREM k b, SADD k c", "SCARD k; PEXPIRETIME k", "undecidable => 2 5000", ""},
		"expiry before both removals": {"SADD k a b", "SREM k a, PEXPIREAT k 5000", "SREM k b, SADD k c", "PEXPIRETIME k", "applied undecidable => -1", "undecidable undecidable => -1"},
		"removal without a later one": {"ZADD k 1 a 1 b; PEXPIREAT k 5000", "ZREM k a", "ZADD k 2 b 1 c", "ZCARD k; PEXPIRETIME k", "applied => 2 5000", ""},
		"removal before a new expiry": {"SADD k a b; PEXPIREAT k 5000", "SREM k a", "SREM k b, SADD k c, PEXPIREAT k 9000", "SCARD k", "applied => 1", ""},
		"string over an emptied key":  {"HSET k a x", "SET k new", "HDEL k a", "", "undecidable => -2", ""},
		"range of an expired key":     {"SET k abc PXAT 2000", "SETRANGE k 2 x; PERSIST k", "", "", "undecidable => -2", "applied => abx -1"},
		"range of an erased key":      {"", "SETRANGE k 2 x", "", "STRLEN k;", "undecidable => 0", "applied => 3"},
		"range of a new key":          {"DEL k", "SETRANGE k 0 ab; SETRANGE k 2 x", "", "", "applied => abx -1", ""},
		"passed before its removal":   {"SET k old", "SET k new PXAT 2000; PERSIST k", "", "", "undecidable => old -1", "applied => new -1"},
		"exchanged replies":           {"SET k old PXAT 2000", "SET k refused NX; SET k new IFEQ old", "", "", "undecidable => -2", "applied => new -1"},
		"skipped higher score":        {"ZADD k 9 m 1 n", "ZREM k m", "ZADD k GT 5 m", "ZSCORE k m", "undecidable => 9", ""},
		"skipped absent member":       {"ZADD k 1 n", "ZADD k 1 m", "ZADD k XX 5 m, ZINCRBY k 1 m", "ZSCORE k m", "undecidable => 1", ""},
		"skipped update":              {"ZADD k 1 n", "ZADD k 1 m", "ZADD k XX 5 m", "ZCARD k", "undecidable => 1", ""},
		"skipped absent key":          {"", "ZADD k 1 m", "ZADD k XX 5 m", "EXISTS k", "undecidable => 0", ""},
		"skipped other member":        {"ZADD k 9 m 1 n", "ZREM k n", "ZADD k GT 5 m", "ZCARD k", "applied => 1", ""},
		"skipped field":               {"HSET k f a g a", "HDEL k f", "HSETNX k f b", "HGET k f", "undecidable => a", ""},
		"skipped string":              {"SET k old", "DEL k", "PEXPIREAT k 9000, SETNX k last", "", "undecidable => old 9000", ""},
		"skipped in both histories":   {"SET k old", "SET k new", "SETNX k last", "", "applied => new -1", ""},
		"skipped before an expiry":    {"SET k old", "DEL k", "SETNX k last, PEXPIREAT k 9000", "", "undecidable => old 9000", ""},
		"skipped after two writes":    {"SET k old", "SET k new;, DEL k;", "SETNX k last", "", "applied undecidable => new -1", "undecidable => old -1"},
		"skipped, lost key expired":   {"SET k old", "SET k new PXAT 2000", "SETNX k last", "", "undecidable => old -1", ""},
		"skipped strings":             {"SET k old", "DEL k", "MSETNX other x k last", "", "undecidable => old -1", ""},
		"skipped after assignment":    {"SET k old", "DEL k", "SET k last, SETNX k x", "", "changed_since => last -1", ""},
		"skipped expiry":              {"RPUSH k a; PEXPIREAT k 9000", "PEXPIREAT k 5000", "PEXPIREAT k 7000 GT", "PEXPIRETIME k", "undecidable => 9000", ""},
		"skipped equal expiry":        {"RPUSH k a; PEXPIREAT k 9000", "RPUSH k b; PEXPIREAT k 5000 NX", "RPUSH k c; PEXPIREAT k 7000 NX", "LLEN k; PEXPIRETIME k", "applied => 3 9000", ""},
		"expiry of an absent key":     {"", "SET k new", "PEXPIREAT k 9000, SET k x XX", "", "applied => new -1", ""},
		"later expiry of a list":      {"RPUSH k a", "PEXPIREAT k 5000", "PEXPIREAT k 9000, RPUSH k b", "PEXPIRETIME k", "changed_since => 9000", ""},
	} {
		for index, expected := range []string{test.fromLog, test.fromLog, cmp.Or(test.fromCheckpoint, test.fromLog)} {
			t.Run(fmt.Sprint(name, " ", index), func(t *testing.T) {
				p := newTestPartition(t)
				defer p.cluster.Close()
				p.runScript(test.kept)
				p.loseWrites(test.lost, index == 2)
				p.runScript(test.later)
				if p.env.CommittedTime = 3000; index > 0 {
					p.flushLog()
				}
				query := cmp.Or(test.query, stringQuery)
				require.Equal(t, expected, p.replayItems(Options{})+" => "+p.runCommands(query))
				state := p.runCommands(query)
				require.NotRegexp(t, "applied|merged", p.replayItems(Options{}))
				require.Equal(t, state, p.runCommands(query))
			})
		}
	}
}

func TestInheritedValueNeedsAReviewWithALimitedCredential(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET k old, SET other old")
	p.loseWrites("SET k new, SET other new", false)
	p.runScript("PEXPIREAT k 9000, SET other last")
	p.isLimited = true
	require.Equal(t, "undecidable changed_since", p.replayItems(Options{}))
}

func TestLostExpiryBetweenTwoApprovalsSupersedesNoAssignment(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isFlushed     bool
		expected      string
	}{
		{"SET k new", "PEXPIREAT k 9000", false, "superseded undecidable => old -1"},
		{"SET k new", "APPEND k x", true, "superseded undecidable => old -1"},
		{"SET k new;", "APPEND k x", true, "applied undecidable => new -1"},
		{"SET k new", "APPEND k x", false, "applied applied => newx -1"},
		{"SET k new", "SET k last, PEXPIREAT k 9000", false, "superseded superseded applied => last 9000"},
		{"SET other new", "PEXPIREAT k 9000", false, "applied applied => old 9000"},
	} {
		p := newTestPartition(t)
		p.runScript("SET k old")
		p.loseWrites(test.first, false)
		p.loseWrites(test.second, test.isFlushed)
		require.Equal(t, test.expected, p.replayItems(Options{})+" => "+p.runCommands(stringQuery), "%+v", test)
		p.cluster.Close()
	}
}

func TestLostDeleteOfACounterFromAfterAnEarlierApprovalNeedsAReview(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.loseWrites("SET other x", false)
	p.runScript("INCRBY n 5, HSET h kept x, HINCRBY h f 5")
	p.loseWrites("DEL n, HDEL h f", false)
	p.runScript("INCR n, HINCRBY h f 1")
	require.Equal(t, "applied undecidable undecidable", p.replayItems(Options{}))
}

func TestExpiryThatASecondLossHasKeptReplacesNoneOfTheFirst(t *testing.T) {
	for _, test := range []struct {
		kept, first, second string
		isFlushed           bool
		expected            string
	}{
		{"HSET k a x; PEXPIREAT k 5000", "PERSIST k", "HSET k b x", false, "applied applied => -1"},
		{"RPUSH k a", "PEXPIREAT k 9000", "RPUSH k b; PEXPIREAT other 7000", false, "applied applied => 9000"},
		{"RPUSH k a; PEXPIREAT k 5000", "PEXPIREAT k 9000", "RPUSH k b", false, "applied applied => 9000"},
		{"RPUSH k a", "PEXPIREAT k 9000", "PEXPIREAT k 7000, RPUSH k b", false, "applied applied applied => 7000"},
		{"HSET k a x; PEXPIREAT k 5000", "PERSIST k", "HSET k b x", true, "applied undecidable => -1"},
		{"SET k a PXAT 5000", "SET k b", "SET k c KEEPTTL", false, "superseded undecidable => 5000"},
		{"SET k a PXAT 5000", "SET k b", "SET k c KEEPTTL", true, "superseded undecidable => 5000"},
		{"SET k a PXAT 5000", "SET k b;", "SET k c KEEPTTL", false, "applied undecidable => -1"},
		{"SET k a PXAT 5000", "SET k b", "SET k c KEEPTTL;", false, "applied applied => -1"},
		{"SET k a PXAT 9000", "PEXPIREAT k 5000;", "SET k c KEEPTTL;", false, "applied undecidable => 5000"},
		{"SET k 0 PXAT 5000", "INCR k", "INCR k", false, "applied undecidable => 5000"},
	} {
		p := newTestPartition(t)
		p.runScript(test.kept)
		p.loseWrites(test.first, test.isFlushed)
		p.loseWrites(test.second, test.isFlushed)
		require.Equal(t, test.expected, p.replayItems(Options{})+" => "+p.runCommands("PEXPIRETIME k"), "%+v", test)
		p.cluster.Close()
	}
}

func TestLaterWriteThatKeepsTheExpirySupersedesNoLostPersist(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET k a PXAT 5000")
	p.loseWrites("PERSIST k", false)
	p.loseWrites("SET k b KEEPTTL", false)
	p.runScript("SET k c KEEPTTL")
	require.Equal(t, "superseded undecidable", p.replayItems(Options{}))
}

// The partition has continued without the lost writes before any approval, so those records have no inheritance.
func TestWriteBeforeTheApprovalOfAContradictionMayBuildOnAnOlderValue(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET k old, HSET h n 500 status old, SET assigned old, RPUSH a x; PEXPIREAT a 5000, RPUSH b x")
	loss := p.loseWrites("SET k new, HSET h n 0, HSET h status new, SET assigned new, PERSIST a, PEXPIREAT b 5000", false)
	p.lossMark = 0
	p.runScript("PEXPIREAT k 9000, HINCRBY h n 1, HSET h status last, RPUSH a y, PEXPIREAT b 9000")
	p.lossMark, loss.LastBallot, loss.BestCopy.Decree = 1, lastBallot, p.lastDecree
	p.runScript("SET assigned last")
	require.Equal(t, "undecidable undecidable changed_since changed_since undecidable changed_since", p.replayItems(Options{}))
}

// drawCommand replaces each # of template by a digit.
func drawCommand(t *rapid.T, template string) string {
	return strings.Map(func(character rune) rune {
		if character == '#' {
			return rapid.Int32Range('5', '6').Draw(t, "digit")
		}
		return character
	}, template) + rapid.SampledFrom([]string{"", ";"}).Draw(t, "end")
}

var conditionPattern = regexp.MustCompile(` (NX|XX|GT|LT|IFEQ \d)\b|NX\b`)

// The reference runs the lost writes, and then each later write, except one whose reply has said that its key is absent. A conditional write
// that has had its effect is an assignment there. The expiries may pass before the replay.
func TestReplayWithoutAReviewLeavesTheStateOfAHistoryWithoutALoss(t *testing.T) {
	expiries := []string{"PEXPIREAT k #000", "PERSIST k"}
	conditionalExpiries := []string{"PEXPIREAT k #500 NX", "PEXPIREAT k #500 XX", "PEXPIREAT k #500 GT", "PEXPIREAT k #500 LT"}
	types := []struct {
		query                            string
		assignments, updates, conditions []string
	}{
		{
			stringQuery, []string{"SET k #", "SET k # PXAT #000", "DEL k"},
			[]string{"INCRBY k #", "APPEND k #", "SETRANGE k 1 #", "SET k # KEEPTTL", "GETEX k PXAT #000"},
			[]string{"SET k 7# NX", "SET k 7# XX", "SET k 7# IFEQ #", "MSETNX k 7#"},
		},
		{"HGETALL k; PEXPIRETIME k", []string{"HSET k f# # kept 1", "HDEL k f#", "HDEL k f5 f6 kept"}, []string{"HINCRBY k f# #"}, []string{"HSETNX k f# #"}},
		{
			"ZRANGE k 0 -1 WITHSCORES; PEXPIRETIME k", []string{"ZADD k # m# 0 kept", "ZREM k m#"}, []string{"ZINCRBY k # m#", "ZADD k INCR # m#"},
			[]string{"ZADD k GT # m#", "ZADD k LT # m#", "ZADD k NX # m#", "ZADD k XX 7.# m#"},
		},
	}
	propertytest.CheckMultiple(t, 10, func(t *rapid.T) {
		selected := rapid.SampledFrom(types).Draw(t, "type")
		drawScript := func(templates ...[]string) (texts []string) {
			for range rapid.IntRange(1, 3).Draw(t, "count") {
				texts = append(texts, drawCommand(t, rapid.SampledFrom(rapid.SampledFrom(templates).Draw(t, "templates")).Draw(t, "template")))
			}
			return texts
		}
		p, reference := newTestPartition(t), newTestPartition(t)
		defer p.cluster.Close()
		defer reference.cluster.Close()
		kept := strings.Join(append(drawScript(selected.assignments[:1]), drawCommand(t, rapid.SampledFrom(expiries).Draw(t, "kept expiry"))), ",")
		lost := strings.Join(drawScript(selected.assignments, expiries), ",")
		p.runScript(kept)
		p.loseWrites(lost, rapid.Bool().Draw(t, "is checkpoint"))
		reference.runScript(kept + "," + lost)
		later, query := drawScript(selected.assignments, selected.updates, selected.conditions, expiries, conditionalExpiries), selected.query
		isExpiryUnknown := false
		for _, text := range later {
			before, previous := p.runCommands(selected.query), p.lastDecree
			p.runCommands(text)
			isAbsent := before == "-2" && p.lastDecree == previous
			if p.runCommands(selected.query) != before {
				text = conditionPattern.ReplaceAllString(text, "")
			}
			setsExpiry := (strings.HasPrefix(text, "PEXPIREAT") || strings.HasPrefix(text, "GETEX")) && !isAbsent && !conditionPattern.MatchString(text)
			// The client has set an expiry only because the key's delete is lost.
			isExpiryUnknown = isExpiryUnknown || setsExpiry && reference.runCommands("EXISTS k") == "0"
			if !isAbsent {
				reference.runCommands(text)
			}
			if rapid.Bool().Draw(t, "is flushed") {
				p.flushLog()
			}
		}
		if isExpiryUnknown {
			query, _, _ = strings.Cut(query, ";")
		} else {
			p.env.CommittedTime = rapid.SampledFrom([]model.ClusterTime{1000, 5200, 7000}).Draw(t, "replay time")
			reference.env.CommittedTime = p.env.CommittedTime
		}
		if outcomes := p.replayItems(Options{}); !strings.Contains(outcomes, string(OutcomeUndecidable)) {
			require.Equal(t, reference.runCommands(query), p.runCommands(query), "%q, lost %q, later %q: %s", kept, lost, later, outcomes)
		}
	})
}

func TestSkippedWriteIsStoredOnceForEachApproval(t *testing.T) {
	const script = "SETNX s x, SETNX s x;, PEXPIREAT s 5000 XX, ZADD z GT 1 m, ZADD z XX 1 absent, ZADD absent XX 1 m, HSETNX h f x"
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET s old, ZADD z 5 m, HSET h f old")
	countEntries := func() int {
		count := len(p.entries)
		p.runScript(script)
		return len(p.entries) - count
	}
	require.Zero(t, countEntries())
	p.loseWrites("SET other x", false)
	for _, expected := range []int{6, 5} { // The second time, the first entry of s keeps both of its flags.
		require.Equal(t, expected, countEntries())
		p.flushLog()
		require.Zero(t, countEntries())
		p.loseWrites("SET other x", false)
	}
	require.Equal(t, "old -1 m 5 0 old", p.runCommands("GET s; PEXPIRETIME s; ZRANGE z 0 -1 WITHSCORES; EXISTS absent; HGET h f"))
}
