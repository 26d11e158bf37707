package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// testPartition is a Store with the state machine and the tables that a node runs. Its entries commit at once, and its fixture
// holds those that it has lost.
type testPartition struct {
	*fixture
	t        require.TestingT
	cluster  *enginetest.Cluster
	env      kv.Environment
	machine  kv.Machine
	manifest *model.Manifest
	entries  []model.Entry
	// lastDecree is that of the last entry, or of the last approved loss.
	lastDecree model.Decree
	lossMark   uint64
	approvals  []api.Event
	// isLimited refuses transactions, like a credential with limits.
	isLimited    bool
	requestMutex sync.Mutex
}

// newTestPartition returns an empty partition at the cluster time 1000. The caller closes its cluster.
func newTestPartition(t require.TestingT) *testPartition {
	p := &testPartition{
		fixture: newFixture(nil), t: t, cluster: enginetest.NewMemoryCluster(t, 4096, 1), manifest: &model.Manifest{},
	}
	p.env = kv.Environment{Clock: p, Tables: p.cluster.Nodes[0].Engine, CommittedTime: 1000}
	p.machine = kv.NewMachine(&p.env, enginetest.Partition, p)
	return p
}

func (p *testPartition) GetLogEntries() ([]model.Entry, int) { return p.entries, len(p.entries) }
func (p *testPartition) GetManifest() *model.Manifest        { return p.manifest }
func (p *testPartition) GetReadManifest() *model.Manifest    { return p.manifest }
func (p *testPartition) GetBallot() model.Ballot             { return lastBallot }
func (p *testPartition) GetNextDecree() model.Decree         { return p.lastDecree + 1 }
func (p *testPartition) CheckKey([]byte) error               { return nil }
func (p *testPartition) GetLossMark() uint64                 { return p.lossMark }
func (p *testPartition) GetLossState() model.LossState       { return model.LossState{} }
func (p *testPartition) EstimateClusterTime() (model.ClusterTime, bool) {
	return p.env.CommittedTime, true
}
func (p *testPartition) IsExpiryDisputed(model.ClusterTime) bool   { return false }
func (p *testPartition) GetExpiryStart() (model.ClusterTime, bool) { return p.env.CommittedTime, true }
func (p *testPartition) GetTimeToLiveOrigin() model.ClusterTime    { return p.env.CommittedTime }
func (p *testPartition) AwaitClusterTime(model.ClusterTime, func(bool)) {
	panic("the estimate is the committed time")
}

// requestHandler is a kv.ReadHandler and a kv.LoadHandler.
type requestHandler func(wire.Response, error)

func (h requestHandler) HandleResult(response wire.Response, err error) { h(response, err) }
func (h requestHandler) HandleLoaded(err error)                         { h(wire.Response{}, err) }
func (h requestHandler) HandleUnsettledExpiry(model.ClusterTime) {
	panic("the estimate is the committed time")
}

func (p *testPartition) awaitHandler(start func(requestHandler)) (response wire.Response) {
	isDone := false
	start(func(result wire.Response, err error) {
		require.NoError(p.t, err)
		response, isDone = result, true
	})
	p.cluster.RunUntil(func() bool { return isDone })
	return response
}

func (p *testPartition) Execute(_ context.Context, sent router.Request) (*wire.Response, error) {
	p.requestMutex.Lock()
	defer p.requestMutex.Unlock()
	request := wire.Request{Operation: sent.Operation, Key: sent.Key, Value: sent.Value, Options: sent.Options}
	if request.Operation.HasTransaction() && p.isLimited {
		return nil, router.ErrForbidden
	}
	var result kv.Result
	if request.Operation.IsWrite() || request.Operation.HasTransaction() {
		var write kv.Write
		write.SetRequest(&request)
		outcome := kv.OutcomeSet
		for !write.IsBlind() {
			result = kv.Result{}
			if outcome = p.machine.Evaluate(&write, kv.ExpiryWait{}, &result); outcome != kv.OutcomeNeedsTables {
				break
			}
			p.awaitHandler(func(handler requestHandler) { p.machine.LoadStoredValue(&write, handler) })
		}
		if entry := write.Entry; outcome >= kv.OutcomeSet {
			p.lastDecree++
			entry.Key, entry.Value, entry.Ballot, entry.Decree = bytes.Clone(entry.Key), bytes.Clone(entry.Value), lastBallot, p.lastDecree
			require.NoError(p.t, entry.Validate())
			p.entries, result.Response.Value = append(p.entries, entry), []byte(entry.Previous)
		}
	} else {
		for !p.machine.ExtendKeyIndex(false) {
			p.awaitHandler(func(handler requestHandler) { p.env.AwaitIndexBudget(func() { handler.HandleLoaded(nil) }) })
		}
		result.Response = p.awaitHandler(func(handler requestHandler) { p.machine.StartRead(&kv.Read{Request: request}, handler) })
	}
	if result.Response.Verdict == wire.VerdictWrongType {
		return nil, router.ErrWrongType
	} else if result.Response.Status != wire.StatusOK {
		return nil, errors.New(result.Response.Detail)
	}
	return &result.Response, nil
}

