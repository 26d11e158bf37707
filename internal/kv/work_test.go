package kv

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func formatNumbers(format string, first, count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, first+number)
	}
	return text.String()
}

func TestCommandsLoadNoUnusedValue(t *testing.T) {
	p, value := newTestPartition(t), strings.Repeat("v", 1_000_000)
	for index := range 40 {
		p.runTransaction(fmt.Sprint("SET k", index, " ", value), nil)
	}
	p.flushLog()
	keys := formatNumbers(" k%d", 0, 40)
	p.runTransaction("EXISTS"+keys+"\nGET k39\nDEL"+keys, func() {})
}

func TestLongLogIsIndexedInSeveralRuns(t *testing.T) {
	p := newTestPartition(t)
	for first := 0; first < 4*maxIndexedCount; first += 8192 {
		p.runTransaction("RPUSH list"+formatNumbers(" %d", first, 8192)+"\nLSET list 7 "+fmt.Sprint(first)+"\nLPOP list", func() {})
	}
	for _, lines := range []string{"LRANGE list -2 -1\nLRANGE list 0 9", "LINDEX list 6"} {
		p.machine.ResetIndex()
		runCount := 1
		p.runTransaction(lines, func() { runCount++ })
		require.GreaterOrEqual(t, runCount, 8, "runs of %q", lines)
	}
}

func TestFirstPlainReadOfALongLog(t *testing.T) {
	p := newTestPartition(t)
	for first := 0; first < 4*maxIndexedCount; first += 8192 {
		p.appendTransaction("MSET" + formatNumbers(" k%d v", first, 8192))
	}
	for indexedCount := 0; ; indexedCount = len(p.machine.committed.locations) {
		isCurrent := false
		for range 100 { // All reads of one iteration share the budget.
			isCurrent = p.machine.ExtendKeyIndex(false)
		}
		require.LessOrEqual(t, len(p.machine.committed.locations)-indexedCount, maxIndexedCount)
		if isCurrent {
			break
		}
		p.cluster.RunCall(p.machine.env.AwaitIndexBudget)
	}
	_, isFound := p.machine.findCommittedVersion([]byte(fmt.Sprint("k", 4*maxIndexedCount-1)))
	require.True(t, isFound)
}

// BenchmarkLargestTransactions measures how long one run occupies the event loop. A lease lasts 400 ms.
func BenchmarkLargestTransactions(b *testing.B) {
	p := newTestPartition(b)
	const setSize = model.MaxTransactionReadCount/2 - 1
	for first := 0; first < setSize; first += 10_000 {
		for _, format := range []string{"SADD a%s", "SADD b%s", "RPUSH list%s"} {
			p.appendTransaction(fmt.Sprintf(format, formatNumbers(" "+strings.Fields(format)[1][:1]+"%d", first, min(10_000, setSize-first))))
		}
		p.appendTransaction("ZADD zset" + formatNumbers(" %[1]d m%[1]d", first, min(10_000, setSize-first)))
	}
	p.appendTransaction("SADD long" + formatNumbers(" %04000d", 0, 100))
	for name, lines := range map[string]string{
		"stored union":   "SUNIONSTORE c a b",
		"stored copy":    "SUNIONSTORE c a",
		"intersection":   "SINTER a b",
		"removal":        "ZREMRANGEBYRANK zset 1 -1",
		"list rewrites":  strings.Repeat(fmt.Sprintf("LINSERT list BEFORE l%d x\n", setSize/2), 2),
		"patterns":       strings.Repeat("SSCAN a 0 MATCH "+strings.Repeat("a", 1000)+"\n", 1200),
		"matches":        strings.Repeat("SSCAN long 0 COUNT 100 MATCH "+strings.Repeat("*0", 500)+"\n", 1200),
		"small counters": strings.Repeat("INCRBYFLOAT f 1e-4900\n", 20_000),
		"large counters": strings.Repeat("INCRBYFLOAT f 1e4900\n", 20_000),
		"ranges":         "ZADD z" + formatNumbers(" %[1]d m%[1]d", 0, 10_000) + strings.Repeat("\nZRANGE z 0 0", 10_000),
		"additions":      "SADD c" + formatNumbers(" %d", 0, 65_000),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				p.machine.Evaluate(newTransactionWrite(lines), ExpiryWait{}, new(Result))
			}
		})
	}
}

func newTransactionWrite(lines string) *Write {
	var commands [][][]byte
	for line := range strings.Lines(lines) {
		commands = append(commands, bytes.Fields([]byte(line)))
	}
	write := new(Write)
	write.SetRequest(&wire.Request{Operation: wire.OperationTransaction, Key: commands[0][1], Value: model.Append(nil, &model.Transaction{Commands: commands, Protocol: 2})})
	return write
}

// appendTransaction takes a write that needs no table, and omits the reference.
func (p *testPartition) appendTransaction(lines string) {
	write := newTransactionWrite(lines)
	for p.machine.Evaluate(write, ExpiryWait{}, new(Result)) == OutcomeNeedsTables {
		p.cluster.RunCall(func(finish func()) { p.machine.LoadStoredValue(write, loadCallback(func(error) { finish() })) })
	}
	entry := write.Entry
	entry.Key, entry.Value, entry.Decree = bytes.Clone(entry.Key), bytes.Clone(entry.Value), p.GetNextDecree()
	p.entries = append(p.entries, entry)
}

func TestManyPopsFromTheEndOfAStoredSortedSet(t *testing.T) {
	p := newTestPartition(t)
	p.runTransaction("ZADD zset"+formatNumbers(" %[1]d m%[1]d", 0, 6000), nil)
	p.flushLog()
	p.runTransaction(strings.Repeat("ZPOPMAX zset\n", 50)+"ZRANGE zset -2 -1\nZADD zset 7000 late\nZPOPMAX zset\nZRANGEBYSCORE zset 5940 +inf", func() {})
	write, result := newTransactionWrite(strings.Repeat("ZPOPMAX zset\n", 5000)), Result{}
	for p.machine.Evaluate(write, ExpiryWait{}, &result) == OutcomeNeedsTables {
		p.cluster.RunCall(func(finish func()) { p.machine.LoadStoredValue(write, loadCallback(func(error) { finish() })) })
	}
	require.Empty(t, result.Response.Detail)
	require.Regexp(t, `(?s)m950\r\n[^m]*$`, write.Entry.Previous[max(0, len(write.Entry.Previous)-40):])
}
