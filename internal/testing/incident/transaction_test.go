package incident

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// request sends a transaction along the route of the first key of its first command, and waits for the answer.
func (s *scenario) request(operation wire.Operation, sent model.Transaction) (call *sim.Call) {
	s.WithTransaction(sent, func() { call = s.RouteRequest(operation, string(sent.Commands[0][1])) })
	return call
}

func (s *scenario) execute(lines ...string) *sim.Call {
	s.t.Helper()
	call := s.request(wire.OperationTransaction, sim.NewTransaction(lines...))
	require.True(s.t, call.IsOK(), "%+v", call.Response)
	return call
}

// formatReplies returns the lines of the call's replies, without the lengths of strings.
func formatReplies(call *sim.Call) string {
	var lines []string
	for line := range strings.FieldsSeq(call.Transaction.Replies) {
		if line[0] != '$' || line == "$-1" {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, " ")
}

func (s *scenario) requireReplies(expected string, lines ...string) {
	s.t.Helper()
	call := s.request(wire.OperationQuery, sim.NewTransaction(lines...))
	require.True(s.t, call.IsOK(), "%+v", call.Response)
	require.Equal(s.t, expected, formatReplies(call))
}

func TestTransactionSeesPreparedWrites(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.b.StallDisk(100 * time.Millisecond)
		var calls []*sim.Call
		s.WithTransaction(sim.NewTransaction("INCR count", "RPUSH events scan"), func() {
			for range 20 {
				calls = append(calls, s.Send(s.a.ID, wire.OperationTransaction, "count"))
			}
		})
		committed := s.a.GetReplica(0).GetCommitted().Decree
		s.waitUntil("every transaction has a decree", func() bool { return s.a.GetReplica(0).GetLastDecree() == committed+20 })
		require.Equal(s.t, committed, s.a.GetReplica(0).GetCommitted().Decree)
		s.waitForAcknowledgements(calls)
		for _, call := range calls {
			require.Equal(s.t, fmt.Sprintf(":%[1]d :%[1]d", call.Response.Decree-committed), formatReplies(call))
		}
	})
}

func TestQueryShowsNoUncommittedTransaction(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.execute("RPUSH events first")
		interceptMessages(s, s.a.Address(), anyAddress, sim.Drop, hasPreparedEntries)
		var query, duplicate *sim.Call
		transaction := sim.NewTransaction("RPUSH events second")
		transaction.IdempotencyID = []byte("second")
		s.WithTransaction(transaction, func() {
			s.Send(s.a.ID, wire.OperationTransaction, "events")
			s.waitUntil("the transaction has a decree", func() bool { return s.a.GetReplica(0).GetLastDecree() > s.a.GetReplica(0).GetCommitted().Decree })
			duplicate = s.Send(s.a.ID, wire.OperationTransaction, "events")
		})
		s.WithTransaction(sim.NewTransaction("LLEN events"), func() { query = s.Send(s.a.ID, wire.OperationQuery, "events") })
		s.requireNever(100*time.Millisecond, "an answer shows the transaction", func() bool { return query.IsOK() || duplicate.IsOK() })
		s.dropReplica(s.a)
		s.requireReplies(":1", "LLEN events")
	})
}

func TestRetriedTransactionGetsItsFirstReplies(t *testing.T) {
	variants := map[string]func(*scenario){"in the log": func(*scenario) {}, "flushed": (*scenario).flushAllEntries}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, disturb func(*scenario)) {
		var write *sim.Call
		var gate *retryGate
		var position model.Position
		s.WithTransaction(sim.NewTransaction("RPUSH events scan", "INCR count"), func() {
			write, gate, position = s.commitUnanswered(wire.OperationTransaction, "events")
		})
		s.execute("RPUSH events later")
		disturb(s)
		s.dropReplica(s.a)
		require.Equal(s.t, position.Decree, s.finishWrite(write, gate).Decree)
		require.Equal(s.t, ":1 :1", formatReplies(write))
		s.requireReplies("*2 scan later 1", "LRANGE events 0 -1", "GET count")
	})
}

func TestIdempotencyIDAppliesATransactionOnce(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		transaction := sim.NewTransaction("RPUSH events scan")
		transaction.IdempotencyID = []byte("scan-1")
		first := s.request(wire.OperationTransaction, transaction)
		require.False(s.t, first.Response.Found)
		for _, disturb := range []func(){func() {}, s.flushAllEntries, func() { s.dropReplica(s.a) }, func() { s.execute("DEL events") }} {
			disturb()
			repeated := s.request(wire.OperationTransaction, transaction)
			require.Equal(s.t, []any{true, first.Response.Ballot, first.Response.Decree, ":1"},
				[]any{repeated.Response.Found, repeated.Response.Ballot, repeated.Response.Decree, formatReplies(repeated)})
		}
		transaction.Commands = sim.NewTransaction("RPUSH events other").Commands
		require.Equal(s.t, wire.StatusInvalid, s.request(wire.OperationTransaction, transaction).Response.Status)
		s.requireReplies(":0", "LLEN events")
		require.Empty(s.t, s.scanKeys(model.TypeList))
	})
}

