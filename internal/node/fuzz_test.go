package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const testRun = model.RunID(7)

type absentMark struct{}

func (absentMark) Load(model.RunID) (wal.LSN, bool)   { return 0, false }
func (absentMark) Store(uint64, model.RunID, wal.LSN) {}

// queueDriver runs a node that has no peers, on one goroutine and by default with a stopped clock.
type queueDriver struct {
	Driver
	node        *Node
	events      []func()
	responseIDs []uint64
	// Each reading of the clock adds clockStep to elapsed.
	clockStep, elapsed time.Duration
}

func (d *queueDriver) Now() time.Duration {
	d.elapsed += d.clockStep
	return time.Second + d.elapsed
}

func (d *queueDriver) RunAfter(_ time.Duration, callback func()) {
	d.events = append(d.events, callback)
}

func (d *queueDriver) GetWallTime() int64      { return 1 }
func (d *queueDriver) Go(work, done func())    { d.events = append(d.events, work, done) }
func (d *queueDriver) SendMeta(wire.Message)   {}
func (d *queueDriver) IsCongested(uint64) bool { return false }
func (d *queueDriver) Exit(err error)          { panic(err) }

func (d *queueDriver) RequestSync() {
	d.events = append(d.events, func() {
		prepared, more, err := d.node.SyncLog()
		d.node.HandleSynced(prepared, err)
		if more {
			d.RequestSync()
		}
	})
}

func (d *queueDriver) SendClient(_ uint64, message wire.Message) {
	for _, response := range message.(*wire.ResponseBatch).Responses {
		d.responseIDs = append(d.responseIDs, response.ID)
	}
}

func (d *queueDriver) runUntilIdle() {
	for d.node.Flush(); len(d.events) > 0; d.node.Flush() {
		event := d.events[0]
		d.events = d.events[1:]
		event()
	}
}

func newTestOptions() Options {
	settings := config.DefaultSettings()
	settings.LogSize, settings.CacheSize = 256<<10, 256<<10
	return Options{
		PartitionCount: 2, Settings: settings, FS: vfs.NewMemory(),
		HighWaterMark: absentMark{}, NewRun: testRun, Logger: slog.New(slog.DiscardHandler),
	}
}

// newPrimaryRecord makes testRun the primary of partition 0, with no backup to wait for.
func newPrimaryRecord() *model.Record {
	return &model.Record{
		Epoch: 1, Ballot: 1, Seals: []model.Seal{{}}, DecreeLimit: 1 << 40, Copies: []model.Copy{{Role: model.RolePrimary, Run: testRun}},
	}
}

func startPrimary(t *testing.T) *queueDriver { return startPrimaryWithOptions(t, newTestOptions()) }

func startPrimaryWithOptions(t *testing.T, options Options) *queueDriver {
	driver := &queueDriver{}
	var err error
	driver.node, err = Start(driver, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, driver.node.Close()) })
	driver.runUntilIdle()
	driver.node.HandleMetaMessage(&wire.Registered{Run: testRun, Current: testRun, Generation: 1})
	driver.node.HandleMetaMessage(&wire.Assignment{
		Run: testRun, Renewal: 1, Lease: time.Second, IsolationTimeout: time.Minute, Records: []*model.Record{newPrimaryRecord()},
	})
	driver.runUntilIdle()
	require.True(t, driver.node.HasLease())
	require.Equal(t, model.RolePrimary, driver.node.GetReplica(0).GetRole())
	return driver
}

