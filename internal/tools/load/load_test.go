package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// memoryStore is a linearizable store with one partition.
type memoryStore struct {
	store  // It has no transactions.
	mutex  sync.Mutex
	values map[string][]byte
	decree uint64
	// intercept, if set, can replace the execution of a request.
	intercept func(request client.Request, execute func() client.Result) client.Result
}

func newMemoryStore() *memoryStore { return &memoryStore{values: map[string][]byte{}} }

func (m *memoryStore) Close() error { return nil }

func (m *memoryStore) Submit(request client.Request, done func(client.Result)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	execute := func() client.Result {
		value, found := m.values[string(request.Key)]
		switch request.Operation {
		case client.OperationGet:
			return client.Result{Value: value, Found: found}
		case client.OperationSet:
			m.values[string(request.Key)] = bytes.Clone(request.Value)
		default:
			delete(m.values, string(request.Key))
		}
		m.decree++
		return client.Result{Found: found, Receipt: client.Receipt{Ballot: 1, Decree: m.decree}}
	}
	if m.intercept != nil {
		go done(m.intercept(request, execute))
	} else {
		go done(execute())
	}
}

// testSession schedules 1,000 operations on 50 keys.
type testSession struct {
	*Session
	output *bytes.Buffer
}

func newTestSession(t *testing.T, keyspace string, stores ...store) testSession {
	workload, output := DefaultWorkload(), &bytes.Buffer{}
	workload.Rate, workload.KeyCount, workload.DeleteShare, workload.Timeout = 10_000, 50, 0.1, time.Minute
	session, err := newSession(stores, &config.Cluster{Partitions: 1}, Options{Workload: workload, Keyspace: keyspace, History: output})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, session.Close()) })
	return testSession{session, output}
}

func (s testSession) runAndReadBack(t *testing.T) *Report {
	report, err := s.Run(t.Context(), RunOptions{Duration: 100 * time.Millisecond, Interval: 20 * time.Millisecond})
	require.NoError(t, err)
	unread, err := s.ReadBack(t.Context(), s.ListWrittenKeys(), time.Minute)
	require.NoError(t, err)
	require.Empty(t, unread)
	return report
}

func checkSessions(t *testing.T, sessions ...testSession) *history.Result {
	var files []*history.File
	for _, session := range sessions {
		file, err := history.ReadFile(bytes.NewReader(session.output.Bytes()))
		require.NoError(t, err)
		files = append(files, file)
	}
	operations, err := history.MergeFiles(files, 0)
	require.NoError(t, err)
	return history.Check(operations, history.Options{})
}

func countOperations(summary Summary) int {
	count := int(summary.Writes.Count + summary.Reads.Count)
	for _, errorCount := range summary.Errors {
		count += errorCount
	}
	return count
}

// injectErrors refuses every 7th request, and hides the result of every 11th.
func injectErrors() func(client.Request, func() client.Result) client.Result {
	count := 0
	return func(_ client.Request, execute func() client.Result) client.Result {
		count++
		if count%7 == 0 {
			return client.Result{Err: client.ErrReadOnly}
		}
		if result := execute(); count%11 != 0 {
			return result
		}
		return client.Result{Err: client.ErrUnknown}
	}
}

func TestRunAccountsForEveryScheduledOperation(t *testing.T) {
	memory := newMemoryStore()
	memory.intercept = injectErrors()
	session := newTestSession(t, "", memory, memory, memory)
	session.StartPhase("only")
	report := session.runAndReadBack(t)

	require.Equal(t, 1000, countOperations(report.Total))
	require.Equal(t, map[string]int{"READONLY": 142, "UNKNOWN": 78}, report.Total.Errors)
	require.Len(t, report.Phases, 1)
	require.Equal(t, 1000, countOperations(report.Phases[0]))
	seriesCount := 0
	for _, interval := range report.Series {
		seriesCount += countOperations(interval)
	}
	require.Equal(t, 1000, seriesCount)
	result := checkSessions(t, session)
	require.NoError(t, result.GetError())
	require.Zero(t, result.UnverifiedKeyCount)
}

func TestLatencyIncludesTheDelayOfLateSends(t *testing.T) {
	memory := newMemoryStore()
	memory.intercept = func(_ client.Request, execute func() client.Result) client.Result {
		memory.intercept = nil
		time.Sleep(300 * time.Millisecond)
		return execute()
	}
	require.GreaterOrEqual(t, newTestSession(t, "", memory).runAndReadBack(t).Total.Writes.P50, 200.0)
}

