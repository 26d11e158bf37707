package kv

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// testPartition is a Log whose entries commit at once. It compares each reply with that of reference.
type testPartition struct {
	t         testing.TB
	cluster   *enginetest.Cluster
	machine   Machine
	manifest  *model.Manifest
	entries   []model.Entry
	reference transaction.Memory
}

func (p *testPartition) GetLogEntries() ([]model.Entry, int) { return p.entries, len(p.entries) }
func (p *testPartition) GetManifest() *model.Manifest        { return p.manifest }
func (p *testPartition) GetReadManifest() *model.Manifest    { return p.manifest }
func (*testPartition) GetBallot() model.Ballot               { return 1 }
func (*testPartition) CheckKey([]byte) error                 { return nil }
func (*testPartition) GetLossState() model.LossState         { return model.LossState{} }
func (*testPartition) GetLossMark() uint64                   { return 0 }

func (p *testPartition) GetNextDecree() model.Decree {
	return p.manifest.Position.Decree + model.Decree(len(p.entries)) + 1
}

type loadCallback func(error)

func (callback loadCallback) HandleLoaded(err error) { callback(err) }

// runTransaction takes one command for each line. It calls afterLoad between each load and the next run.
func (p *testPartition) runTransaction(lines string, afterLoad func()) {
	var commands [][][]byte
	for line := range strings.Lines(lines) {
		commands = append(commands, bytes.Fields([]byte(line)))
	}
	var write Write
	write.SetRequest(&wire.Request{Operation: wire.OperationTransaction, Key: commands[0][1], Value: model.Append(nil, &model.Transaction{Commands: commands, Protocol: 2})})
	var result Result
	outcome := p.machine.Evaluate(&write, ExpiryWait{}, &result)
	for ; outcome == OutcomeNeedsTables; outcome = p.machine.Evaluate(&write, ExpiryWait{}, &result) {
		p.cluster.RunCall(func(finish func()) {
			p.machine.LoadStoredValue(&write, loadCallback(func(err error) { require.NoError(p.t, err); finish() }))
		})
		afterLoad()
	}
	require.NotEqual(p.t, OutcomeRefused, outcome, result.Response.Detail)
	reply := string(result.Response.Value)
	if entry := write.Entry; outcome != OutcomeUnchanged {
		entry.Key, entry.Value, entry.Decree = bytes.Clone(entry.Key), bytes.Clone(entry.Value), p.GetNextDecree()
		p.entries, reply = append(p.entries, entry), entry.Previous
	}
	require.NoError(p.t, p.reference.Run(func(view *transaction.Transaction) {
		require.Equal(p.t, string(command.Execute(view, commands, 2, nil)), reply, lines)
	}))
}

// newTestPartition has the list events, the sorted set queue and the set tags in a table, and an empty log.
func newTestPartition(t testing.TB) *testPartition {
	var items, members strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&items, " e%d", index)
		fmt.Fprintf(&members, " %[1]d e%[1]d", index)
	}
	p := &testPartition{t: t, cluster: enginetest.NewMemoryCluster(t, 4096, 1), manifest: &model.Manifest{}}
	t.Cleanup(p.cluster.Close)
	node := p.cluster.Nodes[0]
	p.machine = NewMachine(&Environment{Tables: node.Engine}, enginetest.Partition, p)
	p.runTransaction("RPUSH events"+items.String(), nil)
	p.runTransaction("ZADD queue"+members.String(), nil)
	for round := range 10 {
		p.runTransaction("SADD tags"+strings.ReplaceAll(items.String(), "e", fmt.Sprint("tag", round, "-")), nil)
	}
	p.flushLog()
	return p
}

// flushLog replaces the checkpoint by one table with the log's entries.
func (p *testPartition) flushLog() {
	merge := p.cluster.Nodes[0].Store.NewFlush(enginetest.Partition, p.manifest, p.entries, nil, p.cluster.AllocateID())
	for isDone := false; !isDone; {
		var err error
		isDone, err = merge.Advance()
		require.NoError(p.t, err)
	}
	p.manifest, p.entries = &model.Manifest{Position: p.entries[len(p.entries)-1].Position(), Files: merge.GetResult().Output}, nil
	p.machine.ResetIndex()
}

func TestPopsOfOneTransactionShareALoad(t *testing.T) {
	for _, line := range []string{"ZPOPMIN queue 100\n", "SPOP tags 100\n"} {
		loadCount := 0
		newTestPartition(t).runTransaction(strings.Repeat(line, 16), func() { loadCount++ })
		require.Equal(t, 2, loadCount, "%s needs one load for the header, and one for the members", line)
	}
}

func TestPopIsNotOvertakenByOthersDuringEachLoad(t *testing.T) {
	p, loadCount := newTestPartition(t), 0
	p.runTransaction("SPOP tags 200", func() {
		loadCount++
		p.runTransaction("SPOP tags 400", func() {})
	})
	require.LessOrEqual(t, loadCount, 4)
}

// Each range is too large to be read from the block cache, and a write moves one of its bounds during each load.
func TestRangeIsReadWhileWritesMoveItsBounds(t *testing.T) {
	for name, lines := range map[string][2]string{
		"append":          {"LRANGE events 0 -1", "RPUSH events x"},
		"prepend":         {"LREM events 0 e7", "LPUSH events x"},
		"rotation":        {"LRANGE events 0 799", "LMOVE events events LEFT RIGHT"},
		"pop":             {"ZRANGE queue 0 799", "ZPOPMIN queue 40"},
		"reversed pop":    {"ZREVRANGE queue 0 799", "ZPOPMIN queue"},
		"reversed, whole": {"ZREVRANGE queue 0 -1", "ZPOPMIN queue"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t)
			p.runTransaction(lines[0], func() { p.runTransaction(lines[1], func() {}) })
		})
	}
}