// Each batch runs twice: against the memory table, and against the table that it produced.
func FuzzHandleRequests(f *testing.F) {
	for _, key := range []string{"", "d", "a"} { // The last belongs to partition 1.
		batch := &wire.RequestBatch{}
		for index, operation := range []wire.Operation{
			wire.OperationGet, wire.OperationScan, wire.OperationDelete, wire.OperationExists, wire.OperationSet,
		} {
			batch.Requests = append(batch.Requests, wire.Request{
				ID: uint64(index), Operation: operation, Key: []byte(key), Value: []byte("value"), Limit: 1,
			})
		}
		f.Add(model.Append(nil, batch))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch := &wire.RequestBatch{}
		if model.Decode(data, batch) != nil {
			return
		}
		driver := startPrimary(t)
		var expectedIDs []uint64
		for range 2 {
			for _, request := range batch.Requests {
				expectedIDs = append(expectedIDs, request.ID)
			}
			driver.node.HandleRequests(1, batch)
			driver.runUntilIdle()
			r := driver.node.GetReplica(0)
			r.RequestCheckpoint()
			driver.runUntilIdle()
			driver.node.Tick()
			driver.runUntilIdle()
			require.False(t, r.HasUnflushedWrites(r.GetLastDecree()))
		}
		require.Equal(t, slices.Sorted(slices.Values(expectedIDs)), slices.Sorted(slices.Values(driver.responseIDs)))
		require.Zero(t, driver.node.clients.GetPendingBytes())
	})
}

func encodeSeedHeaders() (data []byte) {
	manifest := &model.Manifest{Position: model.Position{Ballot: 1, Decree: 2}, Files: []model.TableFile{{Size: 4096}}}
	headers := []*model.LogHeader{{Record: newPrimaryRecord()}}
	var previous model.Digest
	for decree := range model.Decree(5) {
		entry := model.Entry{Ballot: 1, Decree: decree + 1, Kind: model.EntrySet, Key: []byte("key")}
		if decree == 2 {
			entry.Kind, entry.Key = model.EntryInstall, model.Append(nil, manifest)
		}
		entry.Digest = entry.ComputeDigest(0, previous)
		headers, previous = append(headers, &model.LogHeader{Entry: &model.EntryHeader{Entry: entry, Committed: decree}}), entry.Digest
	}
	headers = append(headers,
		&model.LogHeader{State: &model.ReplicaState{Promised: 2, Manifest: &model.Manifest{}, Committed: 3}},
		&model.LogHeader{Truncation: &model.Truncation{Keep: 4}},
	)
	for _, header := range headers {
		data = model.Append(data, header)
	}
	return data
}

// headers is a sequence of encoded log headers, and bit i of damagedMask marks record i as damaged.
func FuzzReplayHeaders(f *testing.F) {
	f.Add(encodeSeedHeaders(), uint64(0))
	f.Add(encodeSeedHeaders(), uint64(0b10100))
	f.Fuzz(func(t *testing.T, headers []byte, damagedMask uint64) {
		n, found := newNode(&queueDriver{}, newTestOptions()), &diskFindings{}
		require.NoError(t, n.openTables())
		defer n.Close()
		replayer := logReplayer{node: n, found: found, waitForTables: func() error { return nil }}
		for ; len(headers) > 0; found.log.LastLSN++ {
			rest, err := msgp.Skip(headers)
			if err != nil {
				rest = nil
			}
			record := wal.Record{
				LSN: found.log.LastLSN + 1, Header: headers[:len(headers)-len(rest)], Damaged: damagedMask>>found.log.LastLSN&1 == 1,
			}
			if replayer.visitRecord(record) != nil {
				return
			}
			headers = rest
		}
		if replayer.applyQueuedRecords() != nil {
			return
		}
		n.finishReplay(found)
		for _, r := range n.replicas {
			r.DiscardUnchainedEntries()
			evidence := r.GetEvidence(0, model.Member{})
			previous := evidence.Checkpoint.Decree
			for _, span := range evidence.Spans {
				require.True(t, previous < span.First && span.First <= span.Last.Decree, "%+v", evidence)
				previous = span.Last.Decree
			}
			require.LessOrEqual(t, evidence.Committed.Decree, previous)
			for _, record := range r.CaptureEntries(n.pipeline.GetAppendedLSN() + 1)(r.AppendStateRecords(nil)) {
				_, partition, err := new(headerDecoder).decode(record.Header)
				require.NoError(t, err)
				require.Equal(t, r.GetPartition(), partition)
			}
		}
	})
}