func TestDroppedWritesFailTheCheck(t *testing.T) {
	memory := newMemoryStore()
	session := newTestSession(t, "", memory)
	require.NoError(t, session.Fill(t.Context(), 0))
	delete(memory.values, session.FormatKey(7))
	_, err := session.ReadBack(t.Context(), session.ListWrittenKeys(), 0)
	require.NoError(t, err)
	require.Equal(t, 1, checkSessions(t, session).LostWriteCount)
}

func TestSessionsDoNotCauseFalseViolations(t *testing.T) {
	memory := newMemoryStore()
	var sessions []testSession
	for _, keyspace := range []string{"", "", "shared", "shared"} {
		sessions = append(sessions, newTestSession(t, keyspace, memory))
		sessions[len(sessions)-1].runAndReadBack(t)
	}
	require.Equal(t, history.VerdictPassed, checkSessions(t, sessions[1]).Verdict)
	require.Equal(t, history.VerdictPassed, checkSessions(t, sessions...).Verdict)
}

func TestCallIsRecordedBeforeItIsSent(t *testing.T) {
	memory := newMemoryStore()
	session := newTestSession(t, "", memory)
	memory.intercept = func(request client.Request, execute func() client.Result) client.Result {
		require.Contains(t, session.output.String(), fmt.Sprintf(`{"call":%d,"op":"put"`, decodeValue(request.Value).Sequence))
		return execute()
	}
	require.NoError(t, session.Fill(t.Context(), 0))
}

// fullDisk accepts only the history's header.
type fullDisk struct{ hasHeader bool }

func (f *fullDisk) Write(data []byte) (int, error) {
	if f.hasHeader {
		return 0, errors.New("disk is full")
	}
	f.hasHeader = true
	return len(data), nil
}

func TestRunSendsNothingThatItCannotRecord(t *testing.T) {
	memory := newMemoryStore()
	session, err := newSession([]store{memory}, &config.Cluster{Partitions: 1}, Options{Workload: DefaultWorkload(), History: &fullDisk{}})
	require.NoError(t, err)
	_, err = session.Run(t.Context(), RunOptions{Interval: time.Second})
	require.ErrorContains(t, err, "disk is full")
	require.Zero(t, memory.decree)
}

const refusedPassword = "refused-password"