// runCommands sends the commands of text, which ";" separates, and returns the replies of a transaction. It sends a lone plain
// write as a plain request. "ID: " starts a transaction that has an idempotency ID.
func (p *testPartition) runCommands(text string) string {
	transaction := model.Transaction{Protocol: 2}
	if id, rest, hasID := strings.Cut(text, ": "); hasID {
		transaction.IdempotencyID, text = []byte(id), rest
	}
	for line := range strings.SplitSeq(text, ";") {
		if words := bytes.Fields([]byte(line)); len(words) > 0 {
			transaction.Commands = append(transaction.Commands, words)
		}
	}
	words := transaction.Commands[0]
	request := router.Request{Operation: wire.OperationTransaction, Key: words[1], Value: model.Append(nil, &transaction)}
	spec, err := command.FindSpec(words)
	require.NoError(p.t, err)
	if !strings.Contains(text, ";") && transaction.IdempotencyID == nil && spec.Operation.IsWrite() && !spec.Operation.HasTransaction() {
		request.Operation = spec.Operation
		request.Options, request.Value, err = spec.ParseOptions(words[1:])
		require.NoError(p.t, err)
	}
	response, err := p.Execute(context.Background(), request)
	require.NoError(p.t, err, text)
	var values []string
	for rest := response.Value; len(rest) > 0 && request.Operation.HasTransaction(); {
		var token command.Token
		if token, rest = command.CutToken(rest); len(token.Text) > 0 {
			values = append(values, string(token.Text))
		}
	}
	return strings.Join(values, " ")
}

// runScript calls runCommands for each of the texts that "," separates.
func (p *testPartition) runScript(script string) {
	for text := range strings.SplitSeq(script, ",") {
		if text = strings.TrimSpace(text); text != "" {
			p.runCommands(text)
		}
	}
}

// flushLog writes the entries to a table, and keeps every delete.
func (p *testPartition) flushLog() {
	if len(p.entries) == 0 {
		return
	}
	request := engine.BuildRequest{
		Base: p.manifest, Entries: p.entries, ID: p.cluster.AllocateID(), Position: p.entries[len(p.entries)-1].Position(),
		ClusterTime: p.env.CommittedTime, KeepsDeletes: true,
	}
	p.cluster.RunCall(func(finish func()) {
		p.env.Tables.Build(enginetest.Partition, request, func(manifest *model.Manifest, err error) {
			require.NoError(p.t, err)
			p.manifest, p.entries = manifest, nil
			finish()
		})
	})
	p.machine.ResetIndex()
}

func (p *testPartition) describeWrites(entries []model.Entry) (writes []api.QuarantinedWrite) {
	for index := range entries {
		write, err := api.DescribeWrite(&entries[index], nil)
		require.NoError(p.t, err)
		writes = append(writes, write)
	}
	return writes
}

// loseWrites runs script, moves its entries or, with isFlushed, their checkpoint to a new item, and approves that loss.
func (p *testPartition) loseWrites(script string, isFlushed bool) *api.Loss {
	return p.loseRequests(func() { p.runScript(script) }, isFlushed)
}

// loseRequests is loseWrites for the requests that runWrites sends.
func (p *testPartition) loseRequests(runWrites func(), isFlushed bool) *api.Loss {
	manifest, kept, keptDecree := p.manifest, slices.Clone(p.entries), p.lastDecree
	runWrites()
	item := p.addItem(p.lastDecree, p.describeWrites(p.entries[len(kept):])...)
	item.Node, item.FirstDecree, item.LastDecree, item.EntryCount = "n0", keptDecree+1, p.lastDecree, len(p.entries)-len(kept)
	if isFlushed && item.EntryCount > 0 {
		p.flushLog()
		records, _, err := p.env.Tables.Store.ExportKeys(enginetest.Partition, p.manifest, nil, model.KeyRange{})
		require.NoError(p.t, err)
		item.FirstDecree, item.EntryCount, item.CheckpointDecree, item.ErasedBelow = 1, 0, p.lastDecree, p.manifest.ErasedBelow
		p.pages[item.Name+"e"], p.pages[item.Name+"t"] = &api.QuarantinePage{}, &api.QuarantinePage{Writes: p.describeWrites(records), Cursor: []byte("e")}
	}
	p.manifest, p.entries, p.lastDecree, p.lossMark = manifest, kept, p.lastDecree+10, p.lossMark+1
	p.machine.ResetIndex()
	loss := &api.Loss{BestCopy: api.Point{Ballot: lastBallot, Decree: keptDecree}, FirstDecree: keptDecree + 1, LastDecree: p.lastDecree, Ballot: lastBallot}
	p.approvals = append(p.approvals, api.Event{Loss: loss, WriteSet: []string{"n0"}})
	return loss
}

// replayItems returns the outcomes in the order of their decrees.
func (p *testPartition) replayItems(options Options) string {
	var results []Result
	options.Quarantine, options.Store, options.Items, options.Approvals = p, p, p.items, p.approvals
	options.Report = func(result Result) error {
		if results = append(results, result); result.Outcome == OutcomeUndecidable && result.Reason == "" {
			return fmt.Errorf("%+v has no reason", result)
		}
		return nil
	}
	require.NoError(p.t, Run(context.Background(), &options))
	slices.SortStableFunc(results, func(a, b Result) int { return int(a.Decree) - int(b.Decree) })
	var outcomes []string
	for _, result := range results {
		outcomes = append(outcomes, string(result.Outcome))
	}
	return strings.Join(outcomes, " ")
}