func TestWatchSeesEveryChangeOfItsKey(t *testing.T) {
	variants := map[string]func(*scenario){
		"nothing":        nil,
		"field":          func(s *scenario) { s.execute("HSET parcel status sorted") },
		"plain set":      func(s *scenario) { s.putKey("parcel") },
		"plain delete":   func(s *scenario) { s.deleteKey("parcel") },
		"expiry":         func(s *scenario) { s.Run(3 * time.Second) },
		"set and delete": func(s *scenario) { s.execute("SET absent 1"); s.execute("DEL absent"); s.flushAllEntries() },
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, change func(*scenario)) {
		written := s.execute("HSET parcel status new", "PEXPIRE parcel 2500").Response.Decree
		transaction := sim.NewTransaction("INCR count")
		transaction.Watches = []model.Watch{{Key: []byte("parcel"), Version: uint64(written)<<1 | 1}, {Key: []byte("absent"), Version: uint64(written) << 1}}
		expectedVerdict, expectedCount := wire.VerdictHolds, "1"
		if s.flushAllEntries(); change != nil {
			change(s)
			expectedVerdict, expectedCount = wire.VerdictFails, "$-1"
		}
		require.Equal(s.t, expectedVerdict, s.request(wire.OperationTransaction, transaction).Response.Verdict)
		s.requireReplies(expectedCount, "GET count")
	})
}

func TestPlainRequestsOnACollection(t *testing.T) {
	variants := map[string]func(*scenario){"in the log": func(*scenario) {}, "flushed": (*scenario).flushAllEntries}
	runVariants(t, sim.Options{}, variants, func(s *scenario, disturb func(*scenario)) {
		s.execute("RPUSH events a b", "HSET fields a 1", "SADD tags a", "SET text 12345678")
		disturb(s)
		for _, call := range []*sim.Call{s.Get("events"), s.requestWith(history.Arguments{ReturnsPrevious: true}, wire.OperationSet, "events")} {
			require.Equal(s.t, []any{wire.StatusInvalid, wire.VerdictWrongType}, []any{call.Response.Status, call.Response.Verdict})
		}
		require.True(s.t, s.RouteRequest(wire.OperationExists, "events").Response.Found)
		require.Equal(s.t, []string{"events"}, s.scanKeys(model.TypeList))
		require.Len(s.t, s.scanKeys(model.TypeNone), 4+initialWriteCount)

		s.deleteKey("fields")
		s.putKey("tags")
		s.requireApplied(s.requestWith(history.Arguments{TTL: time.Second}, wire.OperationExpire, "events"))
		disturb(s)
		s.requireReplies("*2 a b", "LRANGE events 0 -1")
		s.Run(1200 * time.Millisecond)
		s.execute("RPUSH events c", "HSET fields b 2", "DEL tags", "SADD tags b")
		s.requireReplies("*1 c *2 b 2 *1 b", "LRANGE events 0 -1", "HGETALL fields", "SMEMBERS tags")
	})
}

// scanKeys lists the keys of valueType in pages of two.
func (s *scenario) scanKeys(valueType model.ValueType) (keys []string) {
	s.t.Helper()
	for start, hasMore := "", true; hasMore; {
		page := s.ScanPage(0, start, 2, valueType)
		require.Equal(s.t, wire.StatusOK, page.Status, page.Detail)
		for _, key := range page.Keys {
			keys = append(keys, string(key))
		}
		start, hasMore = string(page.Value), page.Found
	}
	return keys
}

func TestRefusedTransactionHasNoEffect(t *testing.T) {
	runScript(t, sim.Options{Partitions: 2}, func(s *scenario) {
		key, large := s.newKey(0), strings.Repeat("x", model.MaxValueSize)
		s.execute("HSET " + key + " large " + large)
		variants := map[string][]string{
			"belongs to partition 1": {"INCR " + s.newKey(1)},
			"reserved bytes":         {"SET a" + model.ReservedKeyPart + " 1"},
			"exceeds the limit":      {"HSET " + key + " a " + large, "HSET " + key + " b " + large},
			"take at most":           strings.SplitAfter(strings.Repeat("HGET "+key+" large\n", 4), "\n")[:4],
			"reads at most":          strings.SplitAfter(strings.Repeat("HSTRLEN "+key+" large\n", 17), "\n")[:17],
		}
		for _, detail := range slices.Sorted(maps.Keys(variants)) {
			lines := variants[detail]
			response := s.request(wire.OperationTransaction, sim.NewTransaction(append([]string{"HSET " + key + " small 1"}, lines...)...)).Response
			require.Equal(s.t, wire.StatusInvalid, response.Status, detail)
			require.Contains(s.t, response.Detail, detail)
		}
		require.Equal(s.t, wire.StatusInvalid, s.request(wire.OperationQuery, sim.NewTransaction("HSET "+key+" small 1")).Response.Status)
		require.Equal(s.t, wire.StatusInvalid, s.Put(key+model.ReservedKeyPart).Response.Status)
		s.requireReplies(":1", "HLEN "+key)
	})
}

