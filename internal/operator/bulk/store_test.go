package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const committedTime = 1_800_000_000_000

var errCrash = errors.New("the test has ended the command")

// memoryPartition is the kv.Log of a partition without tables.
type memoryPartition struct {
	machine  kv.Machine
	entries  []model.Entry
	manifest model.Manifest
	lossMark uint64
	losses   model.LossState
}

func (p *memoryPartition) GetLogEntries() ([]model.Entry, int) { return p.entries, len(p.entries) }
func (p *memoryPartition) GetManifest() *model.Manifest        { return &p.manifest }
func (p *memoryPartition) GetReadManifest() *model.Manifest    { return &p.manifest }
func (p *memoryPartition) GetBallot() model.Ballot             { return 1 }
func (p *memoryPartition) GetNextDecree() model.Decree         { return model.Decree(len(p.entries) + 1) }
func (p *memoryPartition) CheckKey([]byte) error               { return nil }
func (p *memoryPartition) GetLossMark() uint64                 { return p.lossMark }
func (p *memoryPartition) GetLossState() model.LossState       { return p.losses }

type fixedClock struct{ kv.Clock }

func (fixedClock) EstimateClusterTime() (model.ClusterTime, bool) { return committedTime, true }

// memoryStore is a Store with the state machine and the snapshots that the nodes run.
type memoryStore struct {
	t      require.TestingT
	keyMap model.KeyMap
	tables *table.Store
	// filter, unless it is nil, decides the fate of each request. It runs under mutex.
	filter func(request *router.Request, execute func() (*wire.Response, error)) (*wire.Response, error)

	mutex      sync.Mutex
	partitions []*memoryPartition
	cursors    map[uint64][]byte
}

func newMemoryStore(t require.TestingT, hash model.KeyHash, partitionCount int) *memoryStore {
	tables, err := table.Open(vfs.NewMemory(), table.Options{CacheSize: 1 << 20})
	require.NoError(t, err)
	s := &memoryStore{t: t, keyMap: model.KeyMap{Hash: hash, PartitionCount: partitionCount}, tables: tables, cursors: map[uint64][]byte{}}
	env := &kv.Environment{Clock: fixedClock{}, CommittedTime: committedTime}
	for id := range model.PartitionID(partitionCount) {
		partition := &memoryPartition{}
		partition.machine, s.partitions = kv.NewMachine(env, id, partition), append(s.partitions, partition)
	}
	return s
}

func (s *memoryStore) Execute(ctx context.Context, request router.Request) (*wire.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	execute := func() (*wire.Response, error) {
		if request.Operation == wire.OperationExport {
			return s.readPage(&request)
		}
		return s.runTransaction(&request)
	}
	if err := errors.Join(ctx.Err(), router.CheckSizes(request.Operation, request.Key, request.Value)); err != nil {
		return nil, err
	} else if s.filter != nil {
		return s.filter(&request, execute)
	}
	return execute()
}

func (s *memoryStore) runTransaction(request *router.Request) (*wire.Response, error) {
	var write kv.Write
	var result kv.Result
	write.SetRequest(&wire.Request{Operation: request.Operation, Key: request.Key, Value: request.Value})
	partition := s.partitions[s.keyMap.FindPartition(request.Key)]
	switch partition.machine.Evaluate(&write, kv.ExpiryWait{}, &result) {
	case kv.OutcomeRefused:
		if result.Response.Status == wire.StatusInvalid {
			return nil, fmt.Errorf("%w: %s", router.ErrInvalid, result.Response.Detail)
		}
		return nil, errors.New(result.Response.Detail)
	case kv.OutcomeUnchanged:
		return &result.Response, nil
	default:
		entry := write.Entry
		entry.Key, entry.Value, entry.Decree = slices.Clone(entry.Key), slices.Clone(entry.Value), partition.GetNextDecree()
		partition.entries = append(partition.entries, entry)
		return &wire.Response{Value: []byte(entry.Previous)}, nil
	}
}

func (s *memoryStore) readPage(request *router.Request) (*wire.Response, error) {
	var query wire.ExportQuery
	require.NoError(s.t, model.Decode(request.Value, &query))
	partition, start := s.partitions[request.Partition], s.cursors[query.Snapshot+query.PageIndex]
	records, next, err := s.tables.ReadSnapshot(table.NewSnapshot(request.Partition, &partition.manifest, partition.entries, committedTime), start)
	s.cursors[query.Snapshot+query.PageIndex+1] = next
	return &wire.Response{Found: true, Value: model.Append(nil, &wire.ExportPage{
		Position: model.Position{Decree: model.Decree(len(partition.entries))}, Records: records, IsLast: next == nil, StartHash: xxh3.Hash(start), NextHash: xxh3.Hash(next),
	})}, err
}

// runCommand returns the reply to a client's command, or its refusal.
func (s *memoryStore) runCommand(words ...string) string {
	arguments := make([][]byte, len(words))
	for index, word := range words {
		arguments[index] = []byte(word)
	}
	spec, err := command.FindSpec(arguments)
	require.NoError(s.t, err)
	request := &router.Request{Operation: wire.OperationTransaction, Key: arguments[1], Value: model.Append(nil, &model.Transaction{Protocol: 2, Commands: [][][]byte{arguments}})}
	response, err := s.runTransaction(request)
	if err != nil {
		return spec.Name + " refused: " + err.Error()
	}
	return strings.Join(strings.Fields(string(response.Value)), " ")
}

// crashAfterBatches ends the next import with the lost reply to its count-th batch.
func (s *memoryStore) crashAfterBatches(count int) {
	s.filter = func(request *router.Request, execute func() (*wire.Response, error)) (*wire.Response, error) {
		if count == 0 {
			return nil, errCrash
		}
		var batch model.Transaction
		require.NoError(s.t, model.Decode(request.Value, &batch))
		response, err := execute()
		if count -= min(len(batch.Commands), 1); count == 0 {
			return nil, errCrash
		}
		return response, err
	}
}

func (s *memoryStore) newCluster() *Cluster {
	return &Cluster{Store: s, ID: "cluster", KeyMap: s.keyMap, WorkerCount: 3, Wait: time.Minute, ReportRetry: func(error) {}}
}

func (s *memoryStore) importPaths(paths ...string) (*ImportResult, error) {
	return Import(context.Background(), s.newCluster(), ImportOptions{Paths: paths, ReportProgress: func(ImportResult) {}})
}

func (s *memoryStore) requireImport(paths ...string) *ImportResult {
	s.filter = nil
	result, err := s.importPaths(paths...)
	require.NoError(s.t, err)
	require.True(s.t, result.IsComplete)
	return result
}

// exportTo gives up on the first failure of each partition.
func (s *memoryStore) exportTo(directory string, format Format) (*ExportResult, error) {
	cluster := s.newCluster()
	cluster.Wait = 0
	return Export(context.Background(), cluster, directory, format, func(ExportResult) {})
}

func writeInput(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// formatLargeList returns the record of a list that takes several batches.
func formatLargeList(key string) string {
	return `{"key":"` + key + `","type":"list","value":[` + strings.Repeat(`"`+strings.Repeat("x", 1000)+`",`, 1999) + `"last"]}` + "\n"
}