// serveRESP serves memory on loopback, and returns the address.
func serveRESP(t *testing.T, memory *memoryStore) string {
	listener, err := net.Listen("tcp", porttest.ReserveAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var infoCount atomic.Int32
	handleCommand := func(connection redcon.Conn, command redcon.Command) {
		if bytes.EqualFold(command.Args[0], []byte("INFO")) { // The node learns the key hash after the first request.
			connection.WriteBulkString("# Salvor\r\nkey_hash:" + []string{"unknown", "slot"}[min(infoCount.Add(1)-1, 1)] + "\r\n")
			return
		}
		operation, exists := map[string]client.Operation{
			"GET": client.OperationGet, "PUT": client.OperationSet, "DEL": client.OperationDelete,
		}[strings.ToUpper(string(command.Args[0]))]
		if bytes.Contains(command.Raw, []byte(refusedPassword)) {
			connection.WriteError("WRONGPASS invalid password")
			return
		}
		if !exists {
			connection.WriteError("ERR unknown command")
			return
		}
		results := make(chan client.Result)
		request := client.Request{Operation: operation, Key: command.Args[1], Value: command.Args[len(command.Args)-1]}
		memory.Submit(request, func(result client.Result) { results <- result })
		switch result := <-results; {
		case result.Err != nil:
			connection.WriteError(result.Err.Error())
		case operation == client.OperationSet:
			connection.WriteAny([]redcon.SimpleInt{0, 1, redcon.SimpleInt(result.Receipt.Decree)})
		case operation == client.OperationDelete:
			connection.WriteInt(1)
		case result.Found:
			connection.WriteBulk(result.Value)
		default:
			connection.WriteNull()
		}
	}
	go func() { _ = redcon.Serve(listener, handleCommand, nil, nil) }()
	return listener.Addr().String()
}

func TestRESPStoreSkipsStoppedNodesAndClassifiesErrors(t *testing.T) {
	memory := newMemoryStore()
	memory.intercept = injectErrors()
	address := serveRESP(t, memory)
	session := newTestSession(t, "", newRESPStore([]string{porttest.ReserveAddress(t), address}, nil, ""))

	require.Equal(t, map[string]int{"READONLY": 142, "UNKNOWN": 78}, session.runAndReadBack(t).Total.Errors)
	require.NoError(t, checkSessions(t, session).GetError())
	require.Contains(t, session.output.String(), `"receipt":[0,1,`)
}

func TestRESPStoreNamesARefusedPassword(t *testing.T) {
	session := newTestSession(t, "", newRESPStore([]string{serveRESP(t, newMemoryStore())}, nil, refusedPassword))
	errorCounts, err := session.TryReads(t.Context(), []string{"a", "b"})
	require.NoError(t, err)
	require.Equal(t, map[string]int{"WRONGPASS": 2}, errorCounts)
}

func TestRESPStoreWaitsUntilANodeKnowsTheKeyHash(t *testing.T) {
	opened := newRESPStore([]string{serveRESP(t, newMemoryStore())}, nil, "")
	defer opened.Close()
	hash, err := opened.fetchKeyHash(t.Context())
	require.NoError(t, err)
	require.Equal(t, "slot", hash.String())
}

func TestPickerFollowsTheWorkload(t *testing.T) {
	workload := DefaultWorkload()
	workload.HotShare = 0.1
	picker, replay := newPicker(workload, 1, 0), newPicker(workload, 1, 0)
	keyCounts, kindCounts := map[int]float64{}, map[history.Kind]float64{}
	for range 100_000 {
		keyIndex, kind := picker.pickKeyIndex(), picker.pickKind()
		require.True(t, keyIndex == replay.pickKeyIndex() && kind == replay.pickKind())
		keyCounts[keyIndex] += 1e-5
		kindCounts[kind] += 1e-5
	}
	require.InDelta(t, 0.12, keyCounts[0], 0.01)
	require.Greater(t, keyCounts[1], 10*keyCounts[1000])
	require.InDelta(t, workload.ReadShare, kindCounts[history.Get], 0.01)
	require.InDelta(t, workload.DeleteShare, kindCounts[history.Delete], 0.01)
}

func TestValueDetectsAnyChange(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		id := history.ValueID{Writer: rapid.Uint64Min(1).Draw(t, "writer"), Sequence: rapid.Uint64Max(1<<60).Draw(t, "sequence")}
		value := encodeValue(nil, id, rapid.IntRange(64, 4096).Draw(t, "size"))
		require.Equal(t, id, decodeValue(value))
		require.Equal(t, history.CorruptValue, decodeValue(value[:len(value)-1]))
		value[rapid.IntRange(0, len(value)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		require.NotEqual(t, id, decodeValue(value))
	})
}

func FuzzDecodeValue(f *testing.F) {
	f.Add(encodeValue(nil, history.ValueID{Writer: 1, Sequence: 2}, 64))
	f.Fuzz(func(t *testing.T, value []byte) {
		if id := decodeValue(value); id != history.CorruptValue {
			require.True(t, bytes.EqualFold(value[:valueHeaderSize], encodeValue(nil, id, len(value))[:valueHeaderSize]))
		}
	})
}

// discardStore acknowledges every request at once.
type discardStore struct{ store }

func (discardStore) Close() error { return nil }

func (discardStore) Submit(_ client.Request, done func(client.Result)) {
	done(client.Result{Receipt: client.Receipt{Partition: 12345, Ballot: 1000001, Decree: 123456}})
}

// BenchmarkGenerator measures one generator's cost per write, without a client.
func BenchmarkGenerator(b *testing.B) {
	for name, options := range map[string]Options{"no history": {}, "history": {History: io.Discard}} {
		b.Run(name, func(b *testing.B) {
			options.Workload = Workload{Rate: maxRate, KeyCount: 10_000_000, Skew: 1.1, ValueSize: 256, Timeout: time.Hour}
			session, err := newSession([]store{discardStore{}}, &config.Cluster{Partitions: 1}, options)
			require.NoError(b, err)
			_, err = session.Run(context.Background(), RunOptions{
				Duration: time.Duration(b.N) * time.Second / maxRate, Interval: time.Second,
			})
			require.NoError(b, err)
		})
	}
}