func TestLargestTransactionSurvivesARestart(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		large := strings.Repeat("x", model.MaxValueSize)
		s.execute("SET old " + large)
		require.Greater(s.t, len(s.execute("GET old", "GET old", "RPUSH events "+large+" "+large[:model.MaxValueSize/5]).Transaction.Replies), 2*len(large))
		s.restartCluster(s.Nodes...)
		s.waitUntilHealthy()
		s.requireReplies(large, "LINDEX events 0")
	})
}

func TestKeyWithTheReservedPartIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.Equal(s.t, wire.StatusInvalid, s.Put("events"+model.ReservedKeyPart).Response.Status)
	})
}

func TestFullClusterRefusesOnlyTransactionsThatAddValues(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.execute("RPUSH events a b", "SADD tags a")
		s.fillCluster()
		require.Equal(s.t, wire.StatusReadOnly, s.request(wire.OperationTransaction, sim.NewTransaction("RPUSH events c")).Response.Status)
		require.Equal(s.t, "a :1", formatReplies(s.execute("LPOP events", "DEL tags")))
	})
}

func TestFlushKeepsElementsWhoseExpiryAPreparedWriteRemoves(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.execute("RPUSH events a b", "PEXPIRE events 150")
		other := s.writeExpiringKey(150 * time.Millisecond)
		interceptMessages(s, s.a.Address(), anyAddress, sim.Drop, hasPreparedEntries)
		var persist *sim.Call
		s.WithTransaction(sim.NewTransaction("PERSIST events"), func() { persist = s.RouteWrite(wire.OperationTransaction, "events", longWriteTimeout) })
		s.waitUntil("the primary has prepared it", func() bool { return s.a.GetReplica(0).GetLastDecree() > other.Response.Decree })
		s.Run(250 * time.Millisecond)
		require.False(s.t, s.Get(other.Key).Response.Found)
		require.False(s.t, persist.Answered)
		s.a.GetReplica(0).RequestCheckpoint()
		s.restoreNetwork()
		s.waitUntil("the flush is installed", func() bool { return persist.IsOK() && !s.getManifest().IsEmpty() })
		s.requireReplies("*2 a b", "LRANGE events 0 -1")
	})
}

// Pops leave deletes at both ends of the set, in the log and in the tables, and new members fall among those.
func TestSortedSetAsAQueueMatchesAModel(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		random, reference := rand.New(rand.NewPCG(s.seed, 0)), &transaction.Memory{}
		for step := range 400 {
			line := []string{"ZPOPMIN queue 9", "ZPOPMAX queue 9", "ZRANGEBYSCORE queue -inf %d LIMIT 0 2", "ZADD queue %[1]d member%[1]d"}[random.IntN(4)]
			if strings.Contains(line, "%") {
				line = fmt.Sprintf(line, random.IntN(10000))
			}
			if step%150 == 0 {
				line = "ZADD queue"
				for range 900 {
					line += fmt.Sprintf(" %[1]d member%[1]d", random.IntN(10000))
				}
			} else if random.IntN(12) == 0 {
				s.flushAllEntries()
			}
			var expected []byte
			require.NoError(s.t, reference.Run(func(view *transaction.Transaction) {
				expected = command.Execute(view, sim.NewTransaction(line).Commands, 2, nil)
			}))
			require.Equal(s.t, string(expected), s.execute(line).Transaction.Replies, "step %d", step)
		}
	})
}

func TestLargeCollectionIsReadWholeOrRefused(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		item := strings.Repeat("x", model.MaxValueSize/2)
		for range 34 {
			s.execute("RPUSH events " + item)
		}
		s.flushAllEntries()
		s.requireReplies("*30"+strings.Repeat(" "+item, 30), "LRANGE events 1 30")
		response := s.request(wire.OperationQuery, sim.NewTransaction("LRANGE events 0 -1")).Response
		require.Equal(s.t, wire.StatusInvalid, response.Status)
		require.Contains(s.t, response.Detail, "read the collection in pages")
	})
}
